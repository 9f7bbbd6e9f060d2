package lockstep.shard.legacy;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.shard.legacy.LegacyCommand.LinkPosition;
import lockstep.shard.legacy.LegacyLinkCommand.Apply;
import lockstep.shard.legacy.LegacyLinkCommand.Bundle;
import lockstep.shard.legacy.LegacyLinkCommand.Commit;
import lockstep.shard.legacy.LegacyLinkCommand.Decision;
import lockstep.shard.legacy.LegacyLinkCommand.DropAttempts;
import lockstep.shard.legacy.LegacyLinkCommand.Replay;
import lockstep.shard.legacy.LegacyLinkCommand.ReplayCommit;
import lockstep.shard.legacy.LegacyLinkCommand.Step;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.state.ShardState;
import lockstep.wire.Codec;

/** The outboxes of a shard, and the counts of the commands that it has received. */
final class LegacyLinks {
  private static final class Link {
    final ArrayDeque<LegacyLinkCommand> outbox = new ArrayDeque<>();
    long firstSequence;
    long receivedCount;
  }

  private record LinkImage(int shard, long firstSequence, long receivedCount) {}

  private record Replays(int shard, List<Replay> commands) {}

  private final Map<Integer, Link> links = new TreeMap<>();

  /** The decisions that the last restart of a link repeated. Format 3 repeats them again. */
  private final Map<Integer, Replays> retainedReplays = new TreeMap<>();

  int ownEpoch;

  private Link getLink(int shard) {
    return links.computeIfAbsent(shard, unused -> new Link());
  }

  int findHighestEpoch() {
    return links.values().stream()
        .mapToInt(link -> Epochs.getEpoch(link.receivedCount))
        .reduce(ownEpoch, Math::max);
  }

  void sendCommand(int shard, LegacyLinkCommand command) {
    getLink(shard).outbox.add(command);
  }

  void countReceivedCommand(int shard) {
    getLink(shard).receivedCount++;
  }

  void trimOutbox(LinkPosition position) {
    Link link = getLink(position.shard());
    for (; link.firstSequence < position.commandCount(); link.firstSequence++) {
      link.outbox.remove();
    }
  }

  void restartLink(int shard, int epoch, int version) {
    Link link = getLink(shard);
    List<Replay> pending = new ArrayList<>();
    for (LegacyLinkCommand command : link.outbox) {
      if (command instanceof Replay replay) {
        pending.add(replay);
      } else if (command instanceof Decision decision && !decision.apply().effects().isEmpty()) {
        pending.add(new ReplayCommit(new Commit(decision.apply(), decision.position())));
      }
    }
    Map<Long, Replay> earlier = new LinkedHashMap<>();
    Replays retained = retainedReplays.getOrDefault(shard, new Replays(shard, List.of()));
    retained.commands.forEach(replay -> earlier.put(replay.decision().apply().attemptId(), replay));
    pending.forEach(replay -> earlier.remove(replay.decision().apply().attemptId()));
    link.firstSequence = Epochs.getBase(epoch);
    link.receivedCount = Epochs.getBase(epoch);
    link.outbox.clear();
    link.outbox.addAll(earlier.values());
    link.outbox.addAll(pending);
    link.outbox.add(new DropAttempts());
    if (!pending.isEmpty() && version > 2) {
      retainedReplays.put(shard, new Replays(shard, pending));
    }
  }

  void convertLinks(ShardState state) {
    state.links.setOwnEpoch(ownEpoch);
    links.forEach(
        (shard, link) ->
            state.links.importLink(
                shard,
                link.firstSequence,
                link.receivedCount,
                link.outbox.stream().map(LegacyLinks::convertCommand).toList()));
  }

  /**
   * Each command keeps its sequence number. An attempt of format 1 executes only after its
   * participants have received its steps, so a step that is still to arrive can abort it.
   */
  private static LinkCommand convertCommand(LegacyLinkCommand command) {
    if (command instanceof Decision decision) {
      return convertDecision(decision);
    } else if (command instanceof Replay replay) {
      return new LinkCommand.Replay(convertDecision(replay.decision()));
    }
    return command instanceof Step step
        ? LinkCommand.Apply.createAbort(step.attemptId())
        : new LinkCommand.DropAttempts();
  }

  private static LinkCommand.Commit convertDecision(Decision decision) {
    Apply apply = decision.apply();
    Bundle bundle = apply.bundle();
    return new LinkCommand.Commit(
        new LinkCommand.Apply(
            apply.attemptId(),
            apply.effects(),
            bundle == null ? null : new LinkCommand.Bundle(bundle.id(), bundle.content())),
        decision.position());
  }

  void captureLinks(SnapshotWriter snapshot) {
    snapshot.add(Codec.of(Integer.class), ownEpoch);
    List<LinkImage> images = new ArrayList<>();
    links.forEach(
        (shard, link) -> images.add(new LinkImage(shard, link.firstSequence, link.receivedCount)));
    snapshot.addAll(Codec.of(LinkImage.class), images);
    for (Link link : links.values()) {
      snapshot.addAll(Codec.of(LegacyLinkCommand.class), List.copyOf(link.outbox));
    }
  }

  void restoreLinks(SnapshotReader snapshot) throws IOException {
    ownEpoch = snapshot.read(Codec.of(Integer.class));
    for (LinkImage image : snapshot.readAll(Codec.of(LinkImage.class))) {
      Link link = getLink(image.shard);
      link.firstSequence = image.firstSequence;
      link.receivedCount = image.receivedCount;
      link.outbox.addAll(snapshot.readAll(Codec.of(LegacyLinkCommand.class)));
    }
  }

  void captureReplays(SnapshotWriter snapshot) {
    snapshot.addAll(Codec.of(Replays.class), List.copyOf(retainedReplays.values()));
  }

  void restoreReplays(SnapshotReader snapshot) throws IOException {
    for (Replays replays : snapshot.readAll(Codec.of(Replays.class))) {
      retainedReplays.put(replays.shard, replays);
    }
  }
}
