package lockstep.simulation.workload;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.Version;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ScanPage;
import lockstep.protocol.TimeToLive;
import lockstep.simulation.environment.Scheduler;

/** One client's scans, and its objects and channels with a TTL. */
final class LifecycleActions {

  private static final long MAX_TTL_MILLIS = 2000;

  /** About the time by which a deletion follows the end of its TTL. */
  private static final long EXPIRY_LAG_MILLIS = 150;

  private static final ChannelBuffer BUFFER = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1);

  private final ClientContext context;
  private final Scheduler scheduler;
  private final String expiringPrefix;

  LifecycleActions(ClientContext context) {
    this.context = context;
    scheduler = context.scheduler;
    expiringPrefix = context.profile.namePrefix + "expiring/";
  }

  /** Starts actions at random intervals, until the client is finishing. */
  void scheduleActions() {
    scheduleAction(
        scheduler.getRandom().nextLong(1000),
        () -> {
          switch (scheduler.getRandom().nextInt(6)) {
            case 0 -> scanVersionedKeys();
            case 1 -> scanExpiringKeys(entries -> {});
            case 2 -> requestTtl(-context.history.takeId(), /* isCreation= */ true);
            default -> requestTtl(context.history.takeId(), /* isCreation= */ true);
          }
          scheduleActions();
        });
  }

  private void scheduleAction(long delayMillis, Runnable action) {
    context.loop.schedule(
        TimeUnit.MILLISECONDS.toNanos(delayMillis),
        () -> {
          if (!context.isFinishing && !context.isClosing) {
            action.run();
          }
        });
  }

  private void requestTtl(long key, boolean isCreation) {
    ObjectName name = ObjectName.of(expiringPrefix + key);
    TimeToLive ttl =
        key > 0 && scheduler.drawBoolean(0.15)
            ? TimeToLive.UNLIMITED
            : new TimeToLive(scheduler.drawLogUniform(10, MAX_TTL_MILLIS));
    HistoryEvent.TtlRequested request =
        new HistoryEvent.TtlRequested(
            key, scheduler.takeTimestamp(), TimeUnit.MILLISECONDS.toNanos(ttl.millis()));
    context.history.addEvent(request);
    Consumer<Result> onResult = result -> handleTtlResult(request, result);
    if (key < 0) {
      submitOperation(
          isCreation
              ? new Operation.CreateChannel(name, BUFFER, ttl)
              : new Operation.SetChannelTtl(name, ttl),
          onResult);
      return;
    }
    TransactionBuilder transaction = new TransactionBuilder(context);
    if (scheduler.drawBoolean(0.7)) {
      transaction.addRead(context.profile.selectKey());
    }
    transaction.addTtl(new Program.SetTtl(name, ttl, isCreation));
    transaction.submitTransaction(onResult);
  }

  private void handleTtlResult(HistoryEvent.TtlRequested request, Result result) {
    boolean isPresent = !(result instanceof Result.Failed || result instanceof Result.NotApplied);
    if (isPresent || isNotFound(result)) {
      context.history.addEvent(
          new HistoryEvent.TtlAnswered(
              request.key(), request.time(), scheduler.takeTimestamp(), isPresent));
    }
    if (isPresent && scheduler.drawBoolean(0.8)) {
      // Half of the renewals race with the deletion.
      long ttlMillis = TimeUnit.NANOSECONDS.toMillis(request.ttlNanos());
      long minDelayMillis = scheduler.drawBoolean(0.5) ? ttlMillis : 0;
      scheduleAction(
          scheduler.getRandom().nextLong(minDelayMillis, ttlMillis + EXPIRY_LAG_MILLIS),
          () -> requestTtl(request.key(), /* isCreation= */ false));
    }
  }

  private static boolean isNotFound(Result result) {
    return result instanceof Result.Failed failed && failed.kind() == FailureKind.NOT_FOUND;
  }

  private void submitOperation(Operation operation, Consumer<Result> onResult) {
    context.submitOperation(
        context.history.takeId(), List.of(), operation, null, context.drawTimeout(), onResult);
  }

  /** Starts operations that pass {@code onFound} each name that still has a TTL. */
  void findExpiringNames(Consumer<ObjectName> onFound) {
    scanExpiringKeys(
        entries ->
            entries.stream()
                .filter(entry -> entry.value()[0] == 1)
                .map(ScanPage.Entry::name)
                .forEach(onFound));
    Set<ObjectName> channels = new LinkedHashSet<>();
    for (HistoryEvent event : context.history.events) {
      if (event instanceof HistoryEvent.TtlRequested request && request.key() < 0) {
        channels.add(ObjectName.of(expiringPrefix + request.key()));
      }
    }
    for (ObjectName channel : channels) {
      submitOperation(
          new Operation.GetStatistics(channel),
          result -> {
            if (!isNotFound(result)) {
              onFound.accept(channel);
            }
          });
    }
  }

  private void scanExpiringKeys(Consumer<List<ScanPage.Entry>> onComplete) {
    long startTime = scheduler.takeTimestamp();
    SimulatedScan.start(
        context,
        expiringPrefix,
        entries -> {
          List<Long> keys =
              entries.stream()
                  .map(
                      entry ->
                          Long.valueOf(entry.name().toString().substring(expiringPrefix.length())))
                  .toList();
          context.history.addEvent(
              new HistoryEvent.Scanned(startTime, scheduler.takeTimestamp(), keys));
          onComplete.accept(entries);
        });
  }

  /** Records the scan as one read of each key, where an omitted key has version 0. */
  private void scanVersionedKeys() {
    long startTime = scheduler.takeTimestamp();
    SimulatedScan.start(
        context,
        context.profile.namePrefix + "key",
        entries -> {
          // The collector throws if a name is repeated.
          Map<ObjectName, Version> versions =
              entries.stream()
                  .collect(
                      Collectors.toMap(
                          ScanPage.Entry::name,
                          entry -> Program.Value.CODEC.decode(entry.value()).version()));
          for (Key key : context.profile.keys) {
            long id = context.history.takeId();
            Version version = versions.getOrDefault(key.name(), new Version(key.id(), 0, 0));
            context.history.addEvent(
                new HistoryEvent.Invoked(id, context.clientId, startTime, List.of()));
            context.recordCommit(id, List.of(new Access(version, false)), List.of());
          }
        });
  }
}
