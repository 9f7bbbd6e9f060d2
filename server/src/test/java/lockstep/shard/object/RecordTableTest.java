package lockstep.shard.object;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import org.junit.jupiter.api.Test;

class RecordTableTest {
  @Test
  void snapshotIgnoresWritesBeforeAndWhileItIsRead() throws IOException {
    ObjectTable table = new ObjectTable(new BundleStore(), new WatchTable());
    List<ObjectName> names =
        IntStream.range(0, 2000).mapToObj(index -> ObjectName.of("n" + index)).toList();
    StoredObject initial = new StoredObject(ObjectKind.ATOM, createValue(100, 0), null, null);
    names.forEach(name -> table.applyWrite(new ObjectWrite.Replace(name, initial, true)));
    names.forEach(name -> table.setValue(name, createValue(90, 1)));
    SnapshotWriter snapshot = new SnapshotWriter();
    table.capture(snapshot);
    names.subList(0, 1000).forEach(name -> table.setValue(name, createValue(90, 2)));
    InputStream input = new BufferedInputStream(snapshot.openStream());
    input.mark(1);
    assertThat(input.read()).isNotNegative();
    input.reset();
    names.forEach(name -> table.applyWrite(new ObjectWrite.Delete(name)));
    names.forEach(name -> table.applyWrite(new ObjectWrite.Replace(name, initial, true)));
    names.forEach(name -> table.setValue(name, createValue(91, 3)));

    ObjectTable restored = new ObjectTable(new BundleStore(), new WatchTable());
    restored.restore(new SnapshotReader(input));
    for (ObjectName name : names) {
      assertThat(restored.findObject(name).value()).isEqualTo(createValue(90, 1));
      assertThat(table.findObject(name).value()).isEqualTo(createValue(91, 3));
    }
  }

  @Test
  void captureSortsByHashAndThenByName() {
    List<ObjectName> names =
        IntStream.range(0, 300_000).mapToObj(index -> ObjectName.of("n" + index)).toList();
    assertThat(names.stream().mapToInt(ObjectName::hashCode).distinct().count())
        .isLessThan(names.size());
    ObjectTable table = new ObjectTable(new BundleStore(), new WatchTable());
    StoredObject object = new StoredObject(ObjectKind.ATOM, new byte[1], null, null);
    names.forEach(name -> table.applyWrite(new ObjectWrite.Replace(name, object, true)));

    List<ObjectName> captured =
        table.records.captureRecords().sortRecords().stream()
            .map(ObjectRecords::decodeName)
            .toList();
    Comparator<ObjectName> order =
        Comparator.comparingInt(ObjectName::hashCode).thenComparing(Comparator.naturalOrder());
    assertThat(captured.equals(names.stream().sorted(order).toList())).isTrue();
  }

  @Test
  void poolReusesSimilarLengthsAndIsEmptiedAtItsBound() {
    RecordPool pool = new RecordPool();
    byte[] first = pool.takeArray(400);
    byte[] second = pool.takeArray(400);

    pool.addArray(first, 1000);
    assertThat(pool.takeArray(401)).isNotSameAs(first);
    assertThat(pool.takeArray(300)).isNotSameAs(first);
    assertThat(pool.takeArray(380)).isSameAs(first);
    assertThat(pool.takeArray(380)).isNotSameAs(first);

    pool.addArray(first, 1000);
    pool.addArray(second, 700);
    assertThat(pool.takeArray(400)).isNotSameAs(first).isNotSameAs(second);
  }

  private static byte[] createValue(int length, int content) {
    byte[] value = new byte[length];
    Arrays.fill(value, (byte) content);
    return value;
  }

  @Test
  void behavesLikeMapWhileGrowingAndShrinking() {
    Random random = new Random(1);
    ObjectTable table = new ObjectTable(new BundleStore(), new WatchTable());
    Map<ObjectName, byte[]> expectedValues = new HashMap<>();
    List<ObjectName> names =
        IntStream.range(0, 3000)
            .mapToObj(index -> ObjectName.of("n".repeat(index % 500) + index))
            .toList();
    for (int deletePercent : new int[] {10, 50, 98, 30, 100}) {
      for (int step = 0; step < 20_000; step++) {
        ObjectName name = names.get(random.nextInt(names.size()));
        StoredObject found = table.findObject(name);
        assertThat(found == null ? null : found.value()).isEqualTo(expectedValues.get(name));
        if (random.nextInt(100) < deletePercent) {
          table.applyWrite(new ObjectWrite.Delete(name));
          expectedValues.remove(name);
          continue;
        }
        byte[] value = createValue(random.nextInt(200), step);
        StoredObject object =
            new StoredObject(ObjectKind.ATOM, value, null, new byte[random.nextInt(300)]);
        table.applyWrite(
            found != null && random.nextBoolean()
                ? new ObjectWrite.SetValue(name, value)
                : new ObjectWrite.Replace(name, object, true));
        expectedValues.put(name, value);
      }
      assertThat(table.getObjectCount()).isEqualTo(expectedValues.size());
    }
  }
}
