package lockstep.simulation.eviction;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import lockstep.client.core.ClientCore;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.simulation.environment.SimulationFailure;

/** A client for scripts, each of whose operations on a topic runs the simulation until it ends. */
public final class TopicClient {
  private final Scheduler scheduler;
  private final long timeout;
  private final ClientCore core;
  private final SplittableRandom keyHashes = new SplittableRandom(1);

  public TopicClient(Scheduler scheduler, SimulatedNetwork network, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    timeout = cluster.getProgressTimeout();
    SimulatedProcess process =
        new SimulatedProcess(scheduler, "topic-client", 20 * Scheduler.MICROSECOND);
    core =
        new ClientCore(
            process.createLoop(),
            network.attachProcess(network.addHost("topic-client"), process),
            cluster.getAddresses(),
            scheduler.getRandom().split());
    var unused = core.connect(ClientCore.NO_TIMEOUT);
  }

  public TopicName createTopic(String name, int partitionCount, long retentionMillis) {
    TopicName topic = TopicName.ofTopic(name, partitionCount);
    TopicSettings settings =
        new TopicSettings(partitionCount, retentionMillis, TopicSettings.UNLIMITED_BYTES);
    runRequest(topic.toObjectName(), new TopicRequest.CreatePartition(settings));
    return topic;
  }

  public void deleteTopic(TopicName topic) {
    runRequest(topic.toObjectName(), new TopicRequest.Delete());
  }

  /** Returns whether the put was accepted. */
  public boolean putValue(TopicName topic, int byteCount) {
    ObjectName key = TopicName.createKeyName(topic.toObjectName(), keyHashes.nextLong());
    byte[] value = new byte[byteCount];
    value[0] = 1;
    return runOperation(new Operation.Put(key, value)) instanceof Result.Done;
  }

  /** Returns the count of the values that a subscription from {@code startMillis} would get. */
  public int countValues(TopicName topic, long startMillis) {
    ObjectName subscription = topic.toSubscription("counter").toObjectName();
    runRequest(subscription, new TopicRequest.Subscribe(startMillis));
    Result result = runOperation(new Operation.GetStatistics(subscription));
    runRequest(subscription, new TopicRequest.Delete());
    return ((Result.Statistics) result).statistics().bufferedCount();
  }

  public ClientCore getCore() {
    return core;
  }

  private void runRequest(ObjectName name, TopicRequest request) {
    runUntilAccepted(new Operation.UseTopic(name, request));
  }

  /** Repeats {@code operation} after a refusal or a lost session. */
  public void runUntilAccepted(Operation operation) {
    long deadline = scheduler.getTime() + timeout;
    while (!isAccepted(runOperation(operation))) {
      if (scheduler.getTime() > deadline) {
        throw new SimulationFailure("progress: " + operation + " is refused");
      }
    }
  }

  private static boolean isAccepted(Result result) {
    return result instanceof Result.Done
        || result instanceof Result.TopicOpened
        || result instanceof Result.ChannelOpened;
  }

  public Result runOperation(Operation operation) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    core.submit(
        operation,
        null,
        ClientCore.NO_TIMEOUT,
        new ResultHandler() {
          @Override
          public boolean acceptsRefusal() {
            return true;
          }

          @Override
          public void handleResult(Result received) {
            result.complete(received);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            result.complete(new Result.OutcomeLost());
          }
        });
    if (!scheduler.runUntil(result::isDone, timeout)) {
      throw new SimulationFailure("progress: no answer to " + operation);
    }
    return result.join();
  }
}
