package lockstep.shard.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import lockstep.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * The grants and quotas of a cluster. Shard 0 orders the changes, and each shard logs its copy.
 *
 * @param revision increases with each change, so the copy with the highest one prevails
 * @param protections in the order of their prefixes' UTF-8 bytes, as are {@code quotas}
 */
public record AccessPolicy(long revision, List<Protection> protections, List<Quota> quotas) {
  /** The shard that orders the changes, and sums the usage of quotas. */
  public static final int PRIMARY_SHARD = 0;

  public static final int MAX_PREFIX_COUNT = 1024;
  public static final int MAX_GRANT_COUNT = 16_384;
  public static final AccessPolicy EMPTY = new AccessPolicy(0, List.of(), List.of());

  /** The permissions of one principal, as a mask of {@link Permission}s. */
  public record Grant(String principal, int mask) {}

  /** A prefix whose names only the principals of {@code grants} may use. They may be none. */
  public record Protection(String prefix, List<Grant> grants) {
    public Protection {
      requirePrefix(prefix);
      grants = sortDistinct(grants, Grant::principal);
    }

    public @Nullable Grant findGrant(String principal) {
      return findByKey(grants, Grant::principal, principal);
    }
  }

  /** A limit on the size of everything whose name starts with {@code prefix}. */
  public record Quota(String prefix, long maxBytes) {
    public Quota {
      requirePrefix(prefix);
      if (maxBytes < 0) {
        throw new IllegalArgumentException("expected maxBytes >= 0, not " + maxBytes);
      }
    }
  }

  public AccessPolicy {
    protections = sortDistinct(protections, Protection::prefix);
    quotas = sortDistinct(quotas, Quota::prefix);
    requireCount("protected prefixes", protections.size(), MAX_PREFIX_COUNT);
    requireCount("quotas", quotas.size(), MAX_PREFIX_COUNT);
    requireCount(
        "grants",
        protections.stream().mapToInt(protection -> protection.grants().size()).sum(),
        MAX_GRANT_COUNT);
  }

  public @Nullable Protection findProtection(String prefix) {
    return findByKey(protections, Protection::prefix, prefix);
  }

  public @Nullable Quota findQuota(String prefix) {
    return findByKey(quotas, Quota::prefix, prefix);
  }

  public AccessPolicy withRevision(long newRevision) {
    return new AccessPolicy(newRevision, protections, quotas);
  }

  /**
   * Protects {@code prefix}, and replaces the permissions of {@code principal} on it. A {@code
   * mask} of 0 removes the grant.
   */
  public AccessPolicy withGrant(String prefix, String principal, int mask) {
    Protection previous = findProtection(prefix);
    List<Grant> grants =
        replaceByKey(
            previous == null ? List.of() : previous.grants(),
            Grant::principal,
            principal,
            mask == 0 ? null : new Grant(principal, mask));
    return withProtection(prefix, new Protection(prefix, grants));
  }

  /** Removes the protection of {@code prefix}, with its grants. */
  public AccessPolicy withoutProtection(String prefix) {
    return withProtection(prefix, null);
  }

  private AccessPolicy withProtection(String prefix, @Nullable Protection protection) {
    return new AccessPolicy(
        revision, replaceByKey(protections, Protection::prefix, prefix, protection), quotas);
  }

  /** A null {@code maxBytes} removes the quota of {@code prefix}. */
  public AccessPolicy withQuota(String prefix, @Nullable Long maxBytes) {
    Quota quota = maxBytes == null ? null : new Quota(prefix, maxBytes);
    return new AccessPolicy(
        revision, protections, replaceByKey(quotas, Quota::prefix, prefix, quota));
  }

  private static <T> @Nullable T findByKey(List<T> items, Function<T, String> getKey, String key) {
    return items.stream().filter(item -> getKey.apply(item).equals(key)).findAny().orElse(null);
  }

  private static <T> List<T> replaceByKey(
      List<T> items, Function<T, String> getKey, String key, @Nullable T replacement) {
    return Stream.concat(
            items.stream().filter(item -> !getKey.apply(item).equals(key)),
            Stream.ofNullable(replacement))
        .toList();
  }

  private static <T> List<T> sortDistinct(List<T> items, Function<T, String> getKey) {
    if (items.stream().map(getKey).distinct().count() < items.size()) {
      throw new IllegalArgumentException("an access policy lists a prefix or a principal twice");
    }
    return items.stream()
        .sorted(
            Comparator.comparing(
                (T item) -> getKey.apply(item).getBytes(UTF_8), Arrays::compareUnsigned))
        .toList();
  }

  private static void requirePrefix(String prefix) {
    int byteCount = prefix.getBytes(UTF_8).length;
    if (byteCount > Limits.MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "a prefix has at most " + Limits.MAX_NAME_BYTES + " bytes, not " + byteCount);
    }
  }

  private static void requireCount(String subject, int count, int maxCount) {
    if (count > maxCount) {
      throw new IllegalArgumentException("a cluster has at most " + maxCount + " " + subject);
    }
  }
}
