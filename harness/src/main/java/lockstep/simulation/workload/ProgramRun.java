package lockstep.simulation.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import lockstep.checker.Effect;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.Version;
import lockstep.checker.ViolationException;
import lockstep.evaluation.AccessCheck;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.Envelope;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.simulation.workload.Program.ValidatorChange;
import lockstep.simulation.workload.Program.Value;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** One run of a {@link Program}. */
final class ProgramRun {
  static final Codec<Long> LONG_CODEC = Codec.of(Long.class);

  /** A validator rejects the values whose writer id is a multiple of this. */
  static final int REJECTED_WRITER_DIVISOR = 7;

  /** Ends the run early with {@code evaluation}. */
  private static final class EarlyExit extends Exception {
    private static final long serialVersionUID = 1;
    private final transient Evaluation evaluation;

    EarlyExit(Evaluation evaluation) {
      super(null, null, false, false);
      this.evaluation = evaluation;
    }

    EarlyExit(FailureKind kind, String message) {
      this(new Evaluation.Failed(new Result.Failed(kind, message)));
    }
  }

  private final Evaluator evaluator;
  private final @Nullable BundleId bundleId;
  private final Program program;
  private final TransactionInput input;
  private final Map<Long, Access> accesses = new LinkedHashMap<>();
  private final Map<ObjectName, Evaluation.Write> writes = new LinkedHashMap<>();
  private final List<Integer> acknowledgedDeliveries = new ArrayList<>();
  private final List<Evaluation.Put> puts = new ArrayList<>();
  private final List<Long> refusedValues = new ArrayList<>();
  private final List<Long> mismatchedMirrorIds = new ArrayList<>();

  ProgramRun(Evaluator evaluator, Call call, TransactionInput input) {
    this.evaluator = evaluator;
    this.bundleId = call.bundleId();
    this.program = Program.CODEC.decode(call.payload());
    this.input = input;
  }

  /** Returns the version of {@code key} that {@code object}, which is null if absent, holds. */
  static Version decodeVersion(Key key, @Nullable StoredObject object) {
    if (object == null) {
      return new Version(key.id(), 0, 0);
    }
    Value value = decodeValue(key, object.value());
    if (value.hasValidator() != (object.validator() != null)) {
      throw new ViolationException("stored object", key + " holds " + value + " in " + object);
    }
    return value.version();
  }

  static Value decodeValue(Key key, byte[] bytes) {
    Value value = Value.CODEC.decode(bytes);
    if (value.version().key() != key.id()
        || value.paddingHash() != Arrays.hashCode(value.padding())) {
      throw new ViolationException("stored object", key + " holds " + value);
    }
    return value;
  }

  Evaluation runProgram() {
    try {
      for (Program.Step step : program.steps()) {
        runStep(step);
      }
    } catch (EarlyExit exit) {
      return exit.evaluation;
    }
    Program.Output output =
        new Program.Output(
            program.operationId(),
            List.copyOf(accesses.values()),
            refusedValues,
            mismatchedMirrorIds);
    return new Evaluation.Completed(
        List.copyOf(writes.values()),
        acknowledgedDeliveries,
        puts,
        Program.Output.CODEC.encode(output));
  }

  private void runStep(Program.Step step) throws EarlyExit {
    if (step instanceof Program.Read read) {
      readKey(read.key());
    } else if (step instanceof Program.Write write) {
      writeKey(write.key(), write.validatorChange());
    } else if (step instanceof Program.WriteSelected write) {
      int index = (int) (readKey(write.selector()).number() % write.candidates().size());
      writeKey(write.candidates().get(index), ValidatorChange.KEEP);
    } else if (step instanceof Program.SetTtl setTtl) {
      setTtl(setTtl);
    } else if (step instanceof Program.SetMetadata setMetadata) {
      setMetadata(setMetadata.key());
    } else if (step instanceof Program.Acknowledge acknowledge) {
      if (input.isDeliveryRevoked(acknowledge.deliveryIndex())) {
        throw new EarlyExit(FailureKind.DELIVERY_REVOKED, "the delivery was revoked");
      }
      acknowledgedDeliveries.add(acknowledge.deliveryIndex());
    } else if (step instanceof Program.Put put) {
      putValue(put);
    } else {
      throw new EarlyExit(FailureKind.THROWN, "the function threw");
    }
  }

  private @Nullable StoredObject getObject(ObjectName name) throws EarlyExit {
    if (input.isAvailable(name)) {
      AccessCheck access = input.getAccessCheck();
      if (access != null && !access.checkRead(name)) {
        throw new EarlyExit(FailureKind.THROWN, "the read was denied");
      }
      return input.getObject(name);
    }
    List<ObjectName> neededKeys = new ArrayList<>(List.of(name));
    if (program.operationId() % 2 == 0) {
      // Every other program also guesses at keys, some of which it will not use.
      for (Program.Step step : program.steps()) {
        if (step instanceof Program.WriteSelected write) {
          write.candidates().stream()
              .map(Key::name)
              .filter(guess -> !neededKeys.contains(guess) && !input.isAvailable(guess))
              .forEachOrdered(neededKeys::add);
        }
      }
    }
    throw new EarlyExit(new Evaluation.NeedsKeys(neededKeys, List.of()));
  }

