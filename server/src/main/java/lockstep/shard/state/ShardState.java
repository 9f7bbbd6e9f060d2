package lockstep.shard.state;

import java.io.IOException;
import java.io.InputStream;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.ChannelListener;
import lockstep.shard.channel.ChannelRequests;
import lockstep.shard.channel.ChannelSnapshots;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.link.LinkTable;
import lockstep.shard.link.RetainedReplays;
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.WatchTable;
import lockstep.shard.session.SessionTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.transaction.ClaimTable;
import lockstep.shard.transaction.Coordinator;
import lockstep.shard.transaction.EffectApplier;
import lockstep.shard.transaction.HeldPuts;
import lockstep.shard.transaction.LegacyAttempts;
import lockstep.shard.transaction.Participant;
import lockstep.wire.Codec;
import lockstep.wire.FormatVersion;

/** All replicated state of one shard. Only a {@link Command} changes it. */
public final class ShardState {
  private record Header(int formatVersion, int shard, int shardCount) {}

  private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);

  public final int shard;
  public final int shardCount;
  public final SessionTable sessions = new SessionTable();
  public final BundleStore bundles = new BundleStore();
  public final ChannelTable channels = new ChannelTable(sessions);
  public final WatchTable watches = new WatchTable(channels::getLogFormatVersion);
  public final ObjectTable objects = new ObjectTable(bundles, watches);
  public final HeldPuts heldPuts = new HeldPuts(channels);
  public final LinkTable links;
  public final ClaimTable claims;
  public final Coordinator coordinator;
  public final Participant participant;
  public final LegacyAttempts legacyAttempts;
  final ChannelRequests channelRequests = new ChannelRequests(channels);
  final DroppedClaims droppedClaims = new DroppedClaims(this);
  final RetainedReplays retainedReplays = new RetainedReplays();

  public ShardState(int shard, int shardCount) {
    this.shard = shard;
    this.shardCount = shardCount;
    links = new LinkTable(shardCount);
    claims = new ClaimTable(shard, sessions, channels, heldPuts);
    EffectApplier applier = new EffectApplier(objects, channels, heldPuts);
    coordinator = new Coordinator(shard, sessions, objects, claims, links, bundles, applier);
    participant = new Participant(sessions, claims, objects, bundles, applier);
    legacyAttempts =
        new LegacyAttempts(shard, sessions, objects, claims, links, coordinator, applier);
  }

  public boolean isLocal(ObjectName name) {
    return name.getShard(shardCount) == shard;
  }

  public void removeListeners() {
    sessions.setListener(SessionTable.Listener.NONE);
    watches.setListener(WatchTable.Listener.NONE);
    channels.setListener(ChannelListener.NONE);
    links.setListener(LinkTable.Listener.NONE);
    heldPuts.setListener(HeldPuts.Listener.NONE);
  }

  public SnapshotWriter captureSnapshot() {
    SnapshotWriter snapshot = new SnapshotWriter();
    snapshot.add(HEADER_CODEC, new Header(FormatVersion.CURRENT, shard, shardCount));
    sessions.capture(snapshot);
    bundles.capture(snapshot);
    objects.capture(snapshot);
    watches.capture(snapshot);
    ChannelSnapshots.capture(channels, snapshot);
    links.capture(snapshot);
    claims.capture(snapshot);
    legacyAttempts.capture(snapshot);
    coordinator.capture(snapshot);
    heldPuts.capture(snapshot);
    objects.expiries.capture(snapshot);
    channels.expiries.capture(snapshot);
    droppedClaims.capture(snapshot);
    retainedReplays.capture(snapshot);
    return snapshot;
  }

  /** Fills this empty state from what {@link #captureSnapshot} wrote. */
  public void restoreSnapshot(InputStream input) throws IOException {
    SnapshotReader snapshot = new SnapshotReader(input);
    Header header = snapshot.read(HEADER_CODEC);
    snapshot.setFormatVersion(header.formatVersion());
    Header expectedHeader = new Header(header.formatVersion(), shard, shardCount);
    if (!header.equals(expectedHeader)) {
      throw new IOException("expected a snapshot with " + expectedHeader + ", found " + header);
    }
    sessions.restore(snapshot);
    bundles.restore(snapshot);
    objects.restore(snapshot);
    watches.restore(snapshot);
    ChannelSnapshots.restore(channels, snapshot);
    links.restore(snapshot);
    claims.restore(snapshot);
    legacyAttempts.restore(snapshot);
    coordinator.restore(snapshot);
    heldPuts.restore(snapshot);
    objects.expiries.restore(snapshot);
    channels.expiries.restore(snapshot);
    if (snapshot.getFormatVersion() > 2) {
      droppedClaims.restore(snapshot);
      retainedReplays.restore(snapshot);
    }
  }
}
