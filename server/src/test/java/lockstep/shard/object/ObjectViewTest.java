package lockstep.shard.object;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares views with copies of a map, while the table grows, shrinks and reuses its arrays. */
class ObjectViewTest {
  private static final List<ObjectName> NAMES =
      IntStream.range(0, 400).mapToObj(index -> ObjectName.of("key/" + index)).toList();

  private record OpenView(ObjectView view, Map<ObjectName, byte[]> expected) {}

  private final ObjectTable table = new ObjectTable(new BundleStore(), new WatchTable());
  private final Map<ObjectName, byte[]> values = new HashMap<>();
  private final List<OpenView> views = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void viewsAndTheirTableAreIndependent(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 20_000; step++) {
      ObjectName name = NAMES.get(random.nextInt(NAMES.size()));
      boolean isShrinking = step / 2500 % 2 == 1;
      if (random.nextInt(300) == 0) {
        views.add(new OpenView(table.openView(), new HashMap<>(values)));
      } else if (!views.isEmpty() && random.nextInt(280) == 0) {
        checkAndClose(views.remove(random.nextInt(views.size())));
      } else if (!views.isEmpty() && random.nextInt(20) == 0) {
        OpenView open = views.get(random.nextInt(views.size()));
        byte[] value = random.nextBoolean() ? null : createValue(random);
        open.view().setObject(name, value == null ? null : createObject(value));
        open.expected().put(name, value);
      } else if (random.nextInt(100) < (isShrinking ? 97 : 10)) {
        table.applyWrite(new ObjectWrite.Delete(name));
        values.remove(name);
      } else {
        writeValue(name, random);
      }
    }
    views.forEach(ObjectViewTest::checkAndClose);
    NAMES.forEach(name -> assertThat(table.findValue(name)).isEqualTo(values.get(name)));
  }

  private void writeValue(ObjectName name, Random random) {
    byte[] previous = values.get(name);
    byte[] value = createValue(random);
    if (previous == null || random.nextInt(5) == 0) {
      table.applyWrite(new ObjectWrite.Replace(name, createObject(value), true));
    } else if (random.nextBoolean()) {
      table.setValue(name, value);
    } else {
      value = previous.clone();
      value[random.nextInt(value.length)]++;
      table.applyWrite(new ObjectWrite.Patch(name, ValueDelta.compute(previous, value)));
    }
    values.put(name, value);
  }

  private static byte[] createValue(Random random) {
    byte[] value = new byte[100 + random.nextInt(20)];
    random.nextBytes(value);
    return value;
  }

  private static StoredObject createObject(byte[] value) {
    return new StoredObject(ObjectKind.ATOM, value, null, null);
  }

  private static void checkAndClose(OpenView open) {
    for (ObjectName name : NAMES) {
      StoredObject object = open.view().findObject(name);
      assertThat(object == null ? null : object.value()).isEqualTo(open.expected().get(name));
    }
    open.view().close();
  }
}
