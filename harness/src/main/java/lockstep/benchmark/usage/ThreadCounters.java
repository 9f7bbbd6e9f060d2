package lockstep.benchmark.usage;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cumulative times of one thread; see proc(5).
 *
 * @param name the first 15 characters of the thread's name
 * @param readNanos the {@link System#nanoTime} of the reading
 */
record ThreadCounters(
    String name, long readNanos, SchedulerCounters scheduler, long userTicks, long kernelTicks) {
  /** The state of an uninterruptible sleep, in which a thread waits for storage. */
  static final char DISK_WAIT_STATE = 'D';

  static final char RUNNING_STATE = 'R';

  /** Indexes among the fields of {@code stat} that follow the name. */
  private static final int USER_TICKS_INDEX = 11;

  private static final int KERNEL_TICKS_INDEX = 12;

  /** Returns null if the thread has ended, or the kernel has no {@code schedstat}. */
  static @Nullable ThreadCounters read(Path threadDirectory) {
    List<String> stat = ProcFiles.readLines(threadDirectory.resolve("stat"));
    List<String> schedstat = ProcFiles.readLines(threadDirectory.resolve("schedstat"));
    return stat.isEmpty() || schedstat.isEmpty()
        ? null
        : parse(stat.get(0), schedstat.get(0), System.nanoTime());
  }

  static ThreadCounters parse(String stat, String schedstat, long readNanos) {
    String[] statFields = stat.substring(findStateIndex(stat)).split(" ", -1);
    return new ThreadCounters(
        stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')')),
        readNanos,
        SchedulerCounters.parse(schedstat),
        Long.parseLong(statFields[USER_TICKS_INDEX]),
        Long.parseLong(statFields[KERNEL_TICKS_INDEX]));
  }

  /** Returns the index of the state letter in a line of {@code stat}. */
  static int findStateIndex(String stat) {
    return stat.lastIndexOf(')') + 2;
  }
}