  private Version readKey(Key key) throws EarlyExit {
    Version version = decodeVersion(key, getObject(key.name()));
    if (key.mirror() != null) {
      StoredObject mirror = getObject(key.mirror());
      boolean isExpected =
          version.number() % 2 == 0 ? mirror == null : decodeVersion(key, mirror).equals(version);
      if (!isExpected) {
        mismatchedMirrorIds.add(key.id());
      }
    }
    accesses.putIfAbsent(key.id(), new Access(version, false));
    return version;
  }

  private void writeKey(Key key, ValidatorChange validatorChange) throws EarlyExit {
    Version previous = readKey(key);
    StoredObject object = getObject(key.name());
    Call validator =
        switch (validatorChange) {
          case KEEP -> object == null ? null : object.validator();
          case SET -> new Call(bundleId, LONG_CODEC.encode(key.id()));
          case CLEAR -> null;
        };
    if (validator != null) {
      runValidator(validator);
    }
    Version next = new Version(key.id(), previous.number() + 1, program.operationId());
    byte[] metadata = object == null ? null : object.metadata();
    accesses.put(key.id(), new Access(previous, true));
    addWrite(key.name(), createObject(next, object, validator, metadata), true);
    if (key.mirror() != null) {
      addWrite(
          key.mirror(), next.number() % 2 == 0 ? null : createObject(next, null, null, null), true);
    }
  }

  private void runValidator(Call validator) throws EarlyExit {
    if (validator.bundleId() != null && !evaluator.isBundleLoaded(validator.bundleId())) {
      throw new EarlyExit(new Evaluation.NeedsBundle(validator.bundleId()));
    }
    if (program.operationId() % REJECTED_WRITER_DIVISOR == 0) {
      throw new EarlyExit(FailureKind.THROWN, "the validator returned false");
    }
  }

  /** The padding starts as that of {@code previous}, so that many writes are logged as deltas. */
  private StoredObject createObject(
      Version version,
      @Nullable StoredObject previous,
      @Nullable Call validator,
      byte @Nullable [] metadata) {
    byte[] padding = new byte[program.paddingBytes()];
    Arrays.fill(padding, (byte) program.operationId());
    if (previous != null) {
      byte[] kept = Value.CODEC.decode(previous.value()).padding();
      System.arraycopy(kept, 0, padding, 0, Math.min(kept.length, padding.length));
    }
    byte[] value =
        Value.CODEC.encode(
            new Value(version, validator != null, Arrays.hashCode(padding), padding));
    ObjectKind kind = version.key() % 2 == 0 ? ObjectKind.ATOM : ObjectKind.REF;
    return new StoredObject(kind, value, validator, metadata);
  }

  private void setMetadata(Key key) throws EarlyExit {
    readKey(key);
    StoredObject object = getObject(key.name());
    if (object != null && !writes.containsKey(key.name())) {
      byte[] metadata = LONG_CODEC.encode(program.operationId());
      addWrite(
          key.name(),
          new StoredObject(object.kind(), object.value(), object.validator(), metadata),
          false);
    }
  }

  private void setTtl(Program.SetTtl step) throws EarlyExit {
    StoredObject previous = getObject(step.name());
    if (previous == null && !step.isCreation()) {
      throw new EarlyExit(FailureKind.NOT_FOUND, "no object " + step.name());
    }
    byte[] value = {(byte) (step.ttl().isLimited() ? 1 : 0)};
    StoredObject object = new StoredObject(ObjectKind.ATOM, value, null, null);
    boolean isValueChanged = previous == null || !Arrays.equals(previous.value(), value);
    writes.put(step.name(), new Evaluation.Write(step.name(), object, isValueChanged, step.ttl()));
  }

  private void addWrite(ObjectName name, @Nullable StoredObject object, boolean isValueChanged) {
    writes.put(name, new Evaluation.Write(name, object, isValueChanged));
  }

  /** Returns the channel value of {@code put}, in its envelope. */
  @SuppressWarnings("NullAway") // It misses @Nullable on the array parameters of other modules.
  static byte[] encodePut(Effect.Put put) {
    byte[] key = put.orderingKey() == 0 ? null : LONG_CODEC.encode((long) put.orderingKey());
    return new Envelope(TimeUnit.NANOSECONDS.toMillis(put.delayNanos()), key, null)
        .wrapValue(LONG_CODEC.encode(put.value()));
  }

  private void putValue(Program.Put put) throws EarlyExit {
    switch (input.getPutAccess(put.channel())) {
      case OPEN, OPEN_FOR_REQUEUE ->
          puts.add(new Evaluation.Put(put.channel(), encodePut(put.effect())));
      case CLOSED -> refusedValues.add(put.effect().value());
      case NOT_FOUND -> throw new EarlyExit(FailureKind.NOT_FOUND, "no channel " + put.channel());
      case UNBUFFERED ->
          throw new EarlyExit(FailureKind.FUNCTION_REJECTED, "no buffer in " + put.channel());
      case NOT_RESERVED ->
          throw new EarlyExit(new Evaluation.NeedsKeys(List.of(), List.of(put.channel())));
    }
  }
}
