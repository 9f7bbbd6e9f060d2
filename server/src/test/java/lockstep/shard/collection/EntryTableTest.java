package lockstep.shard.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryTableTest {
  private static final class TestEntry extends EntryTable.Entry {
    TestEntry(Object key) {
      super(key);
    }
  }

  private final EntryTable<TestEntry> table = new EntryTable<>();

  @Test
  void agreesWithAHashMapWhileItGrowsAndShrinks() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Object, TestEntry> expected = new HashMap<>();
    for (int step = 0; step < 60_000; step++) {
      // Four of these keys have each hash code.
      long high = random.nextInt(4);
      Long key = high << Integer.SIZE | (random.nextInt(500) ^ high);
      assertThat(table.findEntry(key)).isSameAs(expected.get(key));
      if (step / 15_000 % 2 == 0) {
        TestEntry entry = new TestEntry(key);
        assertThat(table.addIfAbsent(entry)).isSameAs(expected.putIfAbsent(key, entry));
      } else if (expected.containsKey(key)) {
        table.removeEntry(expected.remove(key));
      }
      if (step % 1000 == 0) {
        assertThat(table.copyEntries()).containsExactlyInAnyOrderElementsOf(expected.values());
      }
    }
  }

  @Test
  void removalOfAnotherEntryWithThePresentKeyFails() {
    table.addIfAbsent(new TestEntry("key"));
    assertThatIllegalStateException().isThrownBy(() -> table.removeEntry(new TestEntry("key")));
  }
}
