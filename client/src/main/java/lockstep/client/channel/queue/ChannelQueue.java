package lockstep.client.channel.queue;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import lockstep.client.channel.queue.ChannelWrite.State;
import lockstep.client.session.ClientCommand;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.time.Backoff;
import org.jspecify.annotations.Nullable;

/**
 * One client's operations on one channel, in the order of their calls.
 *
 * <p>A write leaves the queue when it has {@link ParkingCredit}, and returns to its position if the
 * shard refuses it. Every other entry leaves as soon as it is first. An entry that does not wait
 * for room passes the writes before it once those are <em>blocked</em>, since they may be waiting
 * for it. A <em>barrier</em> shows that: it is a request without effect, whose reply precedes that
 * of a parked put and follows that of any other.
 *
 * <p>A transaction reaches the channel through another session, so it waits for the shard to admit
 * the earlier puts, and also the demand of the earlier takes: a dropping or sliding buffer would
 * otherwise drop a value for which a take is about to make room.
 */
public final class ChannelQueue implements Request.Holder {

  /** A put that has no answer for this long has probably parked. */
  public static final long PARKED_PUT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How the queue sends writes. */
  private enum Mode {
    SENDING,

    /** The shard has refused a write. The later ones that it has been sent are still to return. */
    REWINDING,

    /** The shard is short of disk or heap, so nothing is sent before {@link #retryTime}. */
    BACKING_OFF,

    /** The first write may be sent again. */
    PROBE_DUE,

    /** The others follow once that is accepted, or has parked. */
    PROBING
  }

  /** {@code action} starts a command other than a write. */
  private record Entry(ClientCommand command, @Nullable Runnable action) {}

  /** A transaction that waits for the admission of the entries up to {@code number}. */
  private record Follower(
      Request transaction, long number, boolean passesBlockedPuts, Runnable action) {}

  final ObjectName channel;
  private final ChannelQueues owner;
  private final ClientSession session;
  private final ClientScheduler scheduler;
  private final ParkingCredit.Lane lane =
      new ParkingCredit.Lane(ParkingCredit.Purpose.ROOM, this::advance);

  /** By number. */
  private final TreeMap<Long, Entry> entries = new TreeMap<>();

  /** The entries that can pass blocked writes. */
  private final TreeMap<Long, Entry> passingEntries = new TreeMap<>();

  /** The writes in the state {@code SUBMITTED}, in order. */
  private final ArrayDeque<ChannelWrite> submittedWrites = new ArrayDeque<>(2);

  /** By number, the puts without values that have succeeded before an earlier write. */
  private final TreeMap<Long, ChannelWrite> filteredPuts = new TreeMap<>();

  private final PriorityQueue<Follower> followers =
      new PriorityQueue<>(1, Comparator.comparingLong(Follower::number));

  private Mode mode = Mode.SENDING;
  private long lastNumber;
  private long lastPutNumber;
  private long lastTakeNumber;

  /** The shard has the demand of the takes up to this number. */
  private long admittedTakeNumber;

  private long submissionCount;

  /** The writes in the state {@code PARKED}, in order. */
  private final Set<ChannelWrite> parkedWrites = new LinkedHashSet<>();

  /** The unanswered deletions. A write that one has passed must not reach a recreated channel. */
  private int deletionCount;

  /** The put that the next write names. */
  private @Nullable ChannelWrite lastSentPut;

  /** The {@link Operation.FinishClose} of a close that has passed writes, until it has ended. */
  private @Nullable ChannelWrite finishClose;

  /** Why the shard refuses writes, until it accepts one. */
  private @Nullable Result pressureRefusal;

  private final Backoff retryBackoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
  private long retryTime = ClientScheduler.NEVER;

  /** When a transaction first found unadmitted puts since the last answer. */
  private long firstListingTime = ClientScheduler.NEVER;

  private boolean isBarrierDue;
  private boolean isBarrierPending;

  /** Whether the next barrier cancels the writes if they are blocked. */
  private boolean isCancellationDue;

  private boolean isAdvancing;

  ChannelQueue(
      ObjectName channel, ChannelQueues owner, ClientSession session, ClientScheduler scheduler) {
    this.channel = channel;
    this.owner = owner;
    this.session = session;
    this.scheduler = scheduler;
  }

  void addWrite(ChannelWrite write) {
    write.number = ++lastNumber;
    lastPutNumber = write.getOperation().isPut() ? lastNumber : lastPutNumber;
    enqueue(write);
    advance();
  }

