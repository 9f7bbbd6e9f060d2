package lockstep.shard.object;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import org.junit.jupiter.api.Test;

class RecordTableTest {
  @Test
  void behavesLikeMapWhileGrowingAndShrinking() {
    Random random = new Random(1);
    ObjectTable table = new ObjectTable(new BundleStore(), new WatchTable());
    Map<ObjectName, Integer> expectedLengths = new HashMap<>();
    List<ObjectName> names =
        IntStream.range(0, 3000)
            .mapToObj(index -> ObjectName.of("n".repeat(index % 500) + index))
            .toList();
    for (int deletePercent : new int[] {10, 50, 98, 30, 100}) {
      for (int step = 0; step < 20_000; step++) {
        ObjectName name = names.get(random.nextInt(names.size()));
        StoredObject found = table.findObject(name);
        assertThat(found == null ? null : found.value().length)
            .isEqualTo(expectedLengths.get(name));
        if (random.nextInt(100) < deletePercent) {
          table.applyWrite(new ObjectWrite.Delete(name));
          expectedLengths.remove(name);
          continue;
        }
        byte[] value = new byte[random.nextInt(200)];
        StoredObject object =
            new StoredObject(ObjectKind.ATOM, value, null, new byte[random.nextInt(300)]);
        table.applyWrite(
            found != null && random.nextBoolean()
                ? new ObjectWrite.SetValue(name, value)
                : new ObjectWrite.Replace(name, object, true));
        expectedLengths.put(name, value.length);
      }
      assertThat(table.getObjectCount()).isEqualTo(expectedLengths.size());
    }
  }
}
