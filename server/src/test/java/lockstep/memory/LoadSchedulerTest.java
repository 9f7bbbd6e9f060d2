package lockstep.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadSchedulerTest {
  private final LoadScheduler scheduler =
      new LoadScheduler(Runnable::run, /* coreCount= */ 3, /* maxStateBytes= */ 200);

  @Test
  void concurrentLoadsShareHalfOfTheMemory() {
    LoadScheduler.Slot first = scheduler.tryTakeSlot(60);
    assertThat(scheduler.tryTakeSlot(41)).isNull();
    LoadScheduler.Slot second = scheduler.tryTakeSlot(30);
    assertThat(second.tryGrow(41)).isFalse();
    assertThat(second.tryGrow(40)).isTrue();

    first.release();
    assertThat(second.tryGrow(100)).isTrue();
  }

  @Test
  void tasksRunInTheOrderOfTheirCurrentPriority() {
    List<Runnable> backgroundTasks = new ArrayList<>();
    LoadScheduler queued = new LoadScheduler(backgroundTasks::add, 1, 200);
    List<Integer> order = new ArrayList<>();
    for (int id : List.of(1, 2, 3, 4)) {
      queued
          .getSerialExecutor(() -> id % 2 == order.size() % 2 ? 1 : 0)
          .execute(() -> order.add(id));
    }
    while (!backgroundTasks.isEmpty()) {
      assertThat(backgroundTasks).hasSize(1);
      backgroundTasks.remove(0).run();
    }

    assertThat(order).containsExactly(2, 1, 4, 3);
  }

  @Test
  void slotsLeaveOneCoreToTheSerialExecutor() {
    LoadScheduler.Slot first = scheduler.tryTakeSlot(1);
    assertThat(scheduler.tryTakeSlot(1)).isNotNull();
    assertThat(scheduler.tryTakeSlot(1)).isNull();

    first.release();
    assertThat(scheduler.tryTakeSlot(1)).isNotNull();
  }
}
