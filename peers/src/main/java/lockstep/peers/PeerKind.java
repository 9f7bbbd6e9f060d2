package lockstep.peers;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import lockstep.peers.hazelcast.HazelcastPeer;
import lockstep.peers.nats.NatsPeer;
import lockstep.peers.postgres.PostgresDispatch;
import lockstep.peers.postgres.PostgresTransfers;
import lockstep.peers.raft.FrontendClient;
import lockstep.peers.raft.JraftNode;
import lockstep.peers.raft.RatisNode;
import lockstep.peers.run.ComparedSystem;
import lockstep.peers.run.Row;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;

/** The systems that Lockstep is compared with, each in one configuration. */
enum PeerKind {
  RATIS,
  SOFAJRAFT,
  HAZELCAST_UNSYNCED,
  NATS_UNSYNCED,
  NATS_SYNCED,
  POSTGRES_BATCHED,
  POSTGRES_UNBATCHED;

  /** Returns the peers that can run {@code row}. The first is the one that its target names. */
  static List<PeerKind> listForRow(Row row) {
    return switch (row) {
      case HOT_COUNTER, LATENCY -> List.of(RATIS, SOFAJRAFT, HAZELCAST_UNSYNCED);
      case ZIPF -> List.of(SOFAJRAFT, RATIS, HAZELCAST_UNSYNCED);
      case CHANNEL, TOPIC -> List.of(NATS_UNSYNCED, NATS_SYNCED);
      case FAILOVER, FREEZE -> List.of(RATIS, SOFAJRAFT);
      case DISPATCH, HUB -> List.of(POSTGRES_BATCHED, POSTGRES_UNBATCHED);
    };
  }

  boolean isNats() {
    return this == NATS_UNSYNCED || this == NATS_SYNCED;
  }

  boolean isPostgres() {
    return this == POSTGRES_BATCHED || this == POSTGRES_UNBATCHED;
  }

  ComparedSystem createPeer(Servers servers, RunSettings settings) throws IOException {
    return switch (this) {
      case RATIS -> new FrontendClient(RatisNode.class, servers, settings);
      case SOFAJRAFT -> new FrontendClient(JraftNode.class, servers, settings);
      case HAZELCAST_UNSYNCED -> new HazelcastPeer(servers, settings);
      case NATS_UNSYNCED, NATS_SYNCED -> new NatsPeer(servers, settings, this == NATS_SYNCED);
      case POSTGRES_BATCHED, POSTGRES_UNBATCHED ->
          settings.row() == Row.DISPATCH
              ? new PostgresDispatch(servers, settings, this == POSTGRES_BATCHED)
              : new PostgresTransfers(servers, settings, this == POSTGRES_BATCHED);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
