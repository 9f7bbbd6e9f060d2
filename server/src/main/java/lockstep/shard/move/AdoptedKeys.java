package lockstep.shard.move;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.invariant.Invariants;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.KeyImage;
import lockstep.shard.link.KeyImage.Lag;
import lockstep.shard.link.Link;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.LinkTable;
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.transaction.ClaimTable;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The keys of other homes that this shard owns as a pool. Their objects are in the {@link
 * ObjectTable}. It sends each write of a watched key to its home.
 */
public final class AdoptedKeys implements ObjectTable.WriteObserver {
  public static final long NO_NONCE = 0;

  /** Mirrored writes stop at half the size of an outbox at which transactions park. */
  private static final int MAX_MIRRORING_COMMANDS = 16_384;

  private static final long MAX_MIRRORING_BYTES = 32 << 20;

  private static final class AdoptedKey {
    final ObjectName name;
    final int home;
    final long moveId;
    boolean isMirrored;

    /** The number of updates of the home's copy that were sent. */
    long version;

    Lag lag = Lag.NONE;

    /** The validator code that the home's copy uses, and which the home therefore has. */
    @Nullable BundleId homeBundleId;

    /** That of the {@link LinkCommand.Refresh} that has no answer yet. */
    long nonce = NO_NONCE;

    /** Whether the link has restarted, and the home has not confirmed the key since. */
    boolean isSuspended;

    AdoptedKey(ObjectName name, int home, long moveId) {
      this.name = name;
      this.home = home;
      this.moveId = moveId;
    }
  }

  private record AdoptedKeyImage(
      ObjectName name,
      int home,
      long moveId,
      boolean isMirrored,
      long version,
      Lag lag,
      @Nullable BundleId homeBundleId,
      long nonce,
      boolean isSuspended) {}

  private static final Codec<AdoptedKeyImage> KEY_CODEC = Codec.of(AdoptedKeyImage.class);

  private final int shard;
  private final ObjectTable objects;
  private final ClaimTable claims;
  private final LinkTable links;
  private final KeyImages images;
  private final Map<ObjectName, AdoptedKey> keys = new LinkedHashMap<>();
  public final RetainedReturns returns;

  public AdoptedKeys(
      int shard, ObjectTable objects, BundleStore bundles, ClaimTable claims, LinkTable links) {
    this.shard = shard;
    this.objects = objects;
    this.claims = claims;
    this.links = links;
    images = new KeyImages(objects, bundles);
    returns = new RetainedReturns(links);
  }

  private @Nullable AdoptedKey findKey(ObjectName name) {
    return keys.isEmpty() ? null : keys.get(name);
  }

  public boolean isOwned(ObjectName name) {
    AdoptedKey key = findKey(name);
    return key != null && !key.isSuspended;
  }

  /** Returns the adopted keys, including those that are suspended. */
  public Set<ObjectName> getKeys() {
    return Collections.unmodifiableSet(keys.keySet());
  }

  public List<ObjectName> listKeys(int home) {
    return keys.values().stream().filter(key -> key.home == home).map(key -> key.name).toList();
  }

  public long estimateHeapBytes() {
    return MovedKeys.estimateHeapBytes(keys.keySet()) + returns.estimateHeapBytes();
  }

  /** Returns the nonce that the home of {@code name} waits for, or {@link #NO_NONCE}. */
  public long findNonce(ObjectName name) {
    AdoptedKey key = findKey(name);
    return key == null ? NO_NONCE : key.nonce;
  }

  /** Returns the watched keys whose copies lack writes, and whose links have room again. */
  public List<ObjectName> listLaggingKeys() {
    return keys.values().stream()
        .filter(key -> key.isMirrored && key.lag != Lag.NONE && canMirror(key))
        .map(key -> key.name)
        .toList();
  }

  /** Returns whether the key {@code name} is owned, and its home's copy lacks writes. */
  public boolean hasStaleCopy(ObjectName name) {
    AdoptedKey key = findKey(name);
    return key != null && !key.isSuspended && key.lag != Lag.NONE;
  }

  private boolean canMirror(AdoptedKey key) {
    Link link = links.getLink(key.home);
    return link.getOutboxSize() < MAX_MIRRORING_COMMANDS
        && link.getOutboxBytes() < MAX_MIRRORING_BYTES;
  }

  public void applyCommand(int home, LinkCommand.ToPool command) {
    if (command instanceof LinkCommand.Adopt adopt) {
      adoptKey(home, adopt);
    } else if (command instanceof LinkCommand.Refresh refresh) {
      // If the key is on its way home, its arrival answers the refresh.
      AdoptedKey key = findKey(refresh.key());
      if (key != null) {
        key.nonce = refresh.nonce();
        key.isMirrored = refresh.isWatched();
      }
    } else {
      acceptConfirmation(home, (LinkCommand.ConfirmKeys) command);
    }
  }

  private void adoptKey(int home, LinkCommand.Adopt adopt) {
    images.installImage(adopt.key(), adopt.image());
    AdoptedKey key = new AdoptedKey(adopt.key(), home, adopt.moveId());
    key.isMirrored = adopt.isWatched();
    key.homeBundleId = KeyImages.findBundleId(adopt.image().object());
    keys.put(key.name, key);
    returns.removeReturn(key.name);
    claims.recordPosition(adopt.position());
  }

