package lockstep.shard.state;

import java.io.IOException;
import lockstep.shard.access.AccessTable;
import lockstep.shard.channel.ChannelListener;
import lockstep.shard.channel.ChannelRequests;
import lockstep.shard.channel.ChannelSnapshots;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.FeedChannels;
import lockstep.shard.cut.CutTable;
import lockstep.shard.link.LinkTable;
import lockstep.shard.move.AdoptedKeys;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.WatchTable;
import lockstep.shard.session.SessionTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.topic.TopicTable;
import lockstep.shard.transaction.ClaimTable;
import lockstep.shard.transaction.Coordinator;
import lockstep.shard.transaction.EffectApplier;
import lockstep.shard.transaction.HeldPuts;
import lockstep.shard.transaction.Participant;
import lockstep.wire.FormatVersion;

/** All replicated state of one shard. Only a {@link Command} changes it. */
public final class ShardState {

  public final int shard;
  public final int shardCount;

  /** The version whose rules and snapshot layout apply. See {@link Command.SetFormatVersion}. */
  public int version = FormatVersion.SUPPORTED.oldest();

  public final SessionTable sessions = new SessionTable();
  public final BundleStore bundles = new BundleStore();
  public final ChannelTable channels = new ChannelTable(sessions, () -> version);
  public final WatchTable watches = new WatchTable();
  public final ObjectTable objects = new ObjectTable(bundles, watches);
  public final AccessTable access = new AccessTable(objects);
  public final HeldPuts heldPuts = new HeldPuts(channels);
  public final LinkTable links;
  public final ClaimTable claims;
  public final Coordinator coordinator;
  public final Participant participant;
  public final MovedKeys movedKeys;
  public final AdoptedKeys adoptedKeys;
  public final CutTable cuts;
  final ChannelRequests channelRequests = new ChannelRequests(channels);
  public final TopicTable topics =
      new TopicTable(new FeedChannels(channels, channelRequests), sessions, () -> version);

  public ShardState(int shard, int shardCount) {
    this.shard = shard;
    this.shardCount = shardCount;
    channels.setPutTargets(topics);
    links = new LinkTable(shardCount);
    claims = new ClaimTable(shard, sessions, channels, heldPuts);
    movedKeys = new MovedKeys(shard, shardCount, objects, bundles, watches, claims, links);
    adoptedKeys = new AdoptedKeys(shard, objects, bundles, claims, links);
    cuts = new CutTable(objects, movedKeys, links);
    objects.setWriteObserver(adoptedKeys);
    EffectApplier applier = new EffectApplier(objects, channels, heldPuts);
    coordinator = new Coordinator(shard, sessions, objects, claims, links, bundles, applier);
    participant = new Participant(sessions, claims, objects, bundles, applier);
  }

  public void removeListeners() {
    sessions.setListener(SessionTable.Listener.NONE);
    watches.setListener(WatchTable.Listener.NONE);
    channels.setListener(ChannelListener.NONE);
    links.setListener(LinkTable.Listener.NONE);
    heldPuts.setListener(HeldPuts.Listener.NONE);
    cuts.setListener(CutTable.Listener.NONE);
  }

  public SnapshotWriter captureSnapshot() {
    SnapshotWriter snapshot = new SnapshotWriter();
    snapshot.addHeader(version, shard, shardCount);
    sessions.capture(snapshot);
    bundles.capture(snapshot);
    objects.capture(snapshot);
    watches.capture(snapshot);
    ChannelSnapshots.capture(channels, snapshot);
    links.capture(snapshot);
    claims.capture(snapshot);

    coordinator.capture(snapshot);
    heldPuts.capture(snapshot);
    objects.expiries.capture(snapshot);
    channels.expiries.capture(snapshot);
    movedKeys.capture(snapshot);
    adoptedKeys.capture(snapshot);
    cuts.capture(snapshot);
    topics.capture(snapshot);
    access.capture(snapshot);
    if (version >= FormatVersion.VERSION_5) {
      topics.catalog.capture(snapshot);
      ChannelSnapshots.captureClauses(channels, snapshot);
      topics.capturePutTimes(snapshot);
    }

    return snapshot;
  }

  /** Fills this empty state from what {@link #captureSnapshot} wrote after the header. */
  public void restoreTables(SnapshotReader snapshot) throws IOException {
    sessions.restore(snapshot);
    bundles.restore(snapshot);
    objects.restore(snapshot);
    watches.restore(snapshot);
    ChannelSnapshots.restore(channels, snapshot);
    links.restore(snapshot);
    claims.restore(snapshot);

    coordinator.restore(snapshot);
    heldPuts.restore(snapshot);
    objects.expiries.restore(snapshot);
    channels.expiries.restore(snapshot);
    movedKeys.restore(snapshot);
    adoptedKeys.restore(snapshot);
    cuts.restore(snapshot);
    topics.restore(snapshot);
    access.restore(snapshot);
    if (version >= FormatVersion.VERSION_5) {
      topics.catalog.restore(snapshot);
      ChannelSnapshots.restoreClauses(channels, snapshot);
      topics.restorePutTimes(snapshot);
    }
  }
}
