package lockstep.shard.link;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;

/**
 * For each link, the last decisions that a restart replayed. A shard that had lost their claims
 * ignored them, and a later forced recovery can choose a history that has those claims.
 */
public final class RetainedReplays {
  private record Replays(int shard, List<LinkCommand.Replay> commands) {}

  private static final Codec<Replays> CODEC = Codec.of(Replays.class);

  private final Map<Integer, Replays> replaysByShard = new TreeMap<>();

  /** Restarts {@code link} in {@code epoch}, with the retained decisions before its own. */
  public void restartLink(Link link, int epoch, int logFormatVersion) {
    List<LinkCommand.Replay> pending = link.createReplays();
    Replays retained = replaysByShard.get(link.getShard());
    Map<Long, LinkCommand.Replay> replaysById = new LinkedHashMap<>();
    if (retained != null) {
      retained.commands().forEach(replay -> replaysById.put(replay.attemptId(), replay));
      pending.forEach(replay -> replaysById.remove(replay.attemptId()));
    }
    List<LinkCommand.Replay> replays = new ArrayList<>(replaysById.values());
    replays.addAll(pending);
    link.restart(epoch, replays);
    if (!pending.isEmpty() && logFormatVersion > 2) {
      replaysByShard.put(link.getShard(), new Replays(link.getShard(), pending));
    }
  }

  public void clearReplays() {
    replaysByShard.clear();
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(CODEC, List.copyOf(replaysByShard.values()));
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    snapshot.readAll(CODEC).forEach(replays -> replaysByShard.put(replays.shard(), replays));
  }
}
