package lockstep.benchmark.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ThreadUsageTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  /**
   * In one second, the thread runs for 30% in user mode and 10% in the kernel, and waits for 20%.
   */
  private static ThreadRecord createThread(String name, String stateSamples) {
    String stat = "41 (" + name + ") S 1 40 40 0 -1 4194368 9 0 0 0 %d %d 0 0 20 0 44 0 555";
    ThreadRecord thread =
        new ThreadRecord(ThreadCounters.parse(stat.formatted(5, 5), "100000000 0 3", 0));
    stateSamples.chars().forEach(state -> thread.addStateSample((char) state));
    thread.setLatestCounters(
        ThreadCounters.parse(stat.formatted(35, 15), "500000000 200000000 9", SECOND_NANOS));
    return thread;
  }

  @Test
  void dividesTheTimeOfEachThreadAndSumsPoolsAndProcesses() {
    ThreadUsage usage =
        ThreadUsage.summarizeThreads(
            Map.of(
                40L,
                List.of(
                    createThread("node-2-control", ""),
                    createThread("node-2-worker", "RRRDDDS"),
                    createThread("GC Thread#0", ""),
                    createThread("GC Thread#1", "")),
                77L,
                List.of(createThread("a) S (b", ""))),
            SECOND_NANOS / 1000);

    assertThat(usage.listJsonRows())
        .extracting(
            "process",
            "thread",
            "thread_count",
            "running_percent",
            "computing_percent",
            "kernel_percent",
            "runnable_percent",
            "disk_wait_percent",
            "blocked_percent")
        .containsExactly(
            tuple("77", "all", 1, 40.0, 30.0, 10.0, 20.0, 0.0, 40.0),
            tuple("77", "a) S (b", 1, 40.0, 30.0, 10.0, 20.0, 0.0, 40.0),
            tuple("node-2", "all", 4, 160.0, 120.0, 40.0, 80.0, 30.0, 130.0),
            tuple("node-2", "GC Thread", 2, 80.0, 60.0, 20.0, 40.0, 0.0, 80.0),
            tuple("node-2", "node-2-control", 1, 40.0, 30.0, 10.0, 20.0, 0.0, 40.0),
            tuple("node-2", "node-2-worker", 1, 40.0, 30.0, 10.0, 20.0, 30.0, 10.0));
    assertThat(usage.formatTable())
        .containsPattern("node-2 +node-2-worker +1 +40.0 +30.0 +10.0 +20.0 +30.0 +10.0\n");
  }

  @Test
  void samplesTheThreadsThatWaitForTheDisk() {
    assertThat(List.of("node-2-worker", "node-2-wal", "node-2-backgrou", "node-2-control"))
        .filteredOn(name -> createThread(name, "").isDiskThread())
        .containsExactly("node-2-worker", "node-2-wal", "node-2-backgrou");
  }
}
