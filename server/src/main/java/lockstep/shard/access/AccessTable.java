package lockstep.shard.access;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.shard.access.AccessPolicy.Quota;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.SizeCounter;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * A shard's copy of the {@link AccessPolicy}, and the size of its objects under each quota. Every
 * replica keeps those sizes current, so that a new leader need not count them.
 */
public final class AccessTable implements SizeCounter.Observer {
  private record Stored(AccessPolicy policy, boolean isConfirmed) {}

  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  private final ObjectTable objects;
  private AccessPolicy policy = AccessPolicy.EMPTY;
  private GrantIndex grants = new GrantIndex(policy);
  private PrefixIndex quotaPrefixes = new PrefixIndex(List.of());
  private long[] objectBytes = {};

  /** For each quota, how many validators under it use each bundle. */
  private List<Map<BundleId, Integer>> referenceCounts = List.of();

  private @Nullable SizeCounter counter;
  private boolean isConfirmed = true;

  public AccessTable(ObjectTable objects) {
    this.objects = objects;
  }

  public AccessPolicy getPolicy() {
    return policy;
  }

  /** Returns false from a forced recovery until this copy has been compared with the others. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  public void setConfirmed(boolean isConfirmed) {
    this.isConfirmed = isConfirmed;
  }

  public GrantIndex getGrants() {
    return grants;
  }

  /** Returns the index of the prefixes of {@link AccessPolicy#quotas}. */
  public PrefixIndex getQuotaPrefixes() {
    return quotaPrefixes;
  }

  /**
   * Returns the size of this shard's atoms and refs under each quota, with their validators' code.
   */
  public long[] copyObjectBytes() {
    return objectBytes.clone();
  }

  /**
   * Returns whether {@link #copyObjectBytes} lacks objects that {@link #countStep} has not reached.
   */
  public boolean isCounting() {
    return counter != null && !counter.isComplete();
  }

  public void countStep() {
    if (counter != null && !counter.isComplete()) {
      counter.countStep();
    }
  }

  /** A change of the quotas' prefixes starts a new count. */
  public void setPolicy(AccessPolicy newPolicy) {
    List<String> prefixes = listQuotaPrefixes(newPolicy);
    boolean needsCount = !prefixes.equals(listQuotaPrefixes(policy));
    policy = newPolicy;
    grants = new GrantIndex(newPolicy);
    if (needsCount) {
      quotaPrefixes = new PrefixIndex(prefixes);
      objectBytes = new long[prefixes.size()];
      referenceCounts =
          prefixes.stream().<Map<BundleId, Integer>>map(unused -> new HashMap<>()).toList();
      objects.stopCounting();
      counter = prefixes.isEmpty() ? null : objects.startCounting(this);
      countStep();
    }
  }

  private static List<String> listQuotaPrefixes(AccessPolicy policy) {
    return policy.quotas().stream().map(Quota::prefix).toList();
  }

  @Override
  public void addBytes(byte[] buffer, int nameStart, int nameEnd, long byteCount) {
    for (int index = quotaPrefixes.findLongest(buffer, nameStart, nameEnd);
        index != PrefixIndex.NONE;
        index = quotaPrefixes.getParent(index)) {
      objectBytes[index] += byteCount;
    }
  }

  /** A bundle counts once under a quota, however many of its validators use it. */
  @Override
  public void countReference(ObjectName name, BundleId id, int codeBytes, int delta) {
    for (int index = quotaPrefixes.findLongest(name.getBytes());
        index != PrefixIndex.NONE;
        index = quotaPrefixes.getParent(index)) {
      Integer newCount =
          referenceCounts
              .get(index)
              .merge(id, delta, (count, change) -> count + change == 0 ? null : count + change);
      if (newCount == null || newCount == delta) {
        objectBytes[index] += (long) delta * codeBytes;
      }
    }
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.add(CODEC, new Stored(policy, isConfirmed));
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    Stored stored = snapshot.read(CODEC);
    isConfirmed = stored.isConfirmed();
    setPolicy(stored.policy());
    while (isCounting()) {
      countStep();
    }
  }
}
