package lockstep.simulation.workload;

import static lockstep.shard.access.Permission.PUT;
import static lockstep.shard.access.Permission.READ;
import static lockstep.shard.access.Permission.TAKE;
import static lockstep.shard.access.Permission.WRITE;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import lockstep.checker.ViolationException;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ReadHandler;
import lockstep.client.core.TakeHandler;
import lockstep.client.core.TakerEpoch;
import lockstep.client.core.WatchHandler;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.Call;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.simulation.environment.Scheduler;
import org.jspecify.annotations.Nullable;

/** One client's uses of the names of an {@link AccessWorkload}. Each outcome is checked at once. */
final class AccessActions {
  /** Whether an operation adds data under the prefix. */
  private enum Growth {
    NEVER,
    /** A write may add nothing, and its coordinator may not know the usage of the channel yet. */
    POSSIBLE,
    CERTAIN
  }

  private static final long TIMEOUT = 2 * SECOND;
  private static final int MAX_PENDING_COUNT = 8;

  /** No run fills it, so that every put adds data. */
  private static final int BUFFER_SIZE = 100_000;

  private final ClientContext context;
  private final Scheduler scheduler;
  private final AccessWorkload workload;
  private final boolean isGuest;
  private @Nullable Cancellable watch;
  private @Nullable Cancellable take;
  private int pendingCount;

  AccessActions(SimulatedClient client, AccessWorkload workload) {
    this.workload = workload;
    context = client.context;
    scheduler = context.scheduler;
    isGuest = AccessWorkload.GUEST.equals(client.getHost().getClientName());
  }

  /** The client must be the owner's, and the caller must wait for its operations. */
  void changeChannel(boolean isCreation) {
    long id = context.history.takeId();
    Operation operation =
        isCreation
            ? new Operation.CreateChannel(
                workload.channel, new ChannelBuffer(ChannelBuffer.Kind.SLIDING, BUFFER_SIZE))
            : new Operation.DeleteChannel(workload.channel);
    context.pendingOperations.put(id, operation);
    context.core.submit(
        operation,
        null,
        ClientCore.NO_TIMEOUT,
        ResultHandler.onCompletion(() -> context.finishOperation(id)));
  }

  void startAction() {
    if (pendingCount >= MAX_PENDING_COUNT) {
      return;
    }
    Key key = scheduler.drawElement(workload.protectedKeys);
    Key openKey = scheduler.drawElement(workload.openKeys);
    switch (scheduler.getRandom().nextInt(8)) {
      case 0 -> readKey(key);
      case 1 -> transact(openKey, key, /* usesKey= */ false);
      case 2 -> transact(openKey, key, /* usesKey= */ true);
      case 3, 4 -> transact(key, openKey, /* usesKey= */ true);
      case 5 -> putValue();
      case 6 -> takeValue();
      default -> watchKey(key);
    }
  }

  void stop() {
    for (Cancellable request : new Cancellable[] {watch, take}) {
      if (request != null) {
        request.cancel();
      }
    }
  }

  private void readKey(Key key) {
    Use use = new Use("a read of " + key.name(), READ.mask);
    pendingCount++;
    context.core.read(
        key.name(),
        TIMEOUT,
        new ReadHandler() {
          @Override
          public void handleObject(@Nullable StoredObject object) {
            pendingCount--;
            use.checkPermitted(object == null ? use.startTime : findWriteTime(object.value(), use));
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            pendingCount--;
            use.checkFailure(failure);
          }
        });
  }

  /** Writes {@code key}, and reads {@code otherKey} if {@code usesKey} or else only predicts it. */
  private void transact(Key key, Key otherKey, boolean usesKey) {
    List<Program.Step> steps = new ArrayList<>();
    List<ObjectName> prediction = new ArrayList<>();
    steps.add(new Program.Write(key, Program.ValidatorChange.KEEP));
    prediction.add(key.name());
    int neededMask = workload.protectedKeys.contains(key) ? READ.mask | WRITE.mask : 0;
    if (usesKey) {
      steps.add(new Program.Read(otherKey));
      neededMask |= workload.protectedKeys.contains(otherKey) ? READ.mask : 0;
    }
    if (!usesKey || scheduler.drawBoolean(0.5)) {
      prediction.add(scheduler.getRandom().nextInt(prediction.size() + 1), otherKey.name());
    }
    Program program = new Program(startWrite(), steps, 0);
    submit(
        new Operation.Transact(
            new Call(null, Program.CODEC.encode(program)), prediction, List.of(), List.of()),
        new Use(program, neededMask),
        workload.protectedKeys.contains(key) ? Growth.POSSIBLE : Growth.NEVER);
  }