  private void enqueue(ChannelWrite write) {
    write.queue = this;
    write.state = State.QUEUED;
    write.setHolder(this);
    Entry entry = new Entry(write, null);
    entries.put(write.number, entry);
    boolean followsClose = finishClose != null && write.number > finishClose.number;
    if (!write.equals(finishClose) && (followsClose || !write.getOperation().canPark())) {
      passingEntries.put(write.number, entry);
    }
  }

  /** Runs {@code action} when {@code command} is first, or the writes before it are blocked. */
  void addCommand(ClientCommand command, Runnable action) {
    Entry entry = new Entry(command, action);
    entries.put(++lastNumber, entry);
    passingEntries.put(lastNumber, entry);
    advance();
  }

  /** Like {@link #addCommand}, for a take that later transactions follow. */
  void addTake(ClientCommand take, Runnable action) {
    lastTakeNumber = lastNumber + 1;
    addCommand(take, action);
  }

  /** Deletes the channel, and then ends the writes that the deletion has passed. */
  void addDeletion(Request deletion) {
    long number = lastNumber + 1;
    addCommand(
        deletion,
        () -> {
          if (deletion.isHandlerPending()) {
            deletionCount++;
            deletion.setRemovalListener(result -> finishDeletion(number, result));
            owner.submitNow(deletion);
          }
        });
  }

  private void finishDeletion(long number, @Nullable Result result) {
    if (result instanceof Result.Done) {
      Result absent =
          new Result.Failed(FailureKind.NOT_FOUND, "channel " + channel + " was deleted");
      for (Entry entry : List.copyOf(entries.headMap(number).values())) {
        if (entry.command instanceof ChannelWrite write) {
          endWrite(write, absent);
        }
      }
    }
    deletionCount--;
    advance();
  }

  private void endWrite(ChannelWrite write, Result result) {
    removeEntry(write.number);
    write.state = State.REMOVED;
    write.completeInOrder(result);
  }

  private void removeEntry(long number) {
    entries.remove(number);
    passingEntries.remove(number);
  }

  @Override
  public void removeRequest(Request request) {
    removeEntry(((ChannelWrite) request).number);
    advance();
  }

  /** Starts all that can start. Handlers and the session may call back into this queue. */
  void advance() {
    if (isAdvancing) {
      return;
    }
    isAdvancing = true;
    boolean hasProgress = true;
    while (hasProgress) {
      updateMode();
      if (admittedTakeNumber < lastTakeNumber && owner.demand.isAdmitted(channel)) {
        admittedTakeNumber = Math.max(admittedTakeNumber, findLastStartedNumber());
      }
      hasProgress =
          tryCompleteFilteredPut()
              || tryStartFirstEntry()
              || tryResumeFollower()
              || trySubmitBarrier();
    }
    isAdvancing = false;
    owner.updateQueue(this, !isAdmitted(getLastFollowedNumber()), isIdle());
  }

  /** {@link #advance} must follow. */
  void addFilteredPut(ChannelWrite put) {
    filteredPuts.put(put.number, put);
  }

  private boolean tryCompleteFilteredPut() {
    if (filteredPuts.isEmpty()) {
      return false;
    }
    long number = filteredPuts.firstKey();
    if (findFirstNumber() < number
        || (!submittedWrites.isEmpty() && submittedWrites.element().number < number)
        || (!parkedWrites.isEmpty() && parkedWrites.iterator().next().number < number)) {
      return false;
    }
    filteredPuts.pollFirstEntry().getValue().complete(new Result.Done());
    return true;
  }

  private long getLastFollowedNumber() {
    return Math.max(lastPutNumber, lastTakeNumber);
  }

  /** Returns the number up to which all entries have left. */
  private long findLastStartedNumber() {
    return Math.min(lastNumber, findFirstNumber() - 1);
  }

  private void updateMode() {
    if (!submittedWrites.isEmpty()) {
      return;
    }
    if (lastSentPut != null && lastSentPut.state != State.PARKED) {
      lastSentPut = null;
    }
    if (finishClose != null && !finishClose.isHandlerPending()) {
      finishClose = null;
    }
    if (entries.isEmpty() || (mode == Mode.REWINDING && pressureRefusal == null)) {
      resumeSending();
    } else if (mode == Mode.REWINDING) {
      mode = Mode.BACKING_OFF;
      scheduleRetry();
    }
  }

