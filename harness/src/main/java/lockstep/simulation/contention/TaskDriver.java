package lockstep.simulation.contention;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import lockstep.client.consumer.OutageBackoff;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ReadHandler;
import lockstep.client.core.TakerEpoch;
import lockstep.client.core.WindowHandler;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.simulation.contention.CounterEvaluator.Counts;
import lockstep.simulation.contention.CounterEvaluator.Increment;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulationFailure;
import org.jspecify.annotations.Nullable;

/** Sends the requests of each task of a {@link KeyPattern}, and checks their results. */
final class TaskDriver {
  private static final byte[] BUNDLE = {1};
  private static final BundleId BUNDLE_ID = BundleId.compute(BUNDLE);
  static final ObjectName TASK_CHANNEL = ObjectName.of(KeyPattern.CHANNEL_TAG);
  static final ObjectName COUNTER = ObjectName.of("counter");
  private static final int TASK_BYTES = 300;

  /** The offset of a task's index in its value, after the envelope. */
  private static final int INDEX_OFFSET = 1;

  record Task(long index, List<ObjectName> keys, List<ObjectName> putChannels, ClientCore client) {}

  private record QueuedTask(Task task, Runnable onCompleted) {}

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final KeyPattern pattern;
  private final List<ClientCore> clients;
  private final int concurrency;

  /** The counter values that each key has returned. Each must occur once. */
  private final Map<ObjectName, BitSet> valuesByKey = new HashMap<>();

  /** The tasks whose values are in the channel, by index. */
  private final Map<Long, QueuedTask> queuedTasks = new HashMap<>();

  private int keyGeneration;
  private long taskCount;

  TaskDriver(
      Scheduler scheduler,
      SplittableRandom random,
      KeyPattern pattern,
      List<ClientCore> clients,
      int concurrency) {
    this.concurrency = concurrency;
    this.scheduler = scheduler;
    this.random = random;
    this.pattern = pattern;
    this.clients = clients;
  }

