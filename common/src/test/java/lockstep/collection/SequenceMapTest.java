package lockstep.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SequenceMapTest {
  @Test
  void agreesWithASortedMap() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      SequenceMap<Integer> map = new SequenceMap<>();
      TreeMap<Long, Integer> expected = new TreeMap<>();
      int spread = 1 << random.nextInt(10);
      int maxSize = 1 << random.nextInt(10);
      long counter = 0;
      for (int step = 0; step < 2000; step++) {
        counter += random.nextInt(500) == 0 ? random.nextInt(1 << 30) : 1;
        long key = Math.max(0, counter - random.nextInt(spread));
        if (expected.putIfAbsent(key, step) == null) {
          map.addValue(key, step, step + 1);
        }
        int retainedCount = random.nextInt(300) == 0 ? 0 : maxSize;
        while (expected.size() > retainedCount) {
          long removed = random.nextBoolean() ? expected.firstKey() : key - random.nextInt(spread);
          assertThat(map.removeValue(removed)).isEqualTo(expected.remove(removed));
        }
        long probe = counter + spread - random.nextInt(4 * spread);
        assertThat(map.findValue(probe)).isEqualTo(expected.get(probe));
        assertThat(map.findWeight(probe)).isEqualTo(expected.getOrDefault(probe, -1) + 1);
      }
      map.removeIf(value -> value % 3 == 0);
      expected.values().removeIf(value -> value % 3 == 0);
      assertThat(map.copyValues()).containsExactlyElementsOf(expected.values());
      assertThat(map.getSize()).isEqualTo(expected.size());
      assertThat(map.copyKeys())
          .isEqualTo(expected.keySet().stream().mapToLong(Long::longValue).toArray());
    }
  }
}