  private void resumeSending() {
    mode = Mode.SENDING;
    pressureRefusal = null;
    retryTime = ClientScheduler.NEVER;
  }

  private void scheduleRetry() {
    retryTime = scheduler.getTime() + retryBackoff.getDelayNanos();
    scheduler.registerDeadline(retryTime);
  }

  private boolean tryStartFirstEntry() {
    Map.Entry<Long, Entry> first = entries.firstEntry();
    if (first == null) {
      return false;
    }
    Runnable action = first.getValue().action;
    if (action == null) {
      return trySubmitWrite((ChannelWrite) first.getValue().command);
    } else if (owner.demand.isDelayed(channel)) {
      return false;
    }
    removeEntry(first.getKey());
    action.run();
    return true;
  }

  /** Returns whether writes wait for the answer to a request that does not need room. */
  private boolean isPaused() {
    return deletionCount > 0 || owner.demand.isDelayed(channel);
  }

  private boolean trySubmitWrite(ChannelWrite write) {
    boolean needsCredit = write.getOperation().canPark();
    int encodedBytes = write.getEncodedBytes();
    if ((mode != Mode.SENDING && mode != Mode.PROBE_DUE)
        || isPaused()
        || (needsCredit && !owner.credit.tryAcquire(lane, encodedBytes))) {
      return false;
    }
    if (mode == Mode.PROBE_DUE) {
      mode = Mode.PROBING;
      scheduleRetry();
    }
    removeEntry(write.number);
    write.state = State.SUBMITTED;
    write.submissionNumber = ++submissionCount;
    submittedWrites.add(write);
    write.setRemovalListener(
        result -> {
          if (result == null) {
            removeWrite(write, State.REMOVED);
          }
          if (needsCredit) {
            owner.credit.release(lane, encodedBytes);
          }
          advance();
        });
    owner.submitNow(write);
    return true;
  }

  /** Returns the put that {@code write}, which has just got its sequence number, must follow. */
  @Nullable ChannelWrite linkWrite(ChannelWrite write) {
    ChannelWrite precedingPut = lastSentPut;
    lastSentPut = write.getOperation().isPut() ? write : lastSentPut;
    return precedingPut;
  }

  private void removeWrite(ChannelWrite write, State newState) {
    if (write.state == State.PARKED) {
      parkedWrites.remove(write);
    } else {
      submittedWrites.remove(write);
    }
    write.state = newState;
  }

  /** Returns false if {@code result} is a refusal, after which {@code write} is sent again. */
  boolean acceptResult(ChannelWrite write, Result result) {
    // Refusals arrive in order, but the answer to an abandon can overtake them.
    if (!write.isAbandoned()) {
      markParked(write.submissionNumber - 1);
    }
    removeWrite(write, result.isRefusal() ? State.REMOVED : State.ACCEPTED);
    if (!result.isRefusal()) {
      retryBackoff.reset();
      if (mode == Mode.PROBING && write.submissionNumber == submissionCount) {
        resumeSending();
      }
      return true;
    }
    boolean isUnderPressure = !(result instanceof Result.NotApplied);
    if (write.isAbandoned()
        || (isUnderPressure && (write.acceptsRefusal || !write.getOperation().canPark()))) {
      return true;
    }
    pressureRefusal = isUnderPressure ? result : pressureRefusal;
    enqueue(write);
    if (mode != Mode.REWINDING) {
      mode = Mode.REWINDING;
      retryTime = ClientScheduler.NEVER;
      takeBackUnsentWrites();
    }
    // Only a put is named by its successors, so the writes after any other may have parked.
    isBarrierDue |= !write.getOperation().isPut() && !submittedWrites.isEmpty();
    return false;
  }

  /** A new session could otherwise send them ahead of the write that was refused. */
  private void takeBackUnsentWrites() {
    boolean wasAdvancing = isAdvancing;
    isAdvancing = true;
    for (ChannelWrite write : List.copyOf(submittedWrites)) {
      if (write.isUnsent()) {
        write.leaveHolder();
        enqueue(write);
      }
    }
    isAdvancing = wasAdvancing;
  }

