package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.wire.FormatVersion;

/**
 * Opens or deletes a topic, or creates or deletes a subscription.
 *
 * <p>From version 5 on, one request to the coordinator decides the outcome, and changes all
 * partitions. The requests to the other parts then only repair what version 4 or a forced recovery
 * has left, so they skip lost shards. In version 4 they make the change, so the failure of one
 * leaves the outcome unknown.
 */
final class TopicProcedure implements Cancellable {
  private static final Result DONE = new Result.Done();

  private final ClientCore core;
  private final TopicName name;
  private final boolean isCoordinated;
  private final long timeoutNanos;
  private final ResultHandler handler;

  // Guarded by this object's monitor.
  private final List<Cancellable> requests = new ArrayList<>();
  private boolean isCancelled;

  TopicProcedure(
      ClientCore core, Operation.UseTopic use, long timeoutNanos, ResultHandler handler) {
    this.core = core;
    this.timeoutNanos = timeoutNanos;
    this.handler = handler;
    isCoordinated = core.getClusterVersion() >= FormatVersion.VERSION_5;
    name = requireNonNull(TopicName.parse(use.channel()));
    if (use.request() instanceof TopicRequest.Open open) {
      openTopic(open);
    } else if (use.request() instanceof TopicRequest.Subscribe subscription) {
      subscribe(subscription);
    } else if (name.kind() == TopicName.Kind.TOPIC) {
      deleteTopic();
    } else {
      unsubscribe();
    }
  }

  /** The partition count in the name of an {@link TopicRequest.Open} has no meaning. */
  static boolean isNeeded(Operation.UseTopic use) {
    boolean isDeletion = use.request() instanceof TopicRequest.Delete;
    return TopicName.isTopic(use.channel())
        ? isDeletion || use.request() instanceof TopicRequest.Open
        : TopicName.isSubscription(use.channel())
            && (isDeletion || use.request() instanceof TopicRequest.Subscribe);
  }

  private void openTopic(TopicRequest.Open open) {
    submitFirstStep(
        name.toDescriptor().toObjectName(),
        open,
        createFirstHandler(
            opened -> {
              TopicSettings settings = ((Result.TopicOpened) opened).settings();
              TopicName topic = TopicName.ofTopic(name.topic(), settings.partitionCount());
              TopicRequest creation = new TopicRequest.CreatePartition(settings);
              if (isCoordinated) {
                repairParts(
                    topic, creation, createLaterHandler(() -> handler.handleResult(opened)));
              } else {
                submitToParts(
                    topic, creation, createLaterHandler(() -> confirmTopic(open, settings)));
              }
            }));
  }

  /** In version 4, a deletion may have removed the descriptor before the partitions existed. */
  private void confirmTopic(TopicRequest.Open open, TopicSettings settings) {
    Runnable deletePartitions =
        () ->
            submitToParts(
                TopicName.ofTopic(name.topic(), settings.partitionCount()),
                new TopicRequest.Delete(),
                createLaterHandler(() -> openTopic(open)));
    Runnable comparePartitionCount =
        () ->
            compareSettings(
                new TopicRequest.Open(settings.partitionCount(), null, null),
                () -> openTopic(open),
                deletePartitions);
    compareSettings(
        new TopicRequest.Open(
            settings.partitionCount(), settings.retentionMillis(), settings.maxBytes()),
        () -> handler.handleResult(new Result.TopicOpened(settings)),
        comparePartitionCount);
  }

  private void compareSettings(TopicRequest.Open open, Runnable onMatch, Runnable onMismatch) {
    ResultHandler next = createLaterHandler(onMatch);
    submitToDescriptor(
        open,
        createHandler(
            result -> {
              if (hasFailed(result, FailureKind.FUNCTION_REJECTED)) {
                onMismatch.run();
              } else {
                next.handleResult(result);
              }
            },
            next::handleFailure));
  }

  private void deleteTopic() {
    TopicRequest deletion = new TopicRequest.DeleteDescriptor(name.partitionCount());
    if (isCoordinated) {
      submitFirstStep(
          name.toDescriptor().toObjectName(),
          deletion,
          createFirstHandler(done -> deleteLeftovers()));
    } else {
      ResultHandler last = createLaterHandler(() -> handler.handleResult(DONE));
      submitToParts(
          name,
          new TopicRequest.Delete(),
          createFirstHandler(done -> submitToDescriptor(deletion, last)));
    }
  }

  /** Partition 0 goes first in version 4 too, so that it alone decides a limit. */
  private void subscribe(TopicRequest.Subscribe subscription) {
    ObjectName firstFeed = name.listFeeds().get(0);
    ResultHandler last = createLaterHandler(() -> handler.handleResult(DONE));
    if (!isCoordinated) {
      submitFirstStep(
          firstFeed,
          subscription,
          createFirstHandler(done -> submitToParts(name, subscription, last)));
      return;
    }
    Runnable repair = () -> repairParts(name, subscription, last);
    Runnable create =
        () -> submitFirstStep(firstFeed, subscription, createFirstHandler(done -> repair.run()));
    core.selectReachable(
        name.listFeeds(),
        feeds -> {
          if (feeds.isEmpty() || feeds.contains(firstFeed)) {
            create.run();
          } else {
            findFeed(feeds, repair, create);
          }
        });
  }

