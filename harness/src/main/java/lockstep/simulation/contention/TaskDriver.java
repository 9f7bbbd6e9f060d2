package lockstep.simulation.contention;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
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
  private static final ObjectName TASK_CHANNEL = ObjectName.of(KeyPattern.CHANNEL_TAG);
  private static final ObjectName COUNTER = ObjectName.of("counter");
  private static final int TASK_BYTES = 300;

  /** So large that a task never waits for a worker. */
  private static final int WINDOW_SIZE = 1 << 16;

  private record Task(List<ObjectName> keys, boolean swapsCounter, Runnable onCompleted) {}

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final KeyPattern pattern;
  private final List<ClientCore> clients;

  /** The counter values that each key has returned. Each must occur once. */
  private final Map<ObjectName, BitSet> valuesByKey = new HashMap<>();

  /** The tasks whose values are in the channel. Each delivery stands for the oldest. */
  private final ArrayDeque<Task> queuedTasks = new ArrayDeque<>();

  private int keyGeneration;
  private long taskCount;

  TaskDriver(
      Scheduler scheduler, SplittableRandom random, KeyPattern pattern, List<ClientCore> clients) {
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
                client -> client.openWindow(channel, new Worker(client)).setSize(WINDOW_SIZE));
          }
        });
  }

  void replaceHotKeys() {
    keyGeneration++;
  }

  /** Draws the next task, and returns the action that starts it. */
  Runnable drawTask(Runnable onCompleted) {
    long index = taskCount++;
    List<ObjectName> keys = pattern.drawKeys(random, index, keyGeneration);
    List<ObjectName> putChannels = pattern.drawPutChannels(random);
    ClientCore client = drawClient();
    if (pattern != KeyPattern.TASK) {
      return () -> submitIncrement(client, keys, putChannels, List.of(), onCompleted);
    }
    return () -> {
      queuedTasks.add(new Task(keys, index % 3 != 0, onCompleted));
      byte[] value = new byte[TASK_BYTES];
      value[0] = 1;
      submitOperation(client, new Operation.Put(TASK_CHANNEL, value), result -> {});
    };
  }

  private ClientCore drawClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  private void submitIncrement(
      ClientCore client,
      List<ObjectName> keys,
      List<ObjectName> putChannels,
      List<DeliveryId> deliveries,
      Runnable onCompleted) {
    Call call = new Call(BUNDLE_ID, Increment.CODEC.encode(new Increment(keys, putChannels)));
    List<ObjectName> predictedChannels = pattern == KeyPattern.PUT_LOOP ? List.of() : putChannels;
    submitOperation(
        client,
        new Operation.Transact(call, keys, deliveries, predictedChannels),
        result -> {
          recordValues(keys, (Result.Returned) result);
          onCompleted.run();
        });
  }

  private void submitOperation(ClientCore client, Operation operation, Consumer<Result> onResult) {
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
                failRun("a request failed: " + failure);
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

    Worker(ClientCore client) {
      this.client = client;
    }

    @Override
    public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
      Task task = queuedTasks.remove();
      client.read(
          task.keys().get(0),
          ClientCore.NO_TIMEOUT,
          new ReadHandler() {
            @Override
            public void handleObject(@Nullable StoredObject parcel) {
              submitIncrement(
                  client, task.keys(), List.of(), List.of(delivery.id()), () -> finishTask(task));
            }

            @Override
            public void handleFailure(RequestFailure failure) {
              failRun("a read failed: " + failure);
            }
          });
    }

    private void finishTask(Task task) {
      task.onCompleted().run();
      if (task.swapsCounter()) {
        submitIncrement(client, List.of(COUNTER), List.of(), List.of(), () -> {});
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