  /** Records that the shard has admitted the unanswered writes up to {@code submissionNumber}. */
  private void markParked(long submissionNumber) {
    firstListingTime = ClientScheduler.NEVER;
    while (!submittedWrites.isEmpty()
        && submittedWrites.element().submissionNumber <= submissionNumber) {
      ChannelWrite write = submittedWrites.remove();
      write.state = State.PARKED;
      parkedWrites.add(write);
    }
  }

  private boolean trySubmitBarrier() {
    boolean awaitsAdmission =
        !followers.isEmpty() && followers.element().number < findFirstNumber();
    if (isBarrierPending
        || session.isClosed()
        || isPaused()
        || !(isBarrierDue || awaitsAdmission || !passingEntries.isEmpty())) {
      return false;
    }
    isBarrierDue = false;
    isBarrierPending = true;
    long number = lastNumber;
    long startedNumber = findLastStartedNumber();
    long submissionNumber = submissionCount;
    boolean cancelsWrites = isCancellationDue;
    session.submitBound(
        createBarrier(channel),
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            markParked(submissionNumber);
            admittedTakeNumber = Math.max(admittedTakeNumber, startedNumber);
            advance();
            passBlockedWrites(number, result);
            if (cancelsWrites) {
              cancelBlockedWrites();
            }
            finishBarrier();
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            finishBarrier();
          }
        });
    return true;
  }

  /** Returns an operation without effect, whose result tells whether {@code channel} is closed. */
  public static Operation createBarrier(ObjectName channel) {
    // No reservation has sequence number 0.
    return new Operation.CancelReservation(channel, 0);
  }

  private void finishBarrier() {
    isBarrierPending = false;
    isBarrierDue |= followers.stream().anyMatch(Follower::passesBlockedPuts);
    advance();
  }

  /**
   * Lets those pass that preceded the barrier after entry {@code number}, if writes are blocked.
   */
  private void passBlockedWrites(long number, Result barrierResult) {
    // If no write is under way, other full channels have taken the credit.
    if (parkedWrites.isEmpty() && pressureRefusal == null && !submittedWrites.isEmpty()) {
      return;
    }
    Map.Entry<Long, Entry> next;
    while (!isPaused() && (next = passingEntries.firstEntry()) != null && next.getKey() <= number) {
      passingEntries.remove(next.getKey());
      Runnable action = next.getValue().action;
      if (action == null) {
        passWrite((ChannelWrite) next.getValue().command, barrierResult);
      } else {
        entries.remove(next.getKey());
        action.run();
      }
    }
    if (!isPaused()) {
      removeFollowers(follower -> follower.passesBlockedPuts && follower.number <= number)
          .forEach(follower -> follower.action.run());
    }
  }

  private void passWrite(ChannelWrite write, Result barrierResult) {
    Operation operation = write.getOperation();
    if (operation instanceof Operation.CloseChannel) {
      passWithClose(write);
    } else if (!(barrierResult instanceof Result.Done)) {
      endWrite(write, barrierResult);
    } else if (operation instanceof Operation.Offer
        || (operation instanceof Operation.Reserve && !operation.canPark())) {
      endWrite(write, pressureRefusal == null ? new Result.WouldBlock() : pressureRefusal);
    } else if (!operation.canPark()) {
      endWrite(write, barrierResult);
    }
  }

  /** As in core.async, the earlier puts stay pending, and later writes fail at once. */
  private void passWithClose(ChannelWrite close) {
    if (finishClose != null && finishClose.state == State.QUEUED) {
      // If that close has failed, the puts since then precede this one.
      endWrite(finishClose, new Result.Done());
    }
    finishClose = owner.createInternalWrite(new Operation.FinishClose(channel));
    finishClose.number = close.number;
    enqueue(finishClose);
    passingEntries.putAll(entries.tailMap(close.number, false));
    close.state = State.REMOVED;
    close.setOperation(new Operation.StartClose(channel));
    owner.submitNow(close);
  }

  void scheduleCancellation() {
    if (!submittedWrites.isEmpty() || !parkedWrites.isEmpty() || pressureRefusal != null) {
      isCancellationDue = true;
      isBarrierDue |= !isBarrierPending;
      advance();
    }
  }

  /** Cancels the newest write first, so that none gets the room of a cancelled predecessor. */
  private void cancelBlockedWrites() {
    // A topic has no buffer to fill: its puts are only deferred behind transactions.
    if (pressureRefusal == null && (parkedWrites.isEmpty() || channel.isTopicName())) {
      return;
    }
    failCommands(
        command -> command instanceof ChannelWrite write && write.getOperation().canPark(),
        command -> RequestFailure.CLIENT_CLOSED);
    List<ChannelWrite> writes = new ArrayList<>(parkedWrites);
    writes.addAll(submittedWrites);
    Collections.reverse(writes);
    writes.stream().filter(write -> write.getOperation().canPark()).forEach(Request::cancelOnLoop);
  }

  private long findFirstNumber() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.firstKey();
  }

  /** Returns whether each put and take up to {@code number} has been admitted, or has ended. */
  boolean isAdmitted(long number) {
    return number < findFirstNumber()
        && Math.min(number, lastTakeNumber) <= admittedTakeNumber
        && (submittedWrites.isEmpty() || number < submittedWrites.element().number);
  }

  /** Returns the number of the last put or take, which a new transaction must follow. */
  long listLastOperation() {
    long now = scheduler.getTime();
    firstListingTime = Math.min(firstListingTime, now);
    if (now - firstListingTime >= PARKED_PUT_DELAY_NANOS && !submittedWrites.isEmpty()) {
      // Otherwise each transaction would list the channel until the put has room.
      firstListingTime = ClientScheduler.NEVER;
      isBarrierDue = true;
      advance();
    }
    return getLastFollowedNumber();
  }

  /**
   * Runs {@code action} once {@link #isAdmitted} holds or, with {@code passesBlockedPuts}, the
   * writes are blocked.
   */
  void addFollower(Request transaction, long number, boolean passesBlockedPuts, Runnable action) {
    followers.add(new Follower(transaction, number, passesBlockedPuts, action));
    isBarrierDue |= passesBlockedPuts;
    advance();
  }

  private boolean tryResumeFollower() {
    if (followers.isEmpty() || !isAdmitted(followers.element().number)) {
      return false;
    }
    followers.remove().action.run();
    return true;
  }

  private List<Follower> removeFollowers(Predicate<Follower> predicate) {
    List<Follower> removed = followers.stream().filter(predicate).toList();
    followers.removeIf(predicate);
    return removed;
  }

  /** No write of the expired session can return any more, and its sequence numbers are void. */
  void handleSessionExpired() {
    lastSentPut = null;
    resumeSending();
    advance();
  }

  boolean hasEntries() {
    return !entries.isEmpty();
  }

  boolean hasFollowers() {
    return !followers.isEmpty();
  }

  private boolean isIdle() {
    return entries.isEmpty()
        && submittedWrites.isEmpty()
        && followers.isEmpty()
        && lastTakeNumber <= admittedTakeNumber
        && parkedWrites.isEmpty()
        && deletionCount == 0
        && !isBarrierPending;
  }

  /** Fails the commands whose deadline has passed, and retries a refused write if that is due. */
  void scanDeadlines(long now) {
    if (retryTime <= now && mode == Mode.PROBING) {
      // A probe without an answer has probably parked.
      resumeSending();
    } else if (retryTime <= now) {
      mode = Mode.PROBE_DUE;
      retryTime = ClientScheduler.NEVER;
      retryBackoff.increaseDelay();
    }
    scheduler.registerDeadline(retryTime);
    entries.values().forEach(entry -> registerFutureDeadline(entry.command, now));
    followers.forEach(follower -> registerFutureDeadline(follower.transaction, now));
    failCommands(command -> command.getDeadline() <= now, session::createTimeoutFailure);
    advance();
  }

  private void registerFutureDeadline(ClientCommand command, long now) {
    if (command.getDeadline() > now) {
      scheduler.registerDeadline(command.getDeadline());
    }
  }

  void failAll(RequestFailure failure) {
    failCommands(command -> true, command -> failure);
    advance();
  }

  private void failCommands(
      Predicate<ClientCommand> filter, Function<ClientCommand, RequestFailure> failureFactory) {
    List<ClientCommand> commands =
        entries.values().stream().map(Entry::command).filter(filter).toList();
    entries.values().removeIf(entry -> filter.test(entry.command));
    passingEntries.values().removeIf(entry -> filter.test(entry.command));
    commands.forEach(command -> command.fail(failureFactory.apply(command)));
    for (Follower follower : removeFollowers(follower -> filter.test(follower.transaction))) {
      // One that follows many channels is sent before the puts of all are admitted.
      if (follower.transaction.isUnsent()) {
        follower.transaction.failUnsent(failureFactory.apply(follower.transaction));
      }
    }
  }
}
