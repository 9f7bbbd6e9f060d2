package lockstep.simulation.workload;

import java.util.List;
import lockstep.checker.Effect;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.Version;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TimeToLive;
import lockstep.wire.Codec;
import lockstep.wire.Tag;

/**
 * The payload of a call, which {@link ProgramEvaluator} runs in place of a Clojure function.
 *
 * @param paddingBytes added to each written value
 */
record Program(long operationId, List<Step> steps, int paddingBytes) {
  static final Codec<Program> CODEC = Codec.of(Program.class);

  /** What a write does to the object's validator. */
  enum ValidatorChange {
    KEEP,
    SET,
    CLEAR
  }

  /** One action of a program. */
  sealed interface Step {}

  @Tag(0)
  record Read(Key key) implements Step {}

  @Tag(1)
  record Write(Key key, ValidatorChange validatorChange) implements Step {}

  /** Writes the candidate that the version number of {@code selector} selects. */
  @Tag(2)
  record WriteSelected(Key selector, List<Key> candidates) implements Step {}

  /** Replaces the metadata of {@code key}, if it exists, and keeps its value. */
  @Tag(3)
  record SetMetadata(Key key) implements Step {}

  @Tag(4)
  record Acknowledge(int deliveryIndex) implements Step {}

  @Tag(5)
  record Put(ObjectName channel, Effect.Put effect) implements Step {}

  @Tag(6)
  record Throw() implements Step {}

  /** Sets a TTL. The value of the object is one byte, which is 1 if that is limited. */
  @Tag(70)
  record SetTtl(ObjectName name, TimeToLive ttl, boolean isCreation) implements Step {}

  /**
   * The value of a key.
   *
   * @param hasValidator whether the object must have a validator
   */
  record Value(Version version, boolean hasValidator, int paddingHash, byte[] padding) {
    static final Codec<Value> CODEC = Codec.of(Value.class);
  }

  /**
   * What a program returns.
   *
   * @param mismatchedMirrorIds the keys whose mirror did not agree with their value
   */
  record Output(
      long operationId,
      List<Access> accesses,
      List<Long> refusedValues,
      List<Long> mismatchedMirrorIds) {
    static final Codec<Output> CODEC = Codec.of(Output.class);
  }
}
