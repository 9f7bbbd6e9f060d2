package lockstep.benchmark.usage;

import java.util.EnumMap;
import java.util.Map;

/**
 * The resources that a group of processes used in an interval.
 *
 * @param amounts lacks the resources that this operating system does not report
 */
public record Usage(Map<Resource, Long> amounts) {
  public static final Usage UNKNOWN = new Usage(Map.of());

  public Usage add(Usage other) {
    Map<Resource, Long> sums = new EnumMap<>(Resource.class);
    sums.putAll(amounts);
    other.amounts.forEach((resource, amount) -> sums.merge(resource, amount, Long::sum));
    return new Usage(sums);
  }

  public long getCpuMicros() {
    return amounts.getOrDefault(Resource.CPU_US, 0L);
  }
}
