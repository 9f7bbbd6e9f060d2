package lockstep.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.shard.channel.ChannelListener;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.object.WatchTable;
import lockstep.shard.state.ShardState;
import lockstep.wire.Codec;
import lockstep.wire.WireWriter;

/**
 * Checks that what a replica does depends only on its snapshot and the later commands. It applies a
 * log to one replica that never restarts, and to one that keeps restarting from its own snapshot.
 * Equal snapshot bytes alone would not show a field that the snapshot omits.
 */
public final class SnapshotReplayChecker {
  /** The expected number of random restarts in one log. */
  private static final int RESTART_COUNT = 100;

  private static final Codec<Result> RESULT_CODEC = Codec.of(Result.class);
  private static final Codec<DeliveredValue> DELIVERY_CODEC = Codec.of(DeliveredValue.class);
  private static final Codec<LinkCommand> LINK_CODEC = Codec.of(LinkCommand.class);
  private static final Codec<WatchTable.Event> EVENT_CODEC = Codec.of(WatchTable.Event.class);
  private static final Codec<Long> LONG_CODEC = Codec.of(Long.class);

  private SnapshotReplayChecker() {}

  /** Checks {@code log}, with restarts that {@code seed} selects. */
  public static void checkLog(ShardLog log, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int shard = log.shard();
    StreamBuffer buffer = new StreamBuffer();
    Replica running = new Replica(log.createFirstState());
    Replica restarted = new Replica(log.createFirstState());
    List<ShardLog.Step> commands = log.steps();
    for (int index = 0; index < commands.size(); index++) {
      ShardLog.Step command = commands.get(index);
      if (!Arrays.equals(running.applyCommand(command), restarted.applyCommand(command))) {
        throw createViolation("outputs", shard, index, command);
      }
      boolean isBatchUnfinished = running.state.channels.delays.needsReading();
      if (random.nextInt(commands.size()) < RESTART_COUNT
          || (isBatchUnfinished && random.nextBoolean())
          || index == commands.size() - 1) {
        byte[] snapshot = restarted.encodeSnapshot(buffer);
        if (!Arrays.equals(running.encodeSnapshot(buffer), snapshot)) {
          throw createViolation("state", shard, index, command);
        }
        restarted = new Replica(log.readState(snapshot));
        String field = StateComparator.findDifference(running.state, restarted.state);
        if (field != null) {
          throw createViolation("field " + field, shard, index, command);
        }
      }
    }
  }

  private static ViolationException createViolation(
      String subject, int shard, int index, ShardLog.Step command) {
    return new ViolationException(
        "snapshot replay",
        "a replica of shard %d that restarted from snapshots differs in its %s at command %d, %s"
            .formatted(shard, subject, index, command));
  }

  /** A state, and the encoding of what its leader would send. */
  private static final class Replica implements ChannelListener {
    private final ShardState state;
    private final WireWriter outputs = new WireWriter();
    private final List<String> drainNotices = new ArrayList<>();

    Replica(ShardState state) {
      this.state = state;
      state.channels.setListener(this);
      state.sessions.setListener(
          (session, sequence, result) ->
              recordOutput(RESULT_CODEC, result, session.getId(), sequence));
      state.watches.setListener(
          (event, sessionIds) -> recordOutput(EVENT_CODEC, event, sessionIds.toLongArray()));
      state.links.setListener((link, command) -> recordOutput(LINK_CODEC, command.decode()));
      state.heldPuts.setListener(
          (coordinator, attemptId) -> recordOutput(LONG_CODEC, attemptId, coordinator));
    }

    byte[] encodeSnapshot(StreamBuffer buffer) {
      buffer.readStream(state.captureSnapshot().openStream());
      return buffer.copyContent();
    }

    /** Returns the outputs of {@code command}. */
    byte[] applyCommand(ShardLog.Step command) {
      outputs.clear();
      command.applyTo(state);
      // A deletion notifies its sessions in no particular order.
      Collections.sort(drainNotices);
      drainNotices.forEach(outputs::writeString);
      drainNotices.clear();
      return outputs.toByteArray();
    }

    private <T> void recordOutput(Codec<T> codec, T content, long... ids) {
      codec.write(outputs, content);
      for (long id : ids) {
        outputs.writeFixedLong(id);
      }
    }

    @Override
    public void onDelivered(
        long sessionId, long deliveryNumber, int windowId, DeliveredValue delivery) {
      recordOutput(DELIVERY_CODEC, delivery, sessionId, deliveryNumber);
    }

    @Override
    public void onDrained(long sessionId, ObjectName channel, long nextSequence) {
      drainNotices.add(sessionId + " " + channel + " " + nextSequence);
    }

    @Override
    public void onTakerExpired(long sessionId, long takerEpoch) {
      recordOutput(LONG_CODEC, takerEpoch, sessionId);
    }
  }
}