  /** Starts to create the channels of the pattern. */
  void createChannels() {
    if (pattern == KeyPattern.TASK) {
      createChannel(TASK_CHANNEL, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1 << 20));
    }
    for (ObjectName channel : pattern.listPutChannels()) {
      createChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.SLIDING, 1000));
    }
  }

  private void createChannel(ObjectName channel, ChannelBuffer buffer) {
    submitOperation(
        clients.get(0),
        new Operation.CreateChannel(channel, buffer),
        result -> {
          if (channel.equals(TASK_CHANNEL)) {
            clients.forEach(
                client -> client.openWindow(channel, new Worker(client)).setSize(concurrency));
          }
        });
  }

  void replaceHotKeys() {
    keyGeneration++;
  }

  Task drawTask() {
    long index = taskCount++;
    List<ObjectName> keys = pattern.drawKeys(random, index, keyGeneration);
    List<ObjectName> putChannels = pattern.drawPutChannels(random);
    return new Task(index, keys, putChannels, drawClient());
  }

  void startTask(Task task, Runnable onCompleted) {
    if (pattern != KeyPattern.TASK) {
      submitIncrement(task.client(), task.keys(), task.putChannels(), null, onCompleted);
      return;
    }
    queuedTasks.put(task.index(), new QueuedTask(task, onCompleted));
    ByteBuffer value = ByteBuffer.allocate(TASK_BYTES).put((byte) 1).putLong(task.index());
    submitOperation(task.client(), new Operation.Put(TASK_CHANNEL, value.array()), result -> {});
  }

  private ClientCore drawClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  private void submitIncrement(
      ClientCore client,
      List<ObjectName> keys,
      List<ObjectName> putChannels,
      Worker.@Nullable Handler handler,
      Runnable onCompleted) {
    Call call = new Call(BUNDLE_ID, Increment.CODEC.encode(new Increment(keys, putChannels)));
    List<ObjectName> predictedChannels = pattern == KeyPattern.PUT_LOOP ? List.of() : putChannels;
    submitOperation(
        client,
        new Operation.Transact(
            call,
            keys,
            handler == null ? List.of() : List.of(handler.deliveryId),
            predictedChannels),
        handler,
        result -> {
          recordValues(keys, (Result.Returned) result);
          onCompleted.run();
        });
  }

  private void submitOperation(ClientCore client, Operation operation, Consumer<Result> onResult) {
    submitOperation(client, operation, null, onResult);
  }

  /** With a {@code handler}, {@code operation} is sent like the {@code dosync} of a consumer. */
  private void submitOperation(
      ClientCore client,
      Operation operation,
      Worker.@Nullable Handler handler,
      Consumer<Result> onResult) {
    var unused =
        client.submit(
            operation,
            operation instanceof Operation.Transact ? BUNDLE : null,
            ClientCore.NO_TIMEOUT,
            new ResultHandler() {
              @Override
              public void handleResult(Result result) {
                if (result instanceof Result.Failed) {
                  failRun("a request ended in " + result);
                } else {
                  onResult.accept(result);
                }
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                if (handler == null) {
                  failRun("a request failed: " + failure);
                } else {
                  handler.handleFailure(failure);
                }
              }

              @Override
              public boolean failsFast() {
                return handler != null;
              }

              @Override
              public boolean areKeysPredicted() {
                return handler != null;
              }
            });
  }

  private void failRun(String message) {
    scheduler.fail(new SimulationFailure(message));
  }

  private void recordValues(List<ObjectName> keys, Result.Returned result) {
    List<Long> values = Counts.CODEC.decode(result.value()).values();
    for (int index = 0; index < keys.size(); index++) {
      BitSet seenValues = valuesByKey.computeIfAbsent(keys.get(index), unused -> new BitSet());
      int value = Math.toIntExact(values.get(index));
      if (seenValues.get(value)) {
        failRun(keys.get(index) + " returned " + value + " twice");
      }
      seenValues.set(value);
    }
  }

  /** Checks that no write is lost. All tasks must have completed. */
  void checkValues() {
    valuesByKey.forEach(
        (key, values) -> {
          // Swaps of the counter follow the completion of their tasks, so some may be in flight.
          if (!key.equals(COUNTER) && values.nextClearBit(1) < values.length()) {
            throw new SimulationFailure(key + " never returned " + values.nextClearBit(1));
          }
        });
  }

  /** Reads the parcel of each task, and acknowledges the task in a transaction on its keys. */
  private final class Worker implements WindowHandler {
    private final ClientCore client;
    private final OutageBackoff backoff = new OutageBackoff();

    Worker(ClientCore client) {
      this.client = client;
    }

    @Override
    public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
      long index = ByteBuffer.wrap(delivery.value()).getLong(INDEX_OFFSET);
      Handler handler = new Handler(delivery.id(), requireNonNull(queuedTasks.get(index)).task());
      if (delivery.deliveryCount() == 1) {
        handler.readParcel();
      } else {
        submitOperation(
            client, new Operation.StartAttempt(delivery.id()), result -> handler.readParcel());
      }
    }

    /** The work on one delivery. Like a consumer, it postpones a task that needs a lost shard. */
    private final class Handler implements ReadHandler {
      final DeliveryId deliveryId;
      private final Task task;

      Handler(DeliveryId deliveryId, Task task) {
        this.deliveryId = deliveryId;
        this.task = task;
      }

      void readParcel() {
        client.read(task.keys().get(0), ClientCore.NO_TIMEOUT, this);
      }

      @Override
      public boolean failsFast() {
        return true;
      }

      @Override
      public void handleObject(@Nullable StoredObject parcel) {
        submitIncrement(client, task.keys(), task.putChannels(), this, this::finishTask);
      }

      private void finishTask() {
        requireNonNull(queuedTasks.remove(task.index())).onCompleted().run();
        if (task.index() % 3 != 0) {
          submitIncrement(client, List.of(COUNTER), List.of(), null, () -> {});
        }
      }

      @Override
      public void handleFailure(RequestFailure failure) {
        if (failure.kind() != RequestFailure.Kind.SHARD_UNREACHABLE) {
          failRun("a handler failed: " + failure);
          return;
        }
        var unused = backoff.recordRefusal(scheduler.getTime());
        submitOperation(
            client, new Operation.Postpone(deliveryId, backoff.getDelayMillis()), result -> {});
      }
    }

    @Override
    public void handleDrained() {
      failRun("the channel of tasks has ended");
    }

    @Override
    public void handleClosed() {}

    @Override
    public void handleFailure(RequestFailure failure) {
      failRun("a consumer failed: " + failure);
    }
  }
}
