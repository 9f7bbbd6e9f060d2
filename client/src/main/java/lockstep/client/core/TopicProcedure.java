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

  private boolean isCoordinated() {
    return core.getClusterVersion() >= FormatVersion.VERSION_5;
  }

  private void openTopic(TopicRequest.Open open) {
    boolean wasCoordinated = isCoordinated();
    submitToDescriptor(
        open,
        createFirstHandler(
            opened -> {
              TopicSettings settings = ((Result.TopicOpened) opened).settings();
              TopicName topic = TopicName.ofTopic(name.topic(), settings.partitionCount());
              TopicRequest creation = new TopicRequest.CreatePartition(settings);
              if (wasCoordinated) {
                repairParts(topic, creation, opened);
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
    if (isCoordinated()) {
      submitToDescriptor(
          deletion, createFirstHandler(done -> repairParts(name, new TopicRequest.Delete(), done)));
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
    boolean wasCoordinated = isCoordinated();
    ObjectName firstFeed = name.listFeeds().get(0);
    Runnable create =
        () ->
            submit(
                new Operation.UseTopic(firstFeed, subscription),
                createFirstHandler(
                    done -> {
                      if (wasCoordinated) {
                        repairParts(name, subscription, done);
                      } else {
                        submitToParts(
                            name,
                            subscription,
                            createLaterHandler(() -> handler.handleResult(done)));
                      }
                    }));
    if (!wasCoordinated) {
      create.run();
      return;
    }
    core.selectReachable(
        name.listFeeds(),
        feeds -> {
          if (feeds.isEmpty() || feeds.contains(firstFeed)) {
            create.run();
          } else {
            findFeed(feeds, create);
          }
        });
  }

  /** Succeeds if one of {@code feeds} exists, which proves that its coordinator has accepted it. */
  private void findFeed(List<ObjectName> feeds, Runnable onAbsence) {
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
            handler.handleResult(DONE);
          }
        };
    for (ObjectName feed : feeds) {
      submit(
          new Operation.GetStatistics(feed), createHandler(onResult, failure -> countMiss.run()));
    }
  }

  private void unsubscribe() {
    TopicRequest deletion = new TopicRequest.Delete();
    if (isCoordinated()) {
      submit(
          new Operation.UseTopic(name.listFeeds().get(0), deletion),
          createFirstHandler(done -> repairParts(name, deletion, done)));
    } else {
      submitToParts(name, deletion, handler);
    }
  }

  /** Sends {@code request} to the parts that are no coordinators, and ends in {@code result}. */
  private void repairParts(TopicName handle, TopicRequest request, Result result) {
    List<ObjectName> parts =
        FanOut.listParts(handle).stream()
            .filter(part -> !TopicName.getCoordinatorName(part).equals(part))
            .toList();
    ResultHandler last = ResultHandler.onCompletion(() -> handler.handleResult(result));
    Operation.UseTopic use = new Operation.UseTopic(handle.toObjectName(), request);
    core.selectReachable(
        parts, reachable -> addRequest(new FanOut(core, use, reachable, timeoutNanos, last)));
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
    boolean isWholeChange = isCoordinated();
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
                isWholeChange || failure.resolution() == null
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
