package lockstep.shard.legacy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import lockstep.protocol.BundleId;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.legacy.LegacyChannel.HeldDelivery;
import lockstep.shard.legacy.LegacyClaims.Claim;
import lockstep.shard.legacy.LegacyLinkCommand.Bundle;
import lockstep.shard.legacy.LegacyLinkCommand.Decision;
import lockstep.shard.link.Effects;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.state.ShardState;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Applies the commands that follow the restart of a link. Format 3 remembers the last claims that a
 * restart dropped, and applies their decisions later, unless that would overwrite something.
 */
final class LegacyRecovery {
  private record DroppedAttempt(long attemptId, long lowestPosition) {}

  private record KeyHash(ObjectName name, long hash) {}

  private record DroppedClaims(int coordinator, List<DroppedAttempt> attempts, List<KeyHash> keys) {
    DroppedClaims copy() {
      return new DroppedClaims(coordinator, new ArrayList<>(attempts), new ArrayList<>(keys));
    }
  }

  private final ShardState state;
  private final LegacyChannels channels;
  private final LegacyClaims claims;
  private final LegacyTransactions transactions;
  private final Map<Integer, DroppedClaims> droppedClaims = new TreeMap<>();

  LegacyRecovery(
      ShardState state,
      LegacyChannels channels,
      LegacyClaims claims,
      LegacyTransactions transactions) {
    this.state = state;
    this.channels = channels;
    this.claims = claims;
    this.transactions = transactions;
  }

  void dropAttempts(int source) {
    List<Claim> dropped =
        claims.copyClaims().stream().filter(claim -> claim.key.coordinator() == source).toList();
    List<DroppedAttempt> attempts =
        dropped.stream()
            .filter(claim -> !claim.footprint.isEmpty())
            .map(claim -> new DroppedAttempt(claim.key.attemptId(), claim.lowestPosition))
            .toList();
    if (channels.version > 2 && !attempts.isEmpty()) {
      Stream<ObjectName> keys = dropped.stream().flatMap(claim -> claim.footprint.keys().stream());
      List<KeyHash> hashes = keys.distinct().map(this::hashKey).toList();
      droppedClaims.put(source, new DroppedClaims(source, attempts, hashes).copy());
    }
    dropped.forEach(claims::removeClaim);
  }

  void replayDecision(int source, Decision decision) {
    long attemptId = decision.apply().attemptId();
    Effects effects = decision.apply().effects();
    List<ObjectName> keys = effects.listWrittenKeys();
    DroppedClaims dropped =
        droppedClaims.getOrDefault(source, new DroppedClaims(source, List.of(), List.of()).copy());
    boolean wasDropped =
        dropped.attempts.stream()
            .anyMatch(
                any -> any.attemptId == attemptId && any.lowestPosition <= decision.position());
    dropped.attempts.removeIf(attempt -> attempt.attemptId == attemptId);
    Claim claim = claims.findClaim(source, attemptId);
    if (!effects.writes().stream().allMatch(write -> canApply(write, decision.apply().bundle()))) {
      return;
    } else if (claim != null
        && claim.lowestPosition <= decision.position()
        && claim.footprint.deliveries().containsAll(effects.acknowledgements())
        && claim.footprint.keys().containsAll(keys)) {
      if (claim.isGranted) {
        transactions.applyDecision(decision, claim);
      }
    } else if (wasDropped
        && keys.stream().map(this::hashKey).allMatch(dropped.keys::contains)
        && claims.copyClaims().stream()
            .allMatch(any -> Collections.disjoint(any.footprint.keys(), keys))
        && effects.acknowledgements().stream().allMatch(this::canAcknowledge)
        && effects.puts().stream().allMatch(put -> isOpen(put.channel()))) {
      transactions.applyDecision(decision, null);
      dropped.keys.replaceAll(key -> keys.contains(key.name) ? hashKey(key.name) : key);
    }
  }

  private boolean canApply(ObjectWrite write, @Nullable Bundle bundle) {
    BundleId id = LegacyTransactions.findBundleId(write);
    return id == null
        ? state.objects.canApply(write)
        : state.bundles.findContent(id) != null || (bundle != null && id.equals(bundle.id()));
  }

  private KeyHash hashKey(ObjectName name) {
    StoredObject object = state.objects.findObject(name);
    byte[] bytes = object == null ? new byte[0] : Codec.of(StoredObject.class).encode(object);
    return new KeyHash(name, ObjectName.computeHash(bytes, 0, bytes.length));
  }

  private boolean canAcknowledge(DeliveryId id) {
    HeldDelivery held = channels.findDelivery(id);
    return id.isPromised() || (held != null && held.holder != null && !held.isLocked);
  }

  private boolean isOpen(ObjectName name) {
    LegacyChannel channel = channels.channels.get(name);
    return channel != null && !channel.isClosed;
  }

  void capture(SnapshotWriter snapshot) {
    snapshot.addAll(
        Codec.of(DroppedClaims.class),
        droppedClaims.values().stream().map(DroppedClaims::copy).toList());
  }

  void restore(SnapshotReader snapshot) throws IOException {
    for (DroppedClaims dropped : snapshot.readAll(Codec.of(DroppedClaims.class))) {
      droppedClaims.put(dropped.coordinator, dropped.copy());
    }
  }
}
