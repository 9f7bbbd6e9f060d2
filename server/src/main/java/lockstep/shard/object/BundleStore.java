package lockstep.shard.object;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** The code bundles of a shard, with the number of stored validators that use each. */
public final class BundleStore {
  private record Bundle(BundleId id, byte[] content) {}

  private static final Codec<Bundle> CODEC = Codec.of(Bundle.class);

  private final Map<BundleId, Bundle> bundles = new LinkedHashMap<>();
  private final Map<BundleId, Integer> referenceCounts = new HashMap<>();
  private long byteCount;

  public Set<BundleId> getIds() {
    return Collections.unmodifiableSet(bundles.keySet());
  }

  public long getByteCount() {
    return byteCount;
  }

  public byte @Nullable [] findContent(BundleId id) {
    Bundle bundle = bundles.get(id);
    return bundle == null ? null : bundle.content();
  }

  public byte[] getContent(BundleId id) {
    byte[] content = findContent(id);
    if (content == null) {
      throw new IllegalStateException("bundle " + id + " is not installed");
    }
    return content;
  }

  public boolean isReferenced(BundleId id) {
    return referenceCounts.containsKey(id);
  }

  public void installBundle(BundleId id, byte[] content) {
    if (bundles.putIfAbsent(id, new Bundle(id, content)) == null) {
      byteCount += content.length;
    }
  }

  public void evictBundle(BundleId id) {
    if (isReferenced(id)) {
      throw new IllegalStateException("cannot evict bundle " + id + ", which a validator uses");
    }
    byteCount -= getContent(id).length;
    bundles.remove(id);
  }

  /**
   * Adds {@code delta} to the reference count of the bundle of {@code validator}, if it has one.
   */
  void countReference(@Nullable Call validator, int delta) {
    BundleId id = validator == null ? null : validator.bundleId();
    if (id == null) {
      return;
    }
    if (!bundles.containsKey(id)) {
      throw new IllegalStateException("a validator uses bundle " + id + ", which is not installed");
    }
    referenceCounts.merge(
        id, delta, (count, change) -> count + change == 0 ? null : count + change);
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(CODEC, List.copyOf(bundles.values()));
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    for (Bundle bundle : snapshot.readAll(CODEC)) {
      installBundle(bundle.id(), bundle.content());
    }
  }
}
