package lockstep.shard.transaction;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.Reservation;
import lockstep.shard.link.Effects;
import lockstep.shard.object.ObjectTable;
import org.jspecify.annotations.Nullable;

/** Installs the effects of committed transactions on this shard. */
public final class EffectApplier {
  private final ObjectTable objects;
  private final ChannelTable channels;
  private final HeldPuts heldPuts;

  public EffectApplier(ObjectTable objects, ChannelTable channels, HeldPuts heldPuts) {
    this.objects = objects;
    this.channels = channels;
    this.heldPuts = heldPuts;
  }

  /**
   * Installs {@code effects} of the attempt of {@code claim}, and holds its puts until the claim
   * ends.
   */
  void applyClaimed(Effects effects, Claim claim, long position) {

    applyWrites(effects);
    appendTopicPuts(effects, claim);
    if (effects.hasChannelPuts()) {
      List<Reservation> unused = new ArrayList<>(claim.reservations);
      groupPuts(effects)
          .forEach(
              (channel, values) -> {
                Reservation reservation = claim.findOpenReservation(channel);
                // Only a forced recovery can lose the reservation.
                if (reservation != null) {
                  unused.remove(reservation);
                  heldPuts.addPuts(
                      new HeldPuts.Puts(
                          claim.getCoordinator(), claim.getId(), position, reservation, values));
                }
              });
      claim.reservations = List.copyOf(unused);
    }
  }

  /** Installs {@code effects} of an attempt that {@code shard}, this one, has executed. */
  void applyExecuted(Effects effects, int shard, long attemptId, long position) {
    appendTopicPuts(effects, null);
    if (!effects.hasChannelPuts()) {
      applyWrites(effects);
      return;
    }
    Map<ObjectName, List<byte[]>> valuesByChannel = groupPuts(effects);
    valuesByChannel.forEach(
        (channel, values) ->
            heldPuts.addPuts(
                new HeldPuts.Puts(
                    shard, attemptId, position, channels.forceReservation(channel), values)));
    applyWrites(effects);
    valuesByChannel.keySet().forEach(heldPuts::appendPuts);
  }

  /**
   * Only the order within a key matters, and the holder of its put key decides in that order.
   *
   * @param claim null on the coordinator
   */
  private void appendTopicPuts(Effects effects, @Nullable Claim claim) {
    for (int index = 0; index < effects.puts().size(); index++) {
      Effects.Put put = effects.puts().get(index);
      if (put.channel().isTopicName()) {
        Reservation reservation =
            claim == null
                ? channels.forceReservation(put.channel())
                : claim.findOpenReservation(put.channel());
        if (reservation != null) {
          channels.putValue(reservation, put.value());
        }
      }
    }
  }

  boolean hasHeldPuts(int coordinator, long attemptId) {
    return heldPuts.hasPuts(coordinator, attemptId);
  }

  /** Installs the writes and acknowledgements of {@code effects}. */
  void applyWrites(Effects effects) {
    for (int index = 0; index < effects.writes().size(); index++) {
      objects.applyWrite(effects.writes().get(index));
    }
    for (int index = 0; index < effects.acknowledgements().size(); index++) {
      channels.acknowledgeDelivery(effects.acknowledgements().get(index));
    }
  }

  private static Map<ObjectName, List<byte[]>> groupPuts(Effects effects) {
    Map<ObjectName, List<byte[]>> valuesByChannel = new LinkedHashMap<>();
    for (Effects.Put put : effects.puts()) {
      if (!put.channel().isTopicName()) {
        valuesByChannel
            .computeIfAbsent(put.channel(), unused -> new ArrayList<>(1))
            .add(put.value());
      }
    }
    return valuesByChannel;
  }
}
