package lockstep.sandbox.transaction;

import clojure.lang.Associative;
import java.util.List;
import lockstep.function.DecodedCall;
import lockstep.function.LinkedBundle;
import lockstep.function.StoredBindings;
import lockstep.protocol.Call;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.value.CodedValue;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** The code of one call, as the sandbox has loaded it. */
public interface CallRuntime {
  /**
   * Decodes the call itself, or a stored validator, which may belong to another bundle.
   *
   * @throws BundleNotLoadedException if the bundle of {@code call} is not loaded
   */
  DecodedCall decodeCall(Call call);

  /** Encodes {@code values}, which may be closures, against the bundle of the call. */
  Call encodeCall(@Nullable Object[] values, @Nullable Associative bindings);

  /** Returns those of the bundle of {@code validator}, or of the call's bundle if that is null. */
  StoredBindings getStoredBindings(@Nullable Call validator);

  /** Returns the bundle of {@code validator}, which has been decoded. */
  LinkedBundle getBundle(Call validator);

  /** Returns {@code exception}, which {@code validator} threw, as the call's bundle sees it. */
  Throwable convertException(Throwable exception, Call validator);

  @Nullable Object decodeValue(byte[] bytes);

  byte[] encodeValue(@Nullable Object value);

  /** Encodes {@link lockstep.function.CallerOutputs}, whatever they hold. */
  byte[] encodeOutputs(List<List<?>> outputs);

  /** As {@link #decodeValue}, for the value of {@code name}, which may be cached. */
  @Nullable Object decodeState(ObjectName name, byte[] bytes);

  CodedValue encodeAndClassify(@Nullable Object value);

  /** Encodes the new {@code value} of an object whose stored value has {@code storedLength}. */
  CodedValue encodeState(ObjectName name, @Nullable Object value, int storedLength);

  /** Returns the codec with the classes of the call's bundle. */
  ValueCodec getValueCodec();

  /** Returns how many keys the latest complete run of this code used, or 0. It is only a hint. */
  int getLatestKeyCount();

  void recordKeyCount(int keyCount);

  /** Returns the failure for anything that a run throws, the sandbox's own errors included. */
  Result.Failed describeFailure(Throwable thrown);
}
