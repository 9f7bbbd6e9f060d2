package lockstep.simulation.workload;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lockstep.checker.Effect;
import lockstep.checker.ViolationException;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.workload.Program.ValidatorChange;
import lockstep.simulation.workload.WorkloadProfile.Channel;

/** Builds one random transaction, submits it and records its outcome. */
final class TransactionBuilder {
  final List<Key> writtenKeys = new ArrayList<>();
  final List<Channel> putChannels = new ArrayList<>();
  private final ClientContext context;
  private final Scheduler scheduler;
  private final WorkloadProfile profile;
  final long id;
  private final List<Program.Step> steps = new ArrayList<>();
  private final List<Effect> effects = new ArrayList<>();
  private final Map<Long, Boolean> isWriteCertainByKey = new LinkedHashMap<>();
  private final Set<ObjectName> predictedKeys = new LinkedHashSet<>();
  private final Set<ObjectName> predictedChannels = new LinkedHashSet<>();
  private final List<DeliveryId> deliveries = new ArrayList<>();
  private boolean isThrowing;
  private boolean usesBundle = true;

  TransactionBuilder(ClientContext context) {
    this.context = context;
    scheduler = context.scheduler;
    profile = context.profile;
    id = context.history.takeId();
  }

  void addRead(Key key) {
    steps.add(new Program.Read(key));
    predictKey(key);
  }

  void addWrite(Key key) {
    ValidatorChange change =
        switch (scheduler.getRandom().nextInt(20)) {
          case 0 -> ValidatorChange.SET;
          case 1 -> ValidatorChange.CLEAR;
          default -> ValidatorChange.KEEP;
        };
    steps.add(new Program.Write(key, change));
    isWriteCertainByKey.put(key.id(), true);
    writtenKeys.add(key);
    predictKey(key);
  }

  /** Writes {@code keys}, all predicted, with built-in code and no validator, so it cannot fail. */
  void addPredictedWrites(List<Key> keys) {
    usesBundle = false;
    for (Key key : keys) {
      steps.add(new Program.Write(key, ValidatorChange.KEEP));
      isWriteCertainByKey.put(key.id(), true);
      predictedKeys.add(key.name());
    }
  }

  void addTtl(Program.SetTtl step) {
    steps.add(step);
    predictedKeys.add(step.name());
  }

  void addRandomSteps() {
    for (int count = scheduler.getRandom().nextInt(1, 5); count > 0; count--) {
      switch (scheduler.getRandom().nextInt(16)) {
        case 0, 1, 2, 3, 4 -> addRead(profile.selectKey());
        case 5, 6 -> addSelectedWrite();
        case 7 -> {
          Key key = profile.selectKey();
          steps.add(new Program.SetMetadata(key));
          predictKey(key);
        }
        default -> addWrite(profile.selectKey());
      }
    }
    while (scheduler.drawBoolean(profile.transactionalPutProbability) && !context.isFinishing) {
      addPut(profile.selectChannel());
    }
    if (scheduler.drawBoolean(0.03)) {
      isThrowing = true;
      steps.add(new Program.Throw());
    }
  }

  private void addSelectedWrite() {
    Key selector = profile.selectKey();
    List<Key> candidates = List.of(profile.selectKey(), profile.selectKey(), profile.selectKey());
    steps.add(new Program.WriteSelected(selector, candidates));
    candidates.forEach(candidate -> isWriteCertainByKey.putIfAbsent(candidate.id(), false));
    predictKey(selector);
  }

  private void addPut(Channel channel) {
    long value = HistoryRecorder.convertToValue(channel, context.history.takeId());
    putChannels.add(channel);
    Effect.Put put = profile.drawPut(channel, value, /* isPipelined= */ false);
    steps.add(new Program.Put(channel.name(), put));
    effects.add(put);
    if (scheduler.drawBoolean(profile.keyPredictionProbability)) {
      predictedChannels.add(channel.name());
    }
  }

  void addAck(DeliveryId delivery, long value) {
    int stepIndex = scheduler.getRandom().nextInt(steps.size() + 1);
    steps.add(stepIndex, new Program.Acknowledge(deliveries.size()));
    deliveries.add(delivery);
    effects.add(new Effect.Ack(value, delivery.attempt()));
  }

  private void predictKey(Key key) {
    if (scheduler.drawBoolean(profile.keyPredictionProbability)) {
      predictedKeys.add(key.name());
      if (key.mirror() != null && scheduler.drawBoolean(profile.keyPredictionProbability)) {
        predictedKeys.add(key.mirror());
      }
    }
  }

  /** Runs {@code handler} if the outcome will never be known. */
  void setUnknownOutcomeHandler(Runnable handler) {
    context.unknownOutcomeHandlers.put(id, handler);
  }

  /** Submits the transaction, and passes its result to {@code onResult} after recording it. */
  void submitTransaction(Consumer<Result> onResult) {
    isWriteCertainByKey.forEach((key, isCertain) -> effects.add(new Effect.Write(key, isCertain)));
    byte[] bundle = usesBundle ? profile.selectBundle() : null;
    boolean isRefused = bundle != null && bundle[0] == ProgramEvaluator.REFUSED_BUNDLE_MARKER;
    Program program = new Program(id, steps, profile.drawPaddingBytes(id));
    Call call =
        new Call(bundle == null ? null : BundleId.compute(bundle), Program.CODEC.encode(program));
    Operation operation =
        new Operation.Transact(
            call,
            List.copyOf(predictedKeys),
            deliveries,
            List.copyOf(predictedChannels),
            /* isOrdered= */ steps.size() == 1 && predictedKeys.size() == 1 && id % 3 == 0);
    scheduler.trace("client", context.clientId, "submits", program, operation);
    context.submitOperation(
        id,
        effects,
        operation,
        bundle,
        context.drawTimeout(),
        result -> {
          recordResult(result, isRefused);
          onResult.accept(result);
        });
  }

  private void recordResult(Result result, boolean isRefused) {
    if (result instanceof Result.Returned returned && !isThrowing && !isRefused) {
      Program.Output output = Program.Output.CODEC.decode(returned.value());
      if (output.operationId() != id) {
        throw ClientContext.createUnexpectedResult(id, output);
      }
      if (!output.mismatchedMirrorIds().isEmpty() && !context.history.allowsLostWrites) {
        throw new ViolationException("atomicity", "a key and its mirror differ in " + output);
      }
      context.recordCommit(id, output.accesses(), output.refusedValues());
    } else if (result instanceof Result.NotApplied
        || (result instanceof Result.Failed failed && isExpected(failed, isRefused))) {
      context.recordNotApplied(id);
    } else {
      throw ClientContext.createUnexpectedResult(id, result);
    }
  }

  private boolean isExpected(Result.Failed failure, boolean isRefused) {
    return switch (failure.kind()) {
      case THROWN -> isThrowing || id % ProgramRun.REJECTED_WRITER_DIVISOR == 0;
      case FUNCTION_REJECTED ->
          isRefused || putChannels.stream().anyMatch(Channel::canBeUnbuffered);
      case DELIVERY_REVOKED -> !deliveries.isEmpty();
      case NOT_FOUND ->
          steps.stream().anyMatch(Program.SetTtl.class::isInstance)
              || putChannels.stream().anyMatch(Channel::isTemporary);
      case LIMIT_EXCEEDED, FORBIDDEN -> false;
    };
  }
}
