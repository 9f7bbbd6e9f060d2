package lockstep.shard.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ChunkedQueueTest {
  private record Capture(Supplier<List<Integer>> actual, List<Integer> expected) {}

  @Test
  void capturesAreUnaffectedByLaterChanges() {
    SplittableRandom random = new SplittableRandom(1);
    ChunkedQueue<Integer> queue = new ChunkedQueue<>();
    ArrayDeque<Integer> model = new ArrayDeque<>();
    List<Capture> captures = new ArrayList<>();
    for (int step = 0; step < 100_000; step++) {
      double addProbability = step / 10_000 % 2 == 0 ? 0.7 : 0.2;
      if (model.isEmpty() || random.nextDouble() < addProbability) {
        queue.addLast(step);
        model.addLast(step);
      } else {
        assertThat(queue.removeFirst()).isEqualTo(model.removeFirst());
      }
      assertThat(queue.size()).isEqualTo(model.size());
      if (random.nextInt(300) == 0) {
        captures.add(new Capture(queue.captureElements(), List.copyOf(model)));
      }
    }
    captures.forEach(capture -> assertThat(capture.actual().get()).isEqualTo(capture.expected()));
  }
}
