package lockstep.simulation;

import java.util.List;
import lockstep.simulation.PlantedBug.Load;

/** The protocol bugs that the simulator must catch. */
final class PlantedBugs {
  private PlantedBugs() {}

  static List<PlantedBug> listBugs() {
    return List.of(
        new PlantedBug(
            "the WAL is not synced", "storage.WalSegments", "segment.file().sync();", ""),
        new PlantedBug(
            "a follower acknowledges entries before they are synced",
            "raft.FollowerRole",
            "state.host.sendAfterSync(",
            "state.send("),
        new PlantedBug(
            "the leader counts its own unsynced entries",
            "raft.LeaderRole",
            "getQuorumValue(log.getSyncedIndex(),",
            "getQuorumValue(log.getLastIndex(),"),
        new PlantedBug(
            "the directory is not synced after a rename",
            "storage.AtomicFile",
            "disk.syncDirectory();",
            ""),
        new PlantedBug(
            "a snapshot is published unsynced", "storage.ChunkOutputStream", "file.sync();", ""),
        new PlantedBug(
            "a vote ignores the candidate's log",
            "raft.RaftState",
            "return request.lastTerm() > log.getLastTerm()",
            "return true || request.lastTerm() > log.getLastTerm()"),
        new PlantedBug(
            "a revocation leaves the watches running",
            "shard.leader.policy.Revocations",
            "gateway.getSessions().forEach(watches::endDeniedWatches);",
            ""),
        new PlantedBug(
            "a channel operation needs no permission",
            "shard.leader.access.AccessGuard",
            "return (grantedMask & mask) != 0 ? null : createDenial(principal, name, mask);",
            "return null;"),
        new PlantedBug(
            "a full quota admits a put",
            "shard.leader.access.QuotaGuard",
            "addGrowth(name, valueBytes - countValueBytes(droppedValues));",
            ""),
        new PlantedBug(
            "a transaction does not check the names that it reads",
            "shard.leader.transaction.coordinator.TransactionAccess",
            "if ((grantedMask & mask) != 0) {",
            "if (true) {"),
        new PlantedBug(
            "a move does not wait for the claims on its key",
            "shard.leader.ordering.Barriers",
            "if (scheduler.isAvailable(key, null)) {",
            "if (true) {"),
        new PlantedBug(
            "a key that has moved is granted",
            "shard.leader.transaction.participant.ParticipantLeader",
            "} else if (tryRefuseUnownedKey(attempt)) {",
            "} else if (false) {"),
        new PlantedBug(
            "a coordinator compares the counts of two owners of a key",
            "shard.leader.transaction.coordinator.RemoteObjects",
            "super(name, owner);",
            "super(name);"),
        new PlantedBug(
            "a restarted link repeats an adoption",
            "shard.state.StateRecovery",
            ".filter(LinkCommand.Update.class::isInstance)",
            ".filter(sent -> sent instanceof LinkCommand.Update || sent instanceof LinkCommand.Adopt)"),
        new PlantedBug(
            "a restarted link drops the keys on their way home",
            "shard.move.AdoptedKeys",
            "returns.repeatReturns(home);",
            ""),
        new PlantedBug(
            "a home accepts the return of an earlier move",
            "shard.move.MovedKeys",
            "return moveId == move.moveId() && pool == move.pool();",
            "return pool == move.pool();"),
        new PlantedBug(
            "a move carries no position",
            "shard.move.AdoptedKeys",
            "claims.recordPosition(adopt.position());",
            ""),
        new PlantedBug(
            "mirrored writes start from a stale copy",
            "shard.move.AdoptedKeys",
            "key.isMirrored = refresh.isWatched();",
            "key.isMirrored = refresh.isWatched(); key.lag = key.isMirrored ? Lag.NONE : key.lag;"),
        new PlantedBug(
            "a watched key moves without mirrors",
            "shard.move.AdoptedKeys",
            "key.isMirrored = adopt.isWatched();",
            ""),
        new PlantedBug(
            "a read uses a refresh from before its arrival",
            "shard.leader.move.CopyRefresher",
            "runWaiters(refreshes, refreshes.answeredNumber);",
            "runWaiters(refreshes, Long.MAX_VALUE);"),
        new PlantedBug(
            "a scan lists the stale copies of moved keys",
            "shard.leader.object.ReadResponder",
            "if (!staleNames.isEmpty()) {",
            "if (false) {"),
        new PlantedBug(
            "a key returns without its TTL",
            "shard.move.MovedKeys",
            "objects.applyWrite(new ObjectWrite.SetTtl(key, returned.ttl()));",
            ""),
        new PlantedBug(
            "a forced home serves before the pools report",
            "shard.move.MovedKeys",
            "isSuspended = isAwaitingAnyPool();",
            ""),
        new PlantedBug(
            "a delta omits the end of its base",
            "shard.object.ValueDelta",
            "int suffixCount = length - offset;",
            "int suffixCount = 0;"),
        new PlantedBug(
            "a read skips ReadIndex",
            "replica.leader.OutputQueue",
            "&& barrier.readRound() <= confirmedReadRound",
            ""),
        new PlantedBug(
            "a reply leaves before its entry commits",
            "replica.leader.OutputQueue",
            "&& barrier.index() <= commitIndex",
            ""),
        new PlantedBug(
            "a deposed leader keeps the state of truncated entries",
            "replica.Replica",
            "if (state.getAppliedIndex() >= firstRemovedIndex) {",
            "if (false) {"),
        new PlantedBug(
            "a snapshot of uncommitted state is published",
            "replica.checkpoint.Checkpointer",
            "|| committed.prefix().index() > raft.getCommitIndex()",
            ""),
        new PlantedBug(
            "a rolled-back disk ignores the positions that it is known to have reached",
            "storage.NodeStorage",
            "return metadata.isBehind(",
            "return false && metadata.isBehind("),
        new PlantedBug(
            "a restarted replica trusts a majority without a proof",
            "replica.recovery.RecoveryGate",
            "hasMajority && isProven(membership);",
            "hasMajority;"),
        new PlantedBug(
            "a restarted replica ignores the logs that its peers report",
            "replica.recovery.RecoveryGate",
            "requiredLog = latestLog;",
            "requiredLog = createSummary().log();"),
        new PlantedBug(
            "the host marker keeps the position of its start",
            "node.core.NodeCore",
            "environment.markers().setPosition(position);",
            ""),
        new PlantedBug(
            "a restart proof lists a replica that is still waiting",
            "control.VerificationRecorder",
            "isFirstBoot || host.hasVerifiedReplica()",
            "true"),
        new PlantedBug(
            "another host id does not void a restart proof",
            "peer.RestartProver",
            "handleMismatch(peerId, storedId);",
            ""),
        new PlantedBug(
            "a gateway's failure counts as its clients' disconnection",
            "gateway.ForwardedClients",
            "client.close(/* hasDisconnected= */ false)",
            "client.close(true)"),
        new PlantedBug(
            "a gateway announces no route when a peer's connection is replaced",
            "gateway.Gateway",
            "shard < routes.length; shard++) { refreshRoute(shard);",
            "isConnected && shard < routes.length; shard++) { refreshRoute(shard);"),
        new PlantedBug(
            "a gateway does not report that its clients are active",
            "gateway.Gateway",
            "reportActivity(activeClients);",
            ""),
        new PlantedBug(
            "no server relays across a cut link",
            "peer.FailureDetector",
            "if (relay != null) {",
            "if (false) {"),
        new PlantedBug(
            "a retry gets a new sequence number, and so is not deduplicated",
            "client.session.ClientSession",
            "window.listUnanswered().forEach(this::send);",
            """
            for (Request request : window.listUnanswered()) {
              send(request);
              if (request.getOperation() instanceof Operation.Transact && !request.isAbandoned()) {
                window.add(
                    new Request(commands, request.getOperation(), ClientScheduler.NEVER, IGNORING_HANDLER));
              }
            }"""),
        new PlantedBug(
            "a cancelled take does not wait for the shard",
            "client.core.TakeQueue",
            "take.state = Take.State.CANCELLED; cancelledCount++;",
            "requestedTakes.remove(take); take.complete(TakeHandler::handleEmpty); startReset();"),
        new PlantedBug(
            "a cancelled take passes its value to a later take",
            "client.core.TakeQueue",
            "endRequestedTake(requestedTakes.remove(), handlerCall);",
            "Take take = requestedTakes.stream().filter(other -> other.state =="
                + " Take.State.WAITING).findFirst().orElse(requestedTakes.element());"
                + " requestedTakes.remove(take); endRequestedTake(take, handlerCall);"),
        new PlantedBug(
            "the default of alts! wins over an unanswered shard",
            "client.core.RemoteClause",
            "selection.mode != Selection.Mode.DEFAULT && isTransient(failure)",
            "isTransient(failure)"),
        new PlantedBug(
            "another clause can win while a poll is unanswered",
            "client.core.Selection",
            "if (lockOwner != null && !lockOwner.equals(owner)) {",
            "if (false) {"),
        new PlantedBug(
            "a notice that no clause uses is not passed on",
            "client.core.ParkedTakes",
            "new Operation.ReduceNotices(channel, 1),",
            "new Operation.ReduceNotices(channel, 0),"),
        new PlantedBug(
            "an abandon answers \"not applied\" for a request that took effect",
            "shard.leader.RequestAdmission",
            "} else { resendResult(state, sequence); } return true;",
            "} else { gateway.sendResult(state, sequence, NOT_APPLIED); } return true;"),
        new PlantedBug(
            "a read ignores a key that is granted to a coordinator",
            "shard.leader.object.ReadResponder",
            "if (grantedKeys.isGranted(read.name())) {",
            "if (false) {"),
        new PlantedBug(
            "a scan ignores keys that are granted to a coordinator",
            "shard.leader.object.ReadResponder",
            "if (heldName != null) {",
            "if (false) {"),
        new PlantedBug(
            "a scan omits records that are not at their first probe",
            "shard.object.RecordTable",
            "if ((hashes[slot] & mask) == bucket) {",
            "if ((hashes[slot] & mask) == bucket && slot == bucket) {"),
        new PlantedBug(
            "an object expires while it is granted to a coordinator",
            "shard.leader.object.ExpiryTimer",
            "barriers.runExclusively(name, () -> deleteIfExpired(name));",
            "deleteIfExpired(name);"),
        new PlantedBug(
            "a TTL ends early",
            "shard.expiry.ExpiryTable",
            "clockMillis + 1 + entry.millis()",
            "clockMillis + entry.millis() / 2"),
        new PlantedBug(
            "a snapshot omits TTLs",
            "shard.expiry.ExpiryTable",
            ".forEach(this::addStartedEntry)",
            ""),
        new PlantedBug(
            "a read waits for only one of the attempts that share a key",
            "shard.leader.ordering.GrantedKeys",
            "scheduler.isHeldSince(key, waiter.holdCount)",
            "false"),
        new PlantedBug(
            "an attempt ignores the writes of others that share its keys",
            "shard.leader.transaction.coordinator.RemoteObjects",
            "if (receivedCount >= commandCount) {",
            "if (true) {"),
        new PlantedBug(
            "attempts of two terms share a key",
            "shard.ordering.KeyQueue",
            "|| !AttemptIds.haveSameTerm(holder.getId(), ticket.getId())",
            ""),
        new PlantedBug(
            "a participant accepts a rank below that of a holder",
            "shard.leader.transaction.participant.ParticipantLeader",
            "Math.max(lowestRank, proposal.rank())",
            "proposal.rank()"),
        new PlantedBug(
            "a coordinator accepts the grant of an earlier step",
            "shard.leader.transaction.coordinator.CoordinatorLeader",
            "|| part.step != granted.step()",
            ""),
        new PlantedBug(
            "a forwarded request can be abandoned while another shard decides it",
            "shard.transaction.Claim",
            "isAbandonable() { return false;",
            "isAbandonable() { return true;"),
        new PlantedBug(
            "a participant logs another position than the coordinator",
            "shard.transaction.Coordinator",
            "part.effects(), position)",
            "part.effects(), position + 1)"),
        new PlantedBug(
            "a position ignores the lower bounds of the participants",
            "shard.leader.transaction.coordinator.CoordinatorLeader",
            "attempt.findLowestPosition()",
            "attempt.getRank()"),
        new PlantedBug(
            "held puts are appended from the highest position to the lowest",
            "shard.transaction.HeldPuts",
            "pollFirstEntry()",
            "pollLastEntry()"),
        new PlantedBug(
            "a conflict aborts the attempt",
            "shard.leader.transaction.coordinator.CoordinatorLeader",
            "sequencer.handleVote(attempt, vote.rank());",
            "abortAttempt(attempt, null);",
            Load.CONTENTION),
        new PlantedBug(
            "shard 0 coordinates the transactions of all busy keys",
            "shard.leader.ordering.CoordinatorSelector",
            "return leadingKey.isPutKey() ? leadingKey.shard() : term.findOwner(leadingKey.name());",
            "return 0;",
            Load.CONTENTION),
        new PlantedBug(
            "a transaction acknowledges a revoked delivery",
            "shard.leader.transaction.coordinator.TransactionView",
            "!channelTable.isDeliveryValid(delivery)",
            "false"),
        new PlantedBug(
            "a result is revealed before the transaction's puts are applied",
            "shard.transaction.Coordinator",
            "if (isWithheld) {",
            "if (isWithheld && request.origin() != shard) {"),
        new PlantedBug(
            "deliveries are not sent again after a failover",
            "shard.channel.ChannelTable",
            "if (held.number > firstNumber) {",
            "if (false) {"),
        new PlantedBug(
            "a value does not wait for the earlier one of its ordering key",
            "protocol.Envelope",
            "return CODEC.read(new WireReader(bytes, 1, bytes.length - 1));",
            "return new Envelope(CODEC.read(new WireReader(bytes, 1, bytes.length - 1)).delayMillis, bytes, null);"),
        new PlantedBug(
            "the delay of a put starts at the previous reading of the clock",
            "shard.channel.ChannelTable",
            "delays.setClockMillis(clockMillis);",
            "delays.startDelays(); delays.setClockMillis(clockMillis);"),
        new PlantedBug(
            "a delivery that has ended still counts as held",
            "shard.channel.ChannelRequests",
            "if (channel.queue.isPromise()) {",
            "if (channel.queue.isPromise() || settlement instanceof Operation.CheckDelivery) {"),
        new PlantedBug(
            "a channel delivers its second value first",
            "shard.channel.ValueQueue",
            ": values.removeFirst();",
            """
            : switch (0) {
              default -> {
                values.addLast(values.removeFirst());
                yield values.removeFirst();
              }
            };"""),
        new PlantedBug(
            "a new leader grants takers no timeout",
            "shard.leader.session.SessionExpiry",
            "long silenceNanos = measureSilence(session); if (silenceNanos <=",
            "long silenceNanos = session.client == null ? Long.MAX_VALUE : measureSilence(session); if (silenceNanos <="),
        new PlantedBug(
            "a snapshot omits whether a due value has been offered",
            "shard.channel.ChannelSnapshots",
            "table.delays.scheduleQueue(channel.queue, image.hasDueValue());",
            ""),
        new PlantedBug(
            "a snapshot omits the room that is kept for turns",
            "shard.channel.ChannelSnapshots",
            "channel.turnCount = image.turnCount();",
            ""),
        new PlantedBug(
            "a snapshot omits the window of a delivery",
            "shard.channel.ChannelSnapshots",
            "held.windowId = image.windowId();",
            ""),
        new PlantedBug(
            "a window outlives its taker",
            "shard.channel.Subscription",
            "List.copyOf(windows.values()).forEach(window -> window.setWindowSize(0));",
            ""),
        new PlantedBug(
            "a deletion does not end the parked puts",
            "shard.channel.ChannelRequests",
            "ChannelMatcher.completeAll(channel.parkedWrites, createNotFound(channel.name));",
            ""),
        new PlantedBug(
            "a snapshot omits the reservations of a claim",
            "shard.transaction.ClaimTable",
            "claim.reservations = List.copyOf(image.reservations());",
            ""),
        new PlantedBug(
            "a backup does not pause the leaders",
            "replica.leader.Leadership",
            "|| backupPause != null",
            ""),
        new PlantedBug(
            "a cut does not pause the leaders",
            "replica.leader.Leadership",
            "|| cutTimer.isScheduled()",
            ""),
        new PlantedBug(
            "a cut lacks the decisions in flight",
            "shard.cut.CutContent",
            "objects.setObject(write.name(), objectTable.findObject(write.name()));",
            ""),
        new PlantedBug(
            "a cut keeps the home's copy of a moved key",
            "shard.cut.CutContent",
            "objects.setObject(key, null);",
            ""),
        new PlantedBug(
            "closing a snapshot drops the cuts of all others",
            "shard.cut.CutTable",
            "if (holders.isEmpty()) {",
            "if (true) {"),
        new PlantedBug(
            "a write overwrites a record of a cut",
            "shard.object.RecordTable",
            "|| (sharing != null && sharing.isShared(slot))",
            ""),
        new PlantedBug(
            "a backup does not wait for the commit",
            "replica.leader.Leadership",
            "outputs.addCompletion(confirmation);",
            "confirmation.run();"),
        new PlantedBug(
            "a server keeps the old address of a node that was replaced",
            "peer.PeerDirectory",
            "known != null && known.getAddress().equals(node.address())",
            "known != null"),
        new PlantedBug(
            "a node is removed before it has drained",
            "admin.client.NodeAdmin",
            "return count == 0",
            "return count >= 0"),
        new PlantedBug(
            "force continues from the oldest copy",
            "recovery.ForcedRecovery",
            ".max(BY_RECENCY.thenComparingInt(",
            ".min(BY_RECENCY.thenComparingInt("),
        new PlantedBug(
            "force drops the entries that its copy did not know to be committed",
            "replica.Replica",
            "state.applyThrough(log.getLastIndex(), Long.MAX_VALUE); StateMachine machine",
            "state.applyThrough(raft.getCommitIndex(), Long.MAX_VALUE); StateMachine machine"),
        new PlantedBug(
            "the restart of a link drops the decisions in its outbox",
            "shard.link.Link",
            "replays.forEach(this::addCommand);",
            ""),
        new PlantedBug(
            "a restore leaves the transactions and sessions of the backup open",
            "recovery.RestoredShards",
            "backup.resolver().resolveState(state);",
            ""),
        new PlantedBug(
            "a listing passes the acknowledgement of a transaction that has returned",
            "shard.leader.channel.ChannelOperations",
            "isPoll || operation.isChannelRead()",
            "isPoll || operation instanceof Operation.GetStatistics"),
        new PlantedBug(
            "the name of a client is not logged",
            "shard.leader.session.SessionGateway",
            "term.appendCommand(new Command.SetClientName(session.getId(), attach.clientName()));",
            "session.session.setClientName(attach.clientName());"),
        new PlantedBug(
            "a buffer cannot shrink",
            "shard.channel.ChannelRequests",
            "queue.buffer.kind(), size);",
            "queue.buffer.kind(), Math.max(size, queue.buffer.size()));"),
        new PlantedBug(
            "a change of the shard count loses the values that workers held",
            "shard.channel.ChannelImporter",
            "for (BufferedValue value : queue.returnedValues) {",
            "for (BufferedValue value : new BufferedValue[0]) {"),
        new PlantedBug(
            "a change of the shard count keeps the ids of segments in their blocks",
            "recovery.RestoredShards",
            "block.withSegmentId(location.segmentId()).bytes()",
            "bytes"),
        new PlantedBug(
            "each check near the budget evicts a segment of every partition",
            "shard.leader.topic.TopicTrimmer",
            "limits.forEach(limit -> evictExcess(usage, limit.maxBytes(), limit.shards()::contains));",
            "if (term.context.getTopicContext().findPressure(term.shard) != null) {"
                + " usage.evictables().forEach(oldest ->"
                + " offsetsByPartition.putIfAbsent(oldest.partition(), oldest.endOffset())); }"),
        new PlantedBug(
            "an eviction ignores the older values of other shards",
            "shard.leader.topic.TopicTrimmer",
            "if (olderBytes >= excessBytes) {",
            "if (excessBytes <= 0) {"),
        new PlantedBug(
            "retention ends by the leader's own wall clock",
            "peer.ClusterClock",
            "reachedMillis[(reachedMillis.length - 1) / 2];",
            "wallMillis;"),
        new PlantedBug(
            "retention ignores the values in a window",
            "shard.topic.Feed",
            "return window == null || window.countAllValues() == 0",
            "return true"),
        new PlantedBug(
            "a poll does not wait for values that are in a file",
            "shard.leader.topic.Feeder",
            "&& (feed.isSeeking() || budget.admitsPoll(feed))",
            "&& feed.findNextRange() == null && budget.admitsPoll(feed)"),
        new PlantedBug(
            "a read from before a seek is fed",
            "shard.leader.topic.Feeder",
            "window.equals(feed.getWindow());",
            "feed.getWindow() != null;"),
        new PlantedBug(
            "a size limit leaves a silent gap",
            "shard.topic.Feed",
            "droppedCount = window.countAllValues();",
            "seek(0); if (window != null) { return; }"),
        new PlantedBug(
            "the size of a gap is too small",
            "shard.topic.Feed",
            "droppedCount + log.getStartOffset() - nextOffset;",
            "Math.max(1, droppedCount + log.getStartOffset() - nextOffset - 1);"),
        new PlantedBug(
            "blocks of uncommitted entries are written",
            "replica.topic.ReplicaSegments",
            "uncommittedSteps.element().index() <= commitIndex",
            "true"),
        new PlantedBug(
            "a snapshot is published without its segments",
            "replica.transfer.SnapshotFetch",
            "requireNonNull(header).manifest()",
            "lockstep.storage.SegmentManifest.EMPTY"),
        new PlantedBug(
            "a put on a topic overtakes a transaction that has returned",
            "shard.leader.channel.TopicBarrier",
            "return grantedKeys.isGranted(key) ? List.of(key) : List.of();",
            "return List.of();"),
        new PlantedBug(
            "a client deletes a partition of a newer topic",
            "shard.leader.topic.TopicCoordinator",
            "return isDeletion ? null : createPartitionChange(name, settings);",
            "return isDeletion ? new PartChange.DeletePartition() : createPartitionChange(name, settings);"),
        new PlantedBug(
            "a client creates a partition of a deleted topic",
            "shard.leader.topic.TopicCoordinator",
            "return isDeletion ? new PartChange.DeletePartition() : null;",
            "return query.request() instanceof TopicRequest.CreatePartition late"
                + " ? new PartChange.CreatePartition(0, late.settings())"
                + " : new PartChange.DeletePartition();"),
        new PlantedBug(
            "a client subscribes on only some partitions",
            "shard.leader.topic.TopicCoordinator",
            "if (table.findFeed(name) == null) {",
            "if (table.findFeed(name) == null && isDeletion) {"),
        new PlantedBug(
            "the deletion of a partition does not wait for the claims on its keys",
            "shard.leader.channel.ChannelChanges",
            "return TopicName.findKind(name) == TopicName.Kind.PARTITION;",
            "return false;"),
        new PlantedBug(
            "a replay writes no blocks",
            "replica.state.StateLoad",
            "segments.writeReplayedBlocks(loaded.takeSealedBlocks());",
            "loaded.takeSealedBlocks();"),
        new PlantedBug(
            "an interrupted restore cannot be repeated",
            "recovery.ClusterRestore",
            "if (admin.hasCluster()) {",
            "if (false) {"),
        new PlantedBug(
            "transactions wait in their queues for a dead shard",
            "replica.leader.Leadership",
            "|| context.getServices().reachability().isReachable(otherShard)",
            "|| true"),
        new PlantedBug(
            "the waiters that one input resumes share an entry",
            "shard.leader.term.Term",
            "context.closeEntry();",
            "",
            Load.SMALL_LIMITS),
        new PlantedBug(
            "a grant carries all values for which its coordinator has reserved memory",
            "shard.leader.transaction.participant.ClaimReader",
            "Math.min(maxValueBytes, term.limits.maxRemoteBytes())",
            "maxValueBytes",
            Load.SMALL_LIMITS),
        new PlantedBug(
            "a leader drops its tick while inputs wait",
            "replica.leader.Leadership",
            "waitingInputs.addTick(shardLeader::handleTick);",
            "",
            Load.SMALL_LIMITS),
        new PlantedBug(
            "a granted attempt runs although its outbox is full",
            "shard.leader.transaction.coordinator.CoordinatorLeader",
            "sequencer.hasFullOutbox(attempt)",
            "false",
            Load.SMALL_LIMITS),
        new PlantedBug(
            "every subscription may fill a window, whatever the heap",
            "shard.leader.topic.Feeder",
            "!pool.tryStartRefill(queue.subscription, need)",
            "false",
            Load.SMALL_LIMITS),
        new PlantedBug(
            "a replica with a restart proof waits for the longest reported log",
            "replica.recovery.RecoveryGate",
            "|| (isOpen() && hasProvenMajority && hasTimeoutPassed)",
            "",
            Load.SMALL_LIMITS));
  }
}