  private void putValue() {
    submit(
        new Operation.Put(workload.channel, ProgramRun.LONG_CODEC.encode(startWrite())),
        new Use("a put", PUT.mask),
        Growth.CERTAIN);
  }

  private long startWrite() {
    long id = context.history.takeId();
    workload.startTimes.put(id, scheduler.takeTimestamp());
    return id;
  }

  private void submit(Operation operation, Use use, Growth growth) {
    pendingCount++;
    context.core.submit(
        operation,
        null,
        TIMEOUT,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            pendingCount--;
            if (result instanceof Result.Failed failed && failed.kind() == FailureKind.FORBIDDEN) {
              use.checkDenied();
            } else if (result instanceof Result.Returned || result instanceof Result.Done) {
              use.checkPermitted(use.startTime);
              use.checkAdmitted(growth);
            } else if (result instanceof Result.Failed failed
                && failed.kind() == FailureKind.LIMIT_EXCEEDED) {
              use.checkRefused(growth, failed);
            }
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            pendingCount--;
            use.checkFailure(failure);
          }
        });
  }

  private void takeValue() {
    if (take != null) {
      return;
    }
    Use use = new Use("a take", TAKE.mask);
    take =
        context.core.take(
            workload.channel,
            new TakeHandler() {
              @Override
              public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
                take = null;
                long id = ProgramRun.LONG_CODEC.decode(delivery.value());
                long earliestTime = findStartTime(id, use);
                use.checkPermitted(earliestTime);
                submit(
                    new Operation.Ack(delivery.id()), new Use("an ack", TAKE.mask), Growth.NEVER);
                // Drains a backlog, because only a waiting take can outlast a revocation.
                if (earliestTime == use.startTime && !context.isFinishing && !context.isClosing) {
                  takeValue();
                }
              }

              @Override
              public void handleDrained() {
                take = null;
              }

              @Override
              public void handleEmpty() {
                take = null;
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                take = null;
                use.checkFailure(failure);
              }
            });
  }

  private void watchKey(Key key) {
    if (watch != null) {
      return;
    }
    Use use = new Use("a watch of " + key.name(), READ.mask);
    watch =
        context.core.watch(
            key.name(),
            TIMEOUT,
            new WatchHandler() {
              @Override
              public void handleStart(long version, byte[] value) {
                use.checkPermitted(findWriteTime(value, use));
              }

              @Override
              public void handleChange(long version, byte[] oldValue, byte[] newValue) {
                use.checkPermitted(findWriteTime(newValue, use));
              }

              @Override
              public void handleAbsent() {
                watch = null;
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                watch = null;
                use.checkFailure(failure);
              }
            });
  }

  private long findWriteTime(byte[] value, Use use) {
    return findStartTime(Program.Value.CODEC.decode(value).version().writerId(), use);
  }

  /** A value can have been seen only after both its write and {@code use} have started. */
  private long findStartTime(long writeId, Use use) {
    return Math.max(use.startTime, Objects.requireNonNull(workload.startTimes.get(writeId)));
  }

  /** An operation that needs all permissions of {@code neededMask} on the protected prefix. */
  private final class Use {
    final Object description;
    final long startTime = scheduler.takeTimestamp();
    private final int neededMask;

    Use(Object description, int neededMask) {
      this.description = description;
      this.neededMask = isGuest ? neededMask : 0;
    }

    void checkPermitted(long earliestTime) {
      if (!context.history.allowsLostWrites) {
        workload.checker.checkPermitted(
            description, neededMask, earliestTime, scheduler.takeTimestamp());
      }
    }

    void checkDenied() {
      if (!context.history.allowsLostWrites) {
        workload.checker.checkDenied(description, neededMask, startTime, scheduler.takeTimestamp());
      }
    }

    void checkAdmitted(Growth growth) {
      if (growth == Growth.CERTAIN && !context.history.allowsLostWrites) {
        workload.quotaChecker.checkPermitted(
            description, AccessWorkload.GROWTH_MASK, startTime, scheduler.takeTimestamp());
      }
    }

    void checkRefused(Growth growth, Result.Failed refusal) {
      if (growth == Growth.NEVER || !refusal.isShortage()) {
        throw new ViolationException("quotas", description + " ended in " + refusal);
      } else if (!context.history.allowsLostWrites) {
        workload.quotaChecker.checkDenied(
            description, AccessWorkload.GROWTH_MASK, startTime, scheduler.takeTimestamp());
      }
    }

    void checkFailure(RequestFailure failure) {
      if (failure.kind() == RequestFailure.Kind.FORBIDDEN) {
        checkDenied();
      }
    }
  }
}
