package lockstep.shard.access;

import java.io.IOException;
import java.util.List;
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
public final class AccessTable {
  private static final Codec<AccessPolicy> POLICY_CODEC = Codec.of(AccessPolicy.class);

  private final ObjectTable objects;
  private AccessPolicy policy = AccessPolicy.EMPTY;
  private GrantIndex grants = new GrantIndex(policy);
  private PrefixIndex quotaPrefixes = new PrefixIndex(List.of());
  private long[] objectBytes = {};
  private @Nullable SizeCounter counter;

  public AccessTable(ObjectTable objects) {
    this.objects = objects;
  }

  public AccessPolicy getPolicy() {
    return policy;
  }

  public GrantIndex getGrants() {
    return grants;
  }

  /** Returns the index of the prefixes of {@link AccessPolicy#quotas}. */
  public PrefixIndex getQuotaPrefixes() {
    return quotaPrefixes;
  }

  /** Returns the size of this shard's atoms and refs under each quota. */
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
      objects.stopCounting();
      counter = prefixes.isEmpty() ? null : objects.startCounting(this::addObjectBytes);
      countStep();
    }
  }

  private static List<String> listQuotaPrefixes(AccessPolicy policy) {
    return policy.quotas().stream().map(Quota::prefix).toList();
  }

  private void addObjectBytes(byte[] buffer, int nameStart, int nameEnd, long byteCount) {
    for (int index = quotaPrefixes.findLongest(buffer, nameStart, nameEnd);
        index != PrefixIndex.NONE;
        index = quotaPrefixes.getParent(index)) {
      objectBytes[index] += byteCount;
    }
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.add(POLICY_CODEC, policy);
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    setPolicy(snapshot.read(POLICY_CODEC));
    while (isCounting()) {
      countStep();
    }
  }
}
