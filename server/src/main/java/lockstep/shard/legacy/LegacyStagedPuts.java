package lockstep.shard.legacy;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;
import lockstep.shard.legacy.LegacyCommand.FlushParts;
import lockstep.shard.legacy.LegacyCommand.ReleaseStagedRoom;
import lockstep.shard.legacy.LegacyOperation.PutPart;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;

/** Keeps the values of each {@link PutPart} out of its channel until the last part. */
final class LegacyStagedPuts {
  private record Key(long sessionId, ObjectName channel, long putId) {}

  private record StagedPut(Key key, long reservation, int nextIndex, List<PutPart> parts) {
    StagedPut withParts(List<PutPart> newParts) {
      return new StagedPut(key, reservation, nextIndex, newParts);
    }
  }

  private final LegacyChannels table;
  private final Map<Key, StagedPut> puts = new LinkedHashMap<>();

  LegacyStagedPuts(LegacyChannels table) {
    this.table = table;
  }

  /** A first part takes {@code reservation}. */
  void addPart(LegacyChannel channel, LegacySession session, long reservation, PutPart part) {
    Key key = new Key(session.id, part.channel(), part.putId());
    StagedPut put = puts.remove(key);
    if (part.index() != (put == null ? 0 : put.nextIndex)) {
      if (put != null) {
        session.endReservation(channel, put.reservation);
      }
      return;
    } else if (put == null) {
      session.subscribe(channel).addReservation(reservation);
      put = new StagedPut(key, reservation, 0, List.of());
    }
    List<PutPart> parts = Stream.concat(put.parts.stream(), Stream.of(part)).toList();
    if (!part.isLast()) {
      puts.put(key, new StagedPut(key, put.reservation, put.nextIndex + 1, parts));
    } else if (session.endReservation(channel, put.reservation)
        || !channel.refusesPut(session, part)) {
      appendValues(channel, parts);
    }
  }

  void flushParts(FlushParts command) {
    StagedPut put = puts.remove(new Key(command.sessionId(), command.channel(), command.putId()));
    LegacyChannel channel = table.channels.get(command.channel());
    if (put != null && channel != null && !channel.isExhausted()) {
      long reservation = put.reservation;
      if (channel.queue.isBlocking() && !put.parts.isEmpty()) {
        reservation = (reservation & ~LegacyChannel.CLOSING_FLAG) | LegacyChannel.EXCLUSIVE_FLAG;
      }
      replaceReservation(channel, put.withParts(List.of()), reservation);
      appendValues(channel, put.parts);
      channel.settle();
    }
  }

  void releaseRoom(ReleaseStagedRoom command) {
    StagedPut put = puts.get(new Key(command.sessionId(), command.channel(), command.putId()));
    if (put != null) {
      LegacyChannel channel = table.getChannel(command.channel());
      replaceReservation(channel, put, put.reservation | LegacyChannel.CLOSING_FLAG);
      channel.settle();
    }
  }

  private void replaceReservation(LegacyChannel channel, StagedPut put, long reservation) {
    puts.put(put.key, new StagedPut(put.key, reservation, put.nextIndex, put.parts));
    LegacySession session = table.getSession(put.key.sessionId);
    if (session.endReservation(channel, put.reservation)) {
      session.subscribe(channel).addReservation(reservation);
    }
  }

  private static void appendValues(LegacyChannel channel, List<PutPart> parts) {
    parts.forEach(part -> part.values().forEach(channel::appendValue));
  }

  /** Ends all puts. It keeps the values that may contain the inputs of puts that have returned. */
  void flushAccumulatedParts() {
    for (StagedPut put : puts.values()) {
      if (put.parts.stream().anyMatch(PutPart::isAccumulated)) {
        appendValues(table.getChannel(put.key.channel), put.parts);
      }
    }
    puts.clear();
  }

  void removeSession(long sessionId) {
    puts.keySet().removeIf(key -> key.sessionId == sessionId);
  }

  void removeChannel(ObjectName name) {
    puts.keySet().removeIf(key -> key.channel.equals(name));
  }

  void capture(SnapshotWriter snapshot) {
    snapshot.addAll(
        Codec.of(StagedPut.class),
        puts.values().stream().map(put -> put.withParts(List.of())).toList());
    puts.values().forEach(put -> snapshot.addAll(Codec.of(PutPart.class), put.parts));
  }

  void restore(SnapshotReader snapshot) throws IOException {
    for (StagedPut put : snapshot.readAll(Codec.of(StagedPut.class))) {
      puts.put(put.key, put.withParts(snapshot.readAll(Codec.of(PutPart.class))));
    }
  }
}
