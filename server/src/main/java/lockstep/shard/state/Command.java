package lockstep.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.cut.CutCommand;
import lockstep.shard.link.EncodedCommand;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.link.Proposal;
import lockstep.shard.link.RequestId;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.transaction.Execution;
import lockstep.shard.transaction.Outcome;
import lockstep.wire.Codec;
import lockstep.wire.FormatVersion;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One deterministic change to a {@link ShardState}. A log entry is a series of encoded commands.
 *
 * <p>A command with a {@code sequence} either admits that request of the session, or continues it
 * if it is pending. Tag 150 is reserved for the entry that starts a term.
 */
public sealed interface Command {
  Codec<Command> CODEC = Codec.of(Command.class);

  void applyTo(ShardState state);

  /** Opens a session with the next id. */
  @Tag(0)
  record OpenSession(SessionNonce nonce) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.sessions.openSession(nonce);
    }
  }

  /** Ends a session with its pending requests, deliveries and watches. Outboxes are unaffected. */
  @Tag(1)
  record CloseSession(long sessionId) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.sessions.closeSession(state.sessions.getSession(sessionId));
      state.channels.removeSession(sessionId);
      state.watches.removeSession(sessionId);
    }
  }

  /** Tells later leaders for how long a session has been silent. */
  @Tag(15)
  record SetSilence(long sessionId, long millis) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.sessions.getSession(sessionId).setSilenceMillis(millis);
    }
  }

  /** Follows the opening of a session whose client has a name. */
  @Tag(245)
  record SetClientName(long sessionId, String name) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.sessions.getSession(sessionId).setClientName(name);
    }
  }

  /** Frees the results below {@code sequence}. */
  @Tag(2)
  record ReleaseBelow(long sessionId, long sequence) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.sessions.getSession(sessionId).releaseBelow(sequence);
    }
  }

  /** Frees the results in {@code range}. */
  @Tag(3)
  record ReleaseRange(long sessionId, SequenceRange range) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.sessions.getSession(sessionId).releaseRange(range);
    }
  }

  /** Admits a request that has to wait before it can have any effect. */
  @Tag(4)
  record Defer(long sessionId, long sequence) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.sessions.getSession(sessionId).setPending(sequence, PendingRequest.DEFERRED);
    }
  }

  /** Ends a request that failed or was abandoned, with no effect. */
  @Tag(5)
  record Reject(long sessionId, long sequence, Result result) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.sessions.rejectRequest(state.sessions.getSession(sessionId), sequence, result);
    }
  }

  /** Stores code, unless it is present. */
  @Tag(6)
  record InstallBundle(BundleId id, byte[] content) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.bundles.installBundle(id, content);
    }
  }

  /** Removes code that no validator uses. */
  @Tag(7)
  record EvictBundle(BundleId id) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.bundles.evictBundle(id);
    }
  }

  /** Subscribes a session to the writes of an object. */
  @Tag(8)
  record Watch(long sessionId, long sequence, ObjectName name) implements Command {
    @Override
    public void applyTo(ShardState state) {
      StoredObject object = state.objects.findObject(name);
      Result result;
      if (object == null) {
        result =
            new Result.Failed(
                FailureKind.NOT_FOUND,
                "cannot watch " + name + ": it does not exist; create it first");
      } else {
        state.watches.addWatch(sessionId, name);
        result = new Result.Watching(state.watches.getVersion(sessionId, name), object.value());
      }
      state.sessions.completeRequest(state.sessions.getSession(sessionId), sequence, result);
    }
  }

  /** Ends a watch. */
  @Tag(9)
  record Unwatch(long sessionId, long sequence, ObjectName name) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.watches.removeWatch(sessionId, name);
      state.sessions.completeRequest(
          state.sessions.getSession(sessionId), sequence, new Result.Done());
    }
  }

  /** Drops the oldest writes that watches resume from, until {@code maxBytes} remain. */
  @Tag(16)
  record TrimWatchHistory(long maxBytes) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.watches.trimHistory(maxBytes);
    }
  }

  /** Drops the writes up to {@code positions}, which all their watchers have received. */
  @Tag(90)
  record ReleaseWatchEvents(List<WatchPosition> positions) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.watches.releaseEvents(positions);
    }
  }

  /** Runs a channel operation. */
  @Tag(10)
  record UseChannel(long sessionId, long sequence, Operation.ChannelOperation operation)
      implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.channelRequests.applyRequest(state.sessions.getSession(sessionId), sequence, operation);
    }
  }

  /** Revokes the demand, reservations and deliveries of a session. */
  @Tag(11)
  record ExpireTaker(long sessionId) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.channels.expireTaker(sessionId);
    }
  }

  /** States how much room {@code channel} keeps for the transactions whose turn has started. */
  @Tag(101)
  record SetTurnCount(ObjectName channel, int count) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.channels.setTurnCount(channel, count);
    }
  }

  /**
   * Makes up to {@code maxCount} values due that were suspended by {@code lastSuspensionMillis}.
   */
  @Tag(102)
  record ResumeValues(long lastSuspensionMillis, int maxCount) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.channels.resumeValues(lastSuspensionMillis, maxCount);
    }
  }

  /**
   * Sets the clock of delays and TTLs, which only moves forward.
   *
   * @param maxPutCount the most due puts that join their queues, which bounds the command's time
   */
  @Tag(100)
  record AdvanceClock(long clockMillis, int maxPutCount) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.channels.advanceClock(clockMillis, maxPutCount);
      state.channels.expiries.startTtls(clockMillis);
      state.objects.expiries.startTtls(clockMillis);
    }
  }

  /** Deletes an atom or a ref whose TTL has ended, and which no other shard holds. */
  @Tag(70)
  record ExpireObject(ObjectName name) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.objects.applyWrite(new ObjectWrite.Delete(name));
    }
  }

  /** Deletes a channel whose TTL has ended. */
  @Tag(71)
  record ExpireChannel(ObjectName name) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.channelRequests.deleteChannel(
          requireNonNull(state.channels.findChannel(name), "channel"));
    }
  }

  /** States that the channel values from {@code firstId} on arrived at {@code clockMillis}. */
  @Tag(52)
  record RecordArrival(long firstId, long clockMillis) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.channels.arrivalTimes.startRange(firstId, clockMillis);
    }
  }

  /**
   * States that later commands follow the rules of format {@code version}. A log starts at 1. The
   * state machine of the earlier format reads this command, so its tag and layout never change.
   */
  @Tag(51)
  record SetFormatVersion(int version) implements Command {
    @Override
    public void applyTo(ShardState state) {
      if (!FormatVersion.isReadable(version)) {
        throw new IllegalStateException(FormatVersion.describeUnreadable("the log", version));
      }
      state.version = Math.max(state.version, version);
    }
  }

  /**
   * The short form of consecutive {@link Commit}s that each set one object's value and return it.
   */
  @Tag(20)
  record Swap(long sessionId, long firstSequence, ObjectName name, List<byte[]> values)
      implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.objects.setValues(name, values);
      Session session = state.sessions.getSession(sessionId);
      for (int index = 0; index < values.size(); index++) {
        state.sessions.completeRequest(
            session, firstSequence + index, new Result.Returned(values.get(index)));
      }
    }
  }

  /** A whole transaction on free keys of this shard, whose position is its place in this log. */
  @Tag(21)
  record Commit(long sessionId, long sequence, Outcome outcome) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.coordinator.commitLocally(state.sessions.getSession(sessionId), sequence, outcome);
    }
  }

  /** Commits a transaction at {@code position}, which each of its participants has granted. */
  @Tag(60)
  record Execute(long attemptId, long position, RequestId request, Execution execution)
      implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.coordinator.executeAttempt(attemptId, position, request, execution);
    }
  }

  /** Ends the claims of an attempt that will not execute. Its request stays pending. */
  @Tag(61)
  record Abort(long attemptId, List<Integer> participants, @Nullable RecordedValues recordedValues)
      implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.coordinator.abortAttempt(attemptId, participants, recordedValues);
    }
  }

  /**
   * Lets another shard's attempt use its keys, and gives it a lower bound on its position.
   *
   * @param turnChannels the channels whose parked writes the attempt precedes
   */
  @Tag(62)
  record Grant(int coordinator, Proposal proposal, List<ObjectName> turnChannels)
      implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.participant.grantClaim(coordinator, proposal, turnChannels);
    }
  }

  /** Completes the request of an attempt whose puts are all in their channels. */
  @Tag(27)
  record CompleteRequest(long attemptId) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.coordinator.completeWithheldRequest(attemptId);
    }
  }

  /** Consumes the next command of the link from {@code source}. */
  @Tag(30)
  record Receive(int source, EncodedCommand encoded) implements Command {
    public LinkCommand command() {
      return encoded.decode();
    }

    @Override
    public void applyTo(ShardState state) {
      LinkCommand command = command();
      state.links.getLink(source).countReceivedCommand();
      LinkCommand.Decision decision = command.asDecision();
      if (decision != null) {
        state.participant.applyDecision(source, decision);
      } else if (command instanceof LinkCommand.Recovery recovery) {
        StateRecovery.applyCommand(state, source, recovery);
      } else if (command instanceof LinkCommand.ToHome toHome) {
        state.movedKeys.applyCommand(source, toHome);
      } else {
        state.adoptedKeys.applyCommand(source, (LinkCommand.ToPool) command);
      }
      state.cuts.observeCommand(source, command);
    }
  }

  /** Drops another shard's claim, whose values that shard will not use. */
  @Tag(31)
  record Withdraw(int coordinator, long attemptId) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.participant.withdrawClaim(coordinator, attemptId);
    }
  }

  /** Captures or frees a cut, from which clients read their snapshots. */
  @Tag(240)
  record ChangeCuts(CutCommand command) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.cuts.applyCommand(command);
    }
  }

  /** Gives a key of this home, which has no claim, to {@code pool}. */
  @Tag(160)
  record MoveOut(ObjectName key, int pool) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.movedKeys.moveOut(key, pool);
    }
  }

  /** Returns an adopted key, which has no claim, to its home. */
  @Tag(161)
  record MoveBack(ObjectName key) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.adoptedKeys.moveBack(key, state.channels.delays.getClockMillis());
    }
  }

  /** Sends a {@link LinkCommand.Refresh} to the pool of a moved key. */
  @Tag(162)
  record RequestCopy(ObjectName key, long nonce, boolean isWatched) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.movedKeys.requestCopy(key, nonce, isWatched);
    }
  }

  /** Sends a {@link LinkCommand.Copy} to the home of an adopted key. */
  @Tag(163)
  record SendCopy(ObjectName key, long nonce) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.adoptedKeys.sendCopy(key, nonce, state.channels.delays.getClockMillis());
    }
  }

  /** Drops the retained returns among the first {@code commandCount} commands to {@code home}. */
  @Tag(164)
  record ReleaseReturns(int home, long commandCount) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.adoptedKeys.returns.releaseReturns(home, commandCount);
    }
  }

  /** Drops acknowledged commands from outboxes. */
  @Tag(32)
  record TrimOutboxes(List<LinkPosition> positions) implements Command {
    @Override
    public void applyTo(ShardState state) {
      for (LinkPosition position : positions) {
        state.links.getLink(position.shard()).trimOutbox(position.commandCount());
      }
    }
  }

  /** Follows {@code shard} into the epoch of its forced recovery. */
  @Tag(40)
  record RestartLink(int shard, int epoch) implements Command {
    @Override
    public void applyTo(ShardState state) {
      StateRecovery.restartLink(state, shard, epoch);
    }
  }

  /** Restarts every link in {@code epoch}, because the log may lack committed entries. */
  @Tag(120)
  record RestartAllLinks(int epoch) implements Command {
    @Override
    public void applyTo(ShardState state) {
      StateRecovery.restartLinks(state, epoch);
    }
  }

  /** Changes a topic. */
  @Tag(210)
  record ChangeTopic(TopicCommand change) implements Command {
    @Override
    public void applyTo(ShardState state) {
      change.applyTo(state.topics);
    }
  }

  /** Completes a request on a topic, which may change it. */
  @Tag(211)
  record CompleteTopicRequest(
      long sessionId, long sequence, Result result, @Nullable TopicCommand change)
      implements Command {
    @Override
    public void applyTo(ShardState state) {
      if (change != null) {
        change.applyTo(state.topics);
      }
      state.sessions.completeRequest(state.sessions.getSession(sessionId), sequence, result);
    }
  }

  /** Records the name in the certificate of a new session's client. */
  @Tag(230)
  record SetPrincipal(long sessionId, String principal) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.sessions.getSession(sessionId).setPrincipal(principal);
    }
  }

  /** Replaces the shard's copy of the grants and quotas. */
  @Tag(231)
  record SetAccessPolicy(AccessPolicy policy) implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.access.setPolicy(policy);
    }
  }

  /**
   * Continues the count of the objects under new quotas. It changes nothing that a snapshot has.
   */
  @Tag(232)
  record CountQuotaUsage() implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.access.countStep();
    }
  }

  /** Ends the wait of a forced shard, whose policy has regained the changes that it had lost. */
  @Tag(233)
  record ConfirmAccessPolicy() implements Command {
    @Override
    public void applyTo(ShardState state) {
      state.access.setConfirmed(true);
    }
  }
}
