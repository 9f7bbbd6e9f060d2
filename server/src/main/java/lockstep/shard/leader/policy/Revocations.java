package lockstep.shard.leader.policy;

import java.util.List;
import lockstep.protocol.Result;
import lockstep.shard.access.Permission;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.ChannelUses;
import lockstep.shard.channel.Taker;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.watch.WatchStreams;
import lockstep.shard.session.SessionTable;
import lockstep.shard.state.Command;

/** Ends the parked requests, takes, deliveries and watches that a new policy does not permit. */
public final class Revocations {
  private final Term term;
  private final SessionTable sessionTable;
  private final ChannelTable channelTable;
  private final SessionGateway gateway;
  private final WatchStreams watches;

  public Revocations(
      Term term,
      SessionTable sessionTable,
      ChannelTable channelTable,
      SessionGateway gateway,
      WatchStreams watches) {
    this.term = term;
    this.sessionTable = sessionTable;
    this.channelTable = channelTable;
    this.gateway = gateway;
    this.watches = watches;
  }

  /** Its commands share the log entry of the policy, so no later leader finds such a use. */
  void endDeniedUses() {
    if (term.access.hasProtectedNames()) {
      rejectParkedRequests();
      expireTakers();
      gateway.getSessions().forEach(watches::endDeniedWatches);
    }
  }

  /** The newest go first, because the end of a request can admit those behind it. */
  private void rejectParkedRequests() {
    List<ChannelUses.Parked> requests = ChannelUses.listParkedRequests(channelTable);
    for (int index = requests.size() - 1; index >= 0; index--) {
      ChannelUses.Parked request = requests.get(index);
      Result.Failed denial =
          request.session().findPendingRequest(request.sequence()) == null
              ? null
              : term.access.findDenial(
                  request.session().getPrincipal(),
                  request.operation().channel(),
                  request.operation());
      if (denial != null) {
        term.closeFullEntry();
        term.rejectRequest(request.session().getId(), request.sequence(), denial);
      }
    }
  }

  /** The client then asks for its takes again, and learns which are denied. */
  private void expireTakers() {
    for (Taker taker : List.copyOf(channelTable.getTakers())) {
      String principal = sessionTable.getSession(taker.getSessionId()).getPrincipal();
      if (ChannelUses.listOutstanding(taker).stream().anyMatch(use -> isDenied(principal, use))) {
        term.appendCommand(new Command.ExpireTaker(taker.getSessionId()));
      }
    }
  }

  private boolean isDenied(String principal, ChannelUses.Outstanding use) {
    return (use.isTaking() && isDenied(principal, use, Permission.TAKE))
        || (use.hasReservation() && isDenied(principal, use, Permission.PUT))
        || (use.isClosing() && isDenied(principal, use, Permission.MANAGE));
  }

  private boolean isDenied(String principal, ChannelUses.Outstanding use, Permission permission) {
    return !term.access.isPermitted(principal, use.channel(), permission.mask);
  }
}
