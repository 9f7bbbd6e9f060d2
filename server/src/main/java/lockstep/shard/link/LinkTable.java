package lockstep.shard.link;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The links of a shard. */
public final class LinkTable {
  /** Observes new outbox commands. It must not change the state. */
  public interface Listener {
    Listener NONE = (link, command) -> {};

    void onCommandAdded(Link link, EncodedCommand command);
  }

  private record LinkImage(int shard, long firstOutboxSequence, long receivedCount) {}

  private static final Codec<Integer> EPOCH_CODEC = Codec.of(Integer.class);
  private static final Codec<LinkImage> LINK_CODEC = Codec.of(LinkImage.class);

  private final @Nullable Link[] links;

  private final WireWriter buffer = new WireWriter();
  private Listener listener = Listener.NONE;
  private int ownEpoch;

  public LinkTable(int shardCount) {
    links = new Link[shardCount];
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Returns the epoch of this shard's last forced recovery, or 0. */
  public int getOwnEpoch() {
    return ownEpoch;
  }

  public void setOwnEpoch(int epoch) {
    ownEpoch = epoch;
  }

  public int findHighestEpoch() {
    return findUsedLinks().stream().mapToInt(Link::getEpoch).reduce(ownEpoch, Math::max);
  }

  /** Forgets every link, and keeps the highest epoch, in which this state may have ids. */
  public void clearLinks() {
    ownEpoch = findHighestEpoch();
    Arrays.fill(links, null);
  }

  public Link getLink(int shard) {
    Link link = links[shard];
    if (link == null) {
      link = new Link(shard);
      links[shard] = link;
    }
    return link;
  }

  /** Unlike {@link #getLink}, it creates no link. */
  public long getReceivedCount(int shard) {
    Link link = links[shard];
    return link == null ? 0 : link.receivedCount;
  }

  /** Returns the links that have carried a command, in shard order. */
  public List<Link> findUsedLinks() {
    List<Link> usedLinks = new ArrayList<>();
    for (Link link : links) {
      if (link != null && (link.getSentCount() > 0 || link.receivedCount > 0)) {
        usedLinks.add(link);
      }
    }
    return usedLinks;
  }

  /** Sends {@code command}, which is no {@link LinkCommand.Recovery}. */
  public void sendCommand(int shard, LinkCommand command) {
    sendEncodedCommand(shard, EncodedCommand.encode(command));
  }

  /**
   * Sends a {@link LinkCommand.Commit} without a bundle, and does not decode its {@code effects}.
   */
  public void sendCommit(int shard, long attemptId, byte[] effects, long position) {
    sendEncodedCommand(shard, EncodedCommand.encodeCommit(attemptId, effects, position, buffer));
  }

  private void sendEncodedCommand(int shard, EncodedCommand command) {
    Link link = getLink(shard);
    link.addEncodedCommand(command);
    listener.onCommandAdded(link, command);
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.add(EPOCH_CODEC, ownEpoch);
    List<Link> usedLinks = findUsedLinks();
    snapshot.addAll(
        LINK_CODEC,
        usedLinks.stream()
            .map(
                link ->
                    new LinkImage(link.getShard(), link.firstOutboxSequence, link.receivedCount))
            .toList());
    usedLinks.forEach(link -> snapshot.addLazily(LinkCommand.CODEC, link.captureOutbox()));
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    ownEpoch = snapshot.read(EPOCH_CODEC);
    for (LinkImage image : snapshot.readAll(LINK_CODEC)) {
      importLink(
          image.shard(),
          image.firstOutboxSequence(),
          image.receivedCount(),
          snapshot.readAll(LinkCommand.CODEC));
    }
  }

  /** Sets the state of the unused link to {@code shard}. */
  public void importLink(
      int shard, long firstOutboxSequence, long receivedCount, List<LinkCommand> outbox) {
    Link link = getLink(shard);
    link.firstOutboxSequence = firstOutboxSequence;
    link.receivedCount = receivedCount;
    outbox.forEach(link::addCommand);
  }
}