  /** Returns {@code name}, which this shard owns and which has no claim, to its home. */
  public void moveBack(ObjectName name, long clockMillis) {
    AdoptedKey key = requireNonNull(keys.remove(name), "adopted key");
    Invariants.check(
        !key.isSuspended && !claims.hasClaim(name),
        "move %d of shard %d ends while its key is claimed or suspended",
        key.moveId,
        key.home);
    // The restart of the link can repeat the command to a home that has lost the bundle.
    KeyImage image = images.readImage(name, key.lag, null);
    returns.sendReturn(
        key.home,
        new LinkCommand.Return(
            name,
            key.moveId,
            claims.takeNextPosition(),
            image,
            objects.expiries.getRemainingTtl(name, clockMillis)));
    objects.applyWrite(new ObjectWrite.Delete(name));
  }

  /** Returns every key, also a suspended one, whose home then decides whether it is current. */
  public void moveAllBack(long clockMillis) {
    for (AdoptedKey key : List.copyOf(keys.values())) {
      key.isSuspended = false;
      moveBack(key.name, clockMillis);
    }
  }

  /** Brings the home's copy of {@code name} up to date, and answers its refresh with that nonce. */
  public void sendCopy(ObjectName name, long nonce, long clockMillis) {
    AdoptedKey key = requireNonNull(keys.get(name), "adopted key");
    KeyImage image = null;
    if (key.lag != Lag.NONE) {
      image = images.readImage(name, key.lag, key.homeBundleId);
      key.homeBundleId = KeyImages.findBundleId(image.object());
      key.lag = Lag.NONE;
      key.version++;
    }
    links.sendCommand(
        key.home,
        new LinkCommand.Copy(
            name,
            key.moveId,
            key.version,
            nonce,
            image,
            objects.expiries.getRemainingTtl(name, clockMillis)));
    key.nonce = key.nonce == nonce ? NO_NONCE : key.nonce;
  }

  @Override
  public boolean isObserved(ObjectName name) {
    return findKey(name) != null;
  }

  @Override
  public void onWrite(ObjectWrite write) {
    AdoptedKey key = requireNonNull(keys.get(write.name()));
    if (key.isMirrored && key.lag == Lag.NONE && canMirror(key)) {
      mirrorWrite(key, write);
    } else if (key.lag != Lag.DELETION && !(write instanceof ObjectWrite.SetTtl)) {
      key.lag = write instanceof ObjectWrite.Delete ? Lag.DELETION : Lag.WRITES;
    }
  }

  private void mirrorWrite(AdoptedKey key, ObjectWrite write) {
    LinkCommand.Bundle bundle = null;
    if (write instanceof ObjectWrite.Replace replace) {
      bundle = images.findBundle(replace.object(), key.homeBundleId);
      key.homeBundleId = replace.object().findValidatorBundle();
    } else if (write instanceof ObjectWrite.Delete) {
      key.homeBundleId = null;
    }
    links.sendCommand(key.home, new LinkCommand.Mirror(key.moveId, ++key.version, write, bundle));
  }

  /**
   * Repeats the returns to {@code home}, whose link has restarted, and suspends and reports its
   * keys.
   */
  public void reportKeys(int home) {
    if (shard >= MovedKeys.MAX_POOL_COUNT) {
      return;
    }
    returns.repeatReturns(home);
    List<AdoptedKey> homeKeys = keys.values().stream().filter(key -> key.home == home).toList();
    for (AdoptedKey key : homeKeys) {
      key.isSuspended = true;
      key.nonce = NO_NONCE;
    }
    links.sendCommand(
        home,
        new LinkCommand.ReportKeys(
            homeKeys.stream()
                .map(key -> new LinkCommand.Adoption(key.name, key.moveId, key.version))
                .toList()));
  }

  private void acceptConfirmation(int home, LinkCommand.ConfirmKeys confirmation) {
    Set<ObjectName> confirmedNames = confirmation.collectKeys();
    for (ObjectName name : listKeys(home)) {
      if (!confirmedNames.contains(name)) {
        keys.remove(name);
        objects.applyWrite(new ObjectWrite.Delete(name));
      }
    }
    for (LinkCommand.Confirmation confirmed : confirmation.confirmations()) {
      AdoptedKey key = findKey(confirmed.key());
      if (key != null) {
        key.isSuspended = false;
        key.isMirrored = confirmed.isWatched();
        if (confirmed.needsCopy()) {
          key.lag = key.lag == Lag.NONE ? Lag.WRITES : key.lag;
          key.homeBundleId = null;
        }
      }
    }
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(
        KEY_CODEC,
        keys.values().stream()
            .map(
                key ->
                    new AdoptedKeyImage(
                        key.name,
                        key.home,
                        key.moveId,
                        key.isMirrored,
                        key.version,
                        key.lag,
                        key.homeBundleId,
                        key.nonce,
                        key.isSuspended))
            .toList());
    returns.capture(snapshot);
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    for (AdoptedKeyImage image : snapshot.readAll(KEY_CODEC)) {
      AdoptedKey key = new AdoptedKey(image.name(), image.home(), image.moveId());
      key.isMirrored = image.isMirrored();
      key.version = image.version();
      key.lag = image.lag();
      key.homeBundleId = image.homeBundleId();
      key.nonce = image.nonce();
      key.isSuspended = image.isSuspended();
      keys.put(key.name, key);
    }
    returns.restore(snapshot);
  }
}
