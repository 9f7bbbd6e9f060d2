package lockstep.benchmark.usage;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cumulative times of all CPUs of this machine, in clock ticks; both 0 if unknown. */
public record HostTimes(long stealTicks, long totalTicks) {
  /** The fields user, nice, system, idle, iowait, irq, softirq and steal of /proc/stat. */
  private static final int FIELD_COUNT = 8;

  public static HostTimes read() {
    List<String> lines = ProcFiles.readLines(Path.of("/proc/stat"));
    return lines.isEmpty() ? new HostTimes(0, 0) : parse(lines.get(0));
  }

  static HostTimes parse(String cpuLine) {
    long[] ticks =
        Arrays.stream(cpuLine.split(" +"))
            .skip(1)
            .limit(FIELD_COUNT)
            .mapToLong(Long::parseLong)
            .toArray();
    return new HostTimes(ticks[FIELD_COUNT - 1], Arrays.stream(ticks).sum());
  }

  /** Returns the share of the time since {@code start} that the hypervisor withheld, or null. */
  public @Nullable Double computeStealPercent(HostTimes start) {
    return totalTicks == start.totalTicks
        ? null
        : 100.0 * (stealTicks - start.stealTicks) / (totalTicks - start.totalTicks);
  }
}
