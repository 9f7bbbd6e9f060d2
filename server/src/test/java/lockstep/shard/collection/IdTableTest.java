package lockstep.shard.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdTableTest {
  private static final class Item extends IdTable.Entry {
    Item(long id) {
      super(id);
    }
  }

  private final IdTable<Item> table = new IdTable<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 16, 1L << 48})
  void agreesWithMapWhileItGrowsAndShrinks(long stride) {
    SplittableRandom random = new SplittableRandom(stride);
    Map<Long, Item> expected = new HashMap<>();
    for (double addProbability : new double[] {0.9, 0.002, 0.5}) {
      for (int step = 0; step < 20_000; step++) {
        long id = stride * random.nextInt(2000);
        assertThat(table.findEntry(id)).isSameAs(expected.get(id));
        if (expected.remove(id) != null) {
          table.removeEntry(id);
        }
        if (random.nextDouble() < addProbability) {
          expected.put(id, new Item(id));
          table.addEntry(expected.get(id));
        }
      }
      assertThat(table.getSize()).isEqualTo(expected.size());
      assertThat(new HashSet<>(table.copyEntries())).isEqualTo(new HashSet<>(expected.values()));
    }
  }

  @Test
  void refusesToRemoveAbsentId() {
    assertThatThrownBy(() -> table.removeEntry(7)).hasMessageContaining("id 7");
  }
}
