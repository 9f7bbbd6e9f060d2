package lockstep.shard.channel;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;

/** Keeps the values of each {@link Operation.PutPart} out of its channel until the last part. */
public final class StagedPuts {
  private static final int PART_OVERHEAD_BYTES = 256;

  private record Key(long sessionId, ObjectName channel, long putId) {}

  /** The reservation holds the room of the first part, and delays the end of a closed channel. */
  private record StagedPut(
      Key key, long reservationSequence, int nextIndex, List<Operation.PutPart> parts) {
    StagedPut withParts(List<Operation.PutPart> newParts) {
      return new StagedPut(key, reservationSequence, nextIndex, newParts);
    }
  }

  /** The state of a staged put. It changes with each part, and when its values are flushed. */
  public record Progress(
      long sessionId, ObjectName channel, long putId, int nextIndex, boolean hasValues) {
    private Key toKey() {
      return new Key(sessionId, channel, putId);
    }
  }

  private static final Codec<StagedPut> CODEC = Codec.of(StagedPut.class);
  private static final Codec<Operation.PutPart> PART_CODEC = Codec.of(Operation.PutPart.class);

  private final ChannelTable table;
  private final Map<Key, StagedPut> puts = new LinkedHashMap<>();

  StagedPuts(ChannelTable table) {
    this.table = table;
  }

  /**
   * Applies the admitted request {@code sequence}. Returns false if its put has failed. If the
   * first part {@code wasParked}, later writes wait for the last part.
   */
  boolean tryAddPart(
      Channel channel, long sessionId, long sequence, Operation.PutPart part, boolean wasParked) {
    Key key = new Key(sessionId, channel.name, part.putId());
    StagedPut put = puts.remove(key);
    if (part.index() != (put == null ? 0 : put.nextIndex)) {
      if (put != null) {
        channel.endReservation(sessionId, put.reservationSequence);
      }
      return false;
    }
    if (put == null) {
      long reservation = wasParked ? sequence | Subscription.EXCLUSIVE_FLAG : sequence;
      table.getTaker(sessionId).subscribe(channel).addReservation(reservation);
      put = new StagedPut(key, reservation, 0, List.of());
    }
    List<Operation.PutPart> parts = new ArrayList<>(put.parts);
    parts.add(part);
    if (!part.isLast()) {
      puts.put(key, new StagedPut(key, put.reservationSequence, put.nextIndex + 1, parts));
    } else if (channel.endReservation(sessionId, put.reservationSequence)
        || !channel.refusesPut(sessionId, part)) {
      appendValues(channel, parts);
    } else {
      // The reservation has expired, so takers may have seen the end of the channel.
      return false;
    }
    return true;
  }

  /**
   * Moves the staged values of a put to its channel before the last part. If puts on that channel
   * can wait, later writes wait for that part.
   */
  public void flushParts(long sessionId, ObjectName name, long putId) {
    StagedPut put = puts.remove(new Key(sessionId, name, putId));
    Channel channel = table.channels.get(name);
    if (put != null && channel != null && !channel.isExhausted()) {
      long reservation = put.reservationSequence;
      if (channel.isBlocking() && !put.parts.isEmpty()) {
        reservation = (reservation & ~Subscription.CLOSING_FLAG) | Subscription.EXCLUSIVE_FLAG;
      }
      replaceReservation(channel, put.withParts(List.of()), reservation);
      appendValues(channel, put.parts);
      table.matcher.settleChannel(channel);
    }
  }

  public List<Progress> listProgress() {
    return puts.values().stream()
        .map(
            put ->
                new Progress(
                    put.key.sessionId,
                    put.key.channel,
                    put.key.putId,
                    put.nextIndex,
                    !put.parts.isEmpty()))
        .toList();
  }

  public boolean canReleaseRoom(Progress progress) {
    StagedPut put = puts.get(progress.toKey());
    return put != null && !Subscription.isClosingReservation(put.reservationSequence);
  }

  /** Lets other writes use the room of a put. It still delays the end of a closed channel. */
  public void releaseRoom(long sessionId, ObjectName name, long putId) {
    StagedPut put = puts.get(new Key(sessionId, name, putId));
    Channel channel = table.channels.get(name);
    if (put == null || channel == null) {
      return;
    }
    replaceReservation(channel, put, put.reservationSequence | Subscription.CLOSING_FLAG);
    table.matcher.settleChannel(channel);
  }

  /** A reservation that has expired is not renewed. */
  private void replaceReservation(Channel channel, StagedPut put, long reservation) {
    puts.put(put.key, new StagedPut(put.key, reservation, put.nextIndex, put.parts));
    if (channel.endReservation(put.key.sessionId, put.reservationSequence)) {
      table.getTaker(put.key.sessionId).subscribe(channel).addReservation(reservation);
    }
  }

  private void appendValues(Channel channel, List<Operation.PutPart> parts) {
    parts.forEach(part -> part.values().forEach(value -> table.appendValue(channel, value)));
  }

  void removeSession(long sessionId) {
    puts.keySet().removeIf(key -> key.sessionId == sessionId);
  }

  void removeChannel(ObjectName name) {
    puts.keySet().removeIf(key -> key.channel.equals(name));
  }

  long countBytes() {
    return puts.values().stream()
        .flatMap(put -> put.parts.stream())
        .mapToLong(part -> PART_OVERHEAD_BYTES + (long) part.getPayloadBytes())
        .sum();
  }

  void capture(SnapshotWriter snapshot) {
    // Each record is encoded into one array, so each part has its own.
    snapshot.addAll(CODEC, puts.values().stream().map(put -> put.withParts(List.of())).toList());
    puts.values().forEach(put -> snapshot.addAll(PART_CODEC, put.parts));
  }

  void restore(SnapshotReader snapshot) throws IOException {
    for (StagedPut put : snapshot.readAll(CODEC)) {
      puts.put(put.key, put.withParts(snapshot.readAll(PART_CODEC)));
    }
  }
}
