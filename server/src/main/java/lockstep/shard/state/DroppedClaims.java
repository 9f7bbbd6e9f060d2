package lockstep.shard.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.channel.Channel;
import lockstep.shard.link.Effects;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.transaction.Claim;
import lockstep.wire.Codec;

/**
 * For each coordinator, the last claims that a forced recovery dropped. A later recovery can choose
 * a history in which their attempts have committed. They are then applied, unless that would
 * overwrite something.
 */
final class DroppedClaims {
  private record AttemptImage(long attemptId, long lowestPosition) {}

  private record KeyImage(ObjectName name, long hash) {}

  private record GroupImage(int coordinator, List<AttemptImage> attempts, List<KeyImage> keys) {}

  /** Attempts of one coordinator can share a key, so they share its hash. */
  private static final class Group {
    final Map<Long, AttemptImage> attempts = new LinkedHashMap<>();
    final Map<ObjectName, KeyImage> keys = new LinkedHashMap<>();
  }

  private static final Codec<GroupImage> GROUP_CODEC = Codec.of(GroupImage.class);
  private static final Codec<StoredObject> OBJECT_CODEC = Codec.of(StoredObject.class);

  private final ShardState state;
  private final Map<Integer, Group> groupsByCoordinator = new TreeMap<>();

  DroppedClaims(ShardState state) {
    this.state = state;
  }

  void recordClaims(int coordinator, List<Claim> claims) {
    if (claims.isEmpty() || state.channels.getLogFormatVersion() <= 2) {
      return;
    }
    Group group = new Group();
    for (Claim claim : claims) {
      group.attempts.put(claim.getId(), new AttemptImage(claim.getId(), claim.getLowestPosition()));
      claim.getFootprint().keys().forEach(name -> group.keys.put(name, hashKey(name)));
    }
    groupsByCoordinator.put(coordinator, group);
  }

  /** Forgets the dropped claim that {@code decision} is for, and returns whether there was one. */
  boolean removeClaim(int coordinator, LinkCommand.Decision decision) {
    Group group = groupsByCoordinator.get(coordinator);
    AttemptImage attempt = group == null ? null : group.attempts.remove(decision.attemptId());
    // A claim above the position stems from a late copy of the proposal.
    return attempt != null && attempt.lowestPosition() <= decision.position();
  }

  /** Applies {@code decision} after {@link #removeClaim}, unless its targets were used since. */
  boolean tryApplyDecision(int coordinator, LinkCommand.Decision decision) {
    Group group = groupsByCoordinator.get(coordinator);
    Effects effects = decision.apply().effects();
    List<ObjectName> keys = effects.listWrittenKeys();
    if (group == null
        || !keys.stream().allMatch(name -> hashKey(name).equals(group.keys.get(name)))
        || !state
            .claims
            .findClaims(names -> keys.stream().anyMatch(names.keys()::contains))
            .isEmpty()
        || !effects.acknowledgements().stream().allMatch(this::canAcknowledge)
        || !effects.puts().stream().allMatch(put -> isOpen(put.channel()))
        || !state.participant.canApplyWrites(decision.apply())) {
      return false;
    }
    state.participant.applyUnclaimedDecision(decision);
    keys.forEach(name -> group.keys.put(name, hashKey(name)));
    return true;
  }

  private KeyImage hashKey(ObjectName name) {
    StoredObject object = state.objects.findObject(name);
    byte[] bytes = object == null ? new byte[0] : OBJECT_CODEC.encode(object);
    return new KeyImage(name, ObjectName.computeHash(bytes, 0, bytes.length));
  }

  private boolean canAcknowledge(DeliveryId id) {
    return id.isPromised()
        || (state.channels.isDeliveryValid(id) && !state.channels.isDeliveryLocked(id));
  }

  private boolean isOpen(ObjectName name) {
    Channel channel = state.channels.findChannel(name);
    return channel != null && !channel.isClosed();
  }

  void clearClaims() {
    groupsByCoordinator.clear();
  }

  void capture(SnapshotWriter snapshot) {
    List<GroupImage> images = new ArrayList<>();
    groupsByCoordinator.forEach(
        (coordinator, group) ->
            images.add(
                new GroupImage(
                    coordinator,
                    List.copyOf(group.attempts.values()),
                    List.copyOf(group.keys.values()))));
    snapshot.addAll(GROUP_CODEC, images);
  }

  void restore(SnapshotReader snapshot) throws IOException {
    for (GroupImage image : snapshot.readAll(GROUP_CODEC)) {
      Group group = new Group();
      image.attempts().forEach(attempt -> group.attempts.put(attempt.attemptId(), attempt));
      image.keys().forEach(key -> group.keys.put(key.name(), key));
      groupsByCoordinator.put(image.coordinator(), group);
    }
  }
}