  /** Any of {@code feeds} that exists proves that the coordinator has accepted the subscription. */
  private void findFeed(List<ObjectName> feeds, Runnable onPresence, Runnable onAbsence) {
    AtomicInteger pendingCount = new AtomicInteger(feeds.size());
    AtomicBoolean isFound = new AtomicBoolean();
    Runnable countMiss =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            onAbsence.run();
          }
        };
    Consumer<Result> onResult =
        result -> {
          if (result instanceof Result.Failed) {
            countMiss.run();
          } else if (!isFound.getAndSet(true)) {
            onPresence.run();
          }
        };
    for (ObjectName feed : feeds) {
      submit(
          new Operation.GetStatistics(feed), createHandler(onResult, failure -> countMiss.run()));
    }
  }

  private void unsubscribe() {
    TopicRequest deletion = new TopicRequest.Delete();
    if (isCoordinated) {
      submitFirstStep(
          name.listFeeds().get(0), deletion, createFirstHandler(done -> deleteLeftovers()));
    } else {
      submitToParts(name, deletion, handler);
    }
  }

  /** The deletion is complete, whatever becomes of the parts that its coordinator did not have. */
  private void deleteLeftovers() {
    repairParts(
        name,
        new TopicRequest.Delete(),
        ResultHandler.onCompletion(() -> handler.handleResult(DONE)));
  }

  /** Sends {@code request} to the reachable parts that are no coordinators. */
  private void repairParts(TopicName handle, TopicRequest request, ResultHandler next) {
    List<ObjectName> parts =
        FanOut.listParts(handle).stream()
            .filter(part -> !TopicName.getCoordinatorName(part).equals(part))
            .toList();
    Operation.UseTopic use = new Operation.UseTopic(handle.toObjectName(), request);
    core.selectReachable(
        parts, reachable -> addRequest(new FanOut(core, use, reachable, timeoutNanos, next)));
  }

  /** A shard that still has version 4 would apply {@code request} only to {@code target}. */
  private void submitFirstStep(ObjectName target, TopicRequest request, ResultHandler next) {
    Runnable send = () -> submit(new Operation.UseTopic(target, request), next);
    if (!isCoordinated) {
      send.run();
      return;
    }
    submit(
        new Operation.UseTopic(target, new TopicRequest.AwaitCoordinator()),
        createHandler(
            result -> send.run(), failure -> next.handleFailure(FanOut.removeResolution(failure))));
  }

  private void submitToDescriptor(TopicRequest request, ResultHandler next) {
    submit(new Operation.UseTopic(name.toDescriptor().toObjectName(), request), next);
  }

  private void submitToParts(TopicName handle, TopicRequest request, ResultHandler next) {
    Operation.UseTopic use = new Operation.UseTopic(handle.toObjectName(), request);
    addRequest(new FanOut(core, use, FanOut.listParts(handle), timeoutNanos, next));
  }

  private void submit(Operation operation, ResultHandler next) {
    addRequest(core.submit(operation, null, timeoutNanos, next));
  }

  private synchronized void addRequest(Cancellable request) {
    requests.add(request);
    if (isCancelled) {
      request.cancel();
    }
  }

  @Override
  public synchronized void cancel() {
    isCancelled = true;
    requests.forEach(Cancellable::cancel);
  }

  /** For the first step of a change, whose refusal or failure is that of the whole procedure. */
  private ResultHandler createFirstHandler(Consumer<Result> onSuccess) {
    return createHandler(
        result -> {
          if (result instanceof Result.Failed) {
            handler.handleResult(result);
          } else {
            onSuccess.accept(result);
          }
        },
        failure ->
            handler.handleFailure(
                isCoordinated || failure.resolution() == null
                    ? failure
                    : FanOut.createPartialFailure(failure.message())));
  }

  /** For a step after one that may have had an effect. */
  private ResultHandler createLaterHandler(Runnable onSuccess) {
    return createHandler(
        result -> {
          if (result instanceof Result.Failed refusal) {
            handler.handleFailure(FanOut.createPartialFailure(refusal.message()));
          } else {
            onSuccess.run();
          }
        },
        failure -> handler.handleFailure(FanOut.createPartialFailure(failure.message())));
  }

  private static boolean hasFailed(Result result, FailureKind kind) {
    return result instanceof Result.Failed failed && failed.kind() == kind;
  }

  private static ResultHandler createHandler(
      Consumer<Result> onResult, Consumer<RequestFailure> onFailure) {
    return new ResultHandler() {
      @Override
      public void handleResult(Result result) {
        onResult.accept(result);
      }

      @Override
      public void handleFailure(RequestFailure failure) {
        onFailure.accept(failure);
      }
    };
  }
}
