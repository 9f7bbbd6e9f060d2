package lockstep.replica.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import lockstep.raft.LogEntry;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachine;
import lockstep.shard.topic.TopicUsage;
import org.junit.jupiter.api.Test;

class EntryApplierTest {
  private static final int LARGE_BYTES = 16 << 10;

  private final List<Long> appliedIndexes = new ArrayList<>();
  private final List<Runnable> backgroundTasks = new ArrayList<>();
  private long lastIndex;
  private long failingIndex;

  private EntryApplier createApplier(Executor executor) {
    Object machine =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {StateMachine.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("getStatistics")) {
                return createStatistics(appliedIndexes.size());
              }
              if (arguments[0].equals(failingIndex)) {
                failingIndex = 0;
                throw new OutOfMemoryError("planted");
              }
              return appliedIndexes.add((Long) arguments[0]);
            });
    return new EntryApplier((StateMachine) machine, createStatistics(0), executor);
  }

  private static ShardStatistics createStatistics(int objectCount) {
    return new ShardStatistics(objectCount, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, TopicUsage.NONE);
  }

  @Test
  void measurementFollowsQueuedEntriesAndAppliesNoneOnTheLoop() {
    EntryApplier applier = createApplier(backgroundTasks::add);
    addEntry(applier, 1);
    applier.requestStatistics();
    assertThat(applier.getStatistics()).isEqualTo(createStatistics(1));

    addEntry(applier, LARGE_BYTES);
    applier.requestStatistics();
    assertThat(appliedIndexes).containsExactly(1L);
    assertThat(applier.getStatistics()).isEqualTo(createStatistics(1));
    backgroundTasks.forEach(Runnable::run);
    assertThat(applier.getStatistics()).isEqualTo(createStatistics(2));
  }

  private void addEntry(EntryApplier applier, int bytes) {
    applier.addEntries(++lastIndex, List.of(new LogEntry(1, null, new byte[1])), bytes);
  }

  @Test
  void smallBatchDoesNotOvertakeQueuedOne() {
    EntryApplier applier = createApplier(backgroundTasks::add);
    addEntry(applier, 1);
    addEntry(applier, LARGE_BYTES);
    addEntry(applier, 1);
    assertThat(appliedIndexes).containsExactly(1L);
    backgroundTasks.forEach(Runnable::run);
    assertThat(appliedIndexes).containsExactly(1L, 2L, 3L);
  }

  @Test
  void queueStaysBoundedWhileExecutorIsBusy() {
    EntryApplier applier = createApplier(backgroundTasks::add);
    for (int count = 0; count < 100; count++) {
      addEntry(applier, LARGE_BYTES);
    }
    assertThat(appliedIndexes).hasSizeBetween(80, 99);
    applier.acquireMachine();
    assertThat(appliedIndexes).hasSize(100);
  }

  @Test
  void partlyAppliedStateIsNeverReturned() {
    EntryApplier applier = createApplier(backgroundTasks::add);
    failingIndex = 1;
    addEntry(applier, LARGE_BYTES);
    assertThatThrownBy(backgroundTasks.get(0)::run).isInstanceOf(OutOfMemoryError.class);
    assertThatThrownBy(applier::acquireMachine).hasMessageContaining("has failed before");
  }

  @Test
  void concurrentThreadsApplyEachEntryOnceInOrder() {
    ExecutorService executor = Executors.newFixedThreadPool(4);
    EntryApplier applier = createApplier(executor);
    Random random = new Random(1);
    while (lastIndex < 200_000) {
      addEntry(applier, random.nextBoolean() ? 1 : LARGE_BYTES);
      if (random.nextInt(100) == 0) {
        applier.acquireMachine();
        assertThat(appliedIndexes.size()).isEqualTo(lastIndex);
      }
    }
    applier.acquireMachine();
    executor.shutdown();
    assertThat(appliedIndexes).isEqualTo(LongStream.rangeClosed(1, lastIndex).boxed().toList());
  }
}
