package lockstep.shard.inspection;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What some shards store under the quota of {@code prefix}. */
public record QuotaUsage(String prefix, long usedBytes, long maxBytes) {
  /** Returns one sum for each prefix of {@code parts}, in the order of the prefixes. */
  public static List<QuotaUsage> mergeParts(List<QuotaUsage> parts) {
    return List.copyOf(
        parts.stream()
            .collect(
                Collectors.toMap(QuotaUsage::prefix, part -> part, QuotaUsage::add, TreeMap::new))
            .values());
  }

  /** The limits of two shards differ only while a change spreads. */
  private QuotaUsage add(QuotaUsage other) {
    return new QuotaUsage(prefix, usedBytes + other.usedBytes, Math.max(maxBytes, other.maxBytes));
  }
}
