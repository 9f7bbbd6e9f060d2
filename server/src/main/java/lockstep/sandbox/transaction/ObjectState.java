package lockstep.sandbox.transaction;

import clojure.lang.AFunction;
import clojure.lang.Associative;
import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.RT;
import clojure.lang.Util;
import clojure.lang.Var;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Callable;
import lockstep.function.DecodedCall;
import lockstep.function.StoredBindings;
import lockstep.function.StoredCode;
import lockstep.handle.Validator;
import lockstep.protocol.Call;
import lockstep.protocol.CallerLocale;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.sandbox.guard.RunEnvironment;
import lockstep.value.CodedValue;
import lockstep.value.Mutability;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueLimitException;
import org.jspecify.annotations.Nullable;

/** One name as a run sees it: the stored object, decoded on demand, with the run's changes. */
final class ObjectState {
  /**
   * Keeps many writes of one atom linear. Beyond it, a modification in place is not undone, and the
   * commit validates the value again.
   */
  private static final int MAX_SAVED_BYTES = 1 << 20;

  /** What classifying one part of a value counts toward {@link #MAX_SAVED_BYTES}. */
  private static final long BYTES_PER_PART = 2;

  final ObjectName name;

  /** Whether the ref was commuted, after which Clojure forbids setting it. */
  boolean isCommuted;

  /** Whether the ref was written, and so must be validated at the commit. */
  boolean needsValidation;

  private final WorkingSet workingSet;
  private final CallRuntime runtime;
  private final boolean wasPresent;
  private final int storedLength;
  private @Nullable ObjectKind kind;
  private boolean isChanged;
  private boolean isValueChanged;
  private boolean isRecreated;
  private int writeCount;
  private @Nullable TimeToLive newTtl;

  // Each part has an encoded form, a decoded form, or both. A write clears the encoded form.
  private byte @Nullable [] encodedValue;
  private @Nullable Object value;
  private boolean isValueDecoded;
  private @Nullable Call encodedValidator;
  private @Nullable DecodedCall decodedValidator;
  private @Nullable Object validator;
  private @Nullable Associative validatorBindings;
  private byte @Nullable [] encodedMetadata;
  private @Nullable IPersistentMap metadata;

  // The state of saveValidatedValue. It keeps only the bytes of a mutable value.
  private byte @Nullable [] validatedValue;
  private boolean mayBeModified;
  private long savedByteCount;
  private @Nullable Exception realizationFailure;
  private boolean isValidationUnsaved;
  private boolean isValueRestored;
  private Mutability.@Nullable Classification classification;

  /** The stored code that has last read the value, and its copy. A write clears it. */
  private @Nullable StoredCode latestReader;

  private @Nullable Object convertedValue;

  ObjectState(ObjectName name, @Nullable StoredObject stored, WorkingSet workingSet) {
    this.name = name;
    this.workingSet = workingSet;
    this.runtime = workingSet.runtime;
    this.wasPresent = stored != null;
    this.storedLength = stored == null ? 0 : stored.value().length;
    if (stored != null) {
      kind = stored.kind();
      encodedValue = stored.value();
      encodedValidator = stored.validator();
      encodedMetadata = stored.metadata();
    }
  }

  /** Returns the kind of the object, or null if it is absent. */
  @Nullable ObjectKind getKind() {
    return kind;
  }

  /**
   * Creates the object with no validator, metadata or TTL, or deletes it if {@code kind} is null.
   */
  void replaceObject(@Nullable ObjectKind newKind, @Nullable Object initialValue) {
    kind = newKind;
    isRecreated = wasPresent && newKind != null;
    isCommuted = false;
    needsValidation = false;
    setValue(initialValue);
    setValidator(null);
    setMetadata(null);
    setTtl(TimeToLive.UNLIMITED);
  }

  void setTtl(TimeToLive ttl) {
    newTtl = ttl.isLimited() || (wasPresent && kind != null) ? ttl : null;
    isChanged = true;
  }

  /** Returns the TTL that replaces the stored one, or null if that needs no change. */
  @Nullable TimeToLive findNewTtl() {
    return newTtl;
  }

  @Nullable Object getValue() {
    if (!isValueDecoded && encodedValue != null) {
      if (!isValueRestored) {
        workingSet.countRead(name, encodedValue);
      }
      value = runtime.decodeState(name, encodedValue);
      isValueDecoded = true;
    }
    return value;
  }

  /** Returns the value with the classes of {@code reader}. */
  @Nullable Object getConvertedValue(StoredCode reader) {
    // Between two validators, the call may have modified an object that it has written.
    boolean isCurrent =
        isSame(reader, latestReader)
            || (latestReader != null
                && latestReader.hasSameClasses(reader)
                && (encodedValue != null || isValueImmutable()));
    if (!isCurrent) {
      convertedValue = reader.convertFromCaller(getValue(), runtime.getValueCodec());
      latestReader = reader;
    }
    return convertedValue;
  }

  private Mutability.Classification classifyValue() {
    if (classification == null) {
      classification = Mutability.classifyValue(value, /* entersSequences= */ false);
    }
    return classification;
  }

  private boolean isValueImmutable() {
    return classifyValue().mutability() == Mutability.IMMUTABLE;
  }

  void setValue(@Nullable Object newValue) {
    classification = null;
    latestReader = null;
    validatedValue = null;
    mayBeModified = false;
    writeCount++;
    isValidationUnsaved = true;
    value = newValue;
    isValueDecoded = true;
    encodedValue = null;
    isValueChanged = true;
    isChanged = true;
  }

  @Nullable IPersistentMap getMetadata() {
    if (metadata == null && encodedMetadata != null) {
      workingSet.countRead(name, encodedMetadata);
      metadata = (IPersistentMap) runtime.decodeValue(encodedMetadata);
    }
    return metadata;
  }

  void setMetadata(@Nullable IPersistentMap newMetadata) {
    metadata = newMetadata;
    encodedMetadata = null;
    isChanged = true;
  }

  boolean hasValidator() {
    return validator != null || encodedValidator != null;
  }

  void setValidator(@Nullable Object newValidator) {
    validator = newValidator;
    validatorBindings =
        newValidator == null ? null : runtime.getStoredBindings(null).captureBindings(newValidator);
    encodedValidator = null;
    isValidationUnsaved |= encodedValue == null;
    isChanged = true;
  }

  /** Returns the validator's result for {@code candidate}, or true if there is no validator. */
  @Nullable Object callValidator(@Nullable Object candidate) {
    if (!hasValidator()) {
      return true;
    }
    Call stored = encodedValidator;
    if (stored == null) {
      return invokeWithValidatorBindings(candidate);
    }
    if (decodedValidator == null) {
      try {
        decodedValidator = runtime.decodeCall(stored);
        validator = decodedValidator.values()[0];
        validatorBindings = decodedValidator.bindings();
      } catch (BundleNotLoadedException e) {
        workingSet.missingBundle = e.getId();
        throw e;
      }
    }
    @Nullable Object[] values = decodedValidator.values();
    return values.length > 1 && values[1] instanceof String author && workingSet.isForeign(author)
        ? callForeignValidator(author, candidate, stored, decodedValidator)
        : callStoredValidator(candidate, stored, decodedValidator);
  }

  /** No lazy sequence crosses the call, since it would run with the other side's permissions. */
  private @Nullable Object callForeignValidator(
      String author, @Nullable Object candidate, Call stored, DecodedCall decoded) {
    runtime.encodeValue(candidate);
    workingSet.foreignAuthor = author;
    try {
      return RT.booleanCast(callStoredValidator(candidate, stored, decoded));
    } catch (Throwable thrown) {
      var unused = runtime.describeFailure(thrown);
      throw thrown;
    } finally {
      workingSet.foreignAuthor = null;
    }
  }

  private @Nullable Object callStoredValidator(
      @Nullable Object candidate, Call stored, DecodedCall decoded) {
    StoredCode code = new StoredCode(runtime.getBundle(stored), decoded);
    Object convertedCandidate = code.convertFromCaller(candidate, runtime.getValueCodec());
    RunEnvironment environment = RunEnvironment.getCurrent();
    CallerLocale callerLocale = environment.getLocale();
    CallerLocale validatorLocale = code.bundle().getLocale();
    if (validatorLocale == null && callerLocale != null && !code.bundle().hasClasses()) {
      // Few built-in functions read a locale, and the others need no encoding of the candidate.
      int previousReadCount = environment.countLocaleReads();
      Object result = invokeStoredValidator(code, stored, convertedCandidate);
      if (environment.countLocaleReads() == previousReadCount) {
        return result;
      }
    }
    // A validator without a locale, such as one of release 0.3, has the defaults of the server.
    if (!Objects.equals(validatorLocale, callerLocale)) {
      // Encoding realizes the lazy sequences of the candidate, which must see the caller's locale.
      if (!isScalar(candidate)) {
        var unused = tryEncode(candidate);
      }
      environment.replaceLocale(validatorLocale);
    }
    try {
      return invokeStoredValidator(code, stored, convertedCandidate);
    } finally {
      environment.replaceLocale(callerLocale);
    }
  }

  private @Nullable Object invokeStoredValidator(
      StoredCode code, Call stored, @Nullable Object convertedCandidate) {
    RunEnvironment environment = RunEnvironment.getCurrent();
    Object previousCode = environment.replaceStoredCode(code);
    try {
      return invokeWithValidatorBindings(convertedCandidate);
    } catch (Throwable thrown) {
      throw Util.sneakyThrow(runtime.convertException(thrown, stored));
    } finally {
      environment.replaceStoredCode(previousCode);
    }
  }

  private static boolean isScalar(@Nullable Object value) {
    return value == null || value instanceof Number || value instanceof String;
  }

  /** Returns null if {@code newValue}, which the run may yet replace, has no encoding. */
  private @Nullable CodedValue tryEncode(@Nullable Object newValue) {
    try {
      return runtime.encodeState(name, newValue, storedLength);
    } catch (UnencodableValueException | ValueLimitException e) {
      return null;
    }
  }

  /**
   * Saves the value of an atom that its validator has just accepted. The running code still holds
   * that object, and may modify it in place.
   */
  void saveValidatedValue() {
    if (kind != ObjectKind.ATOM || !hasValidator() || !isValidationUnsaved) {
      return;
    }
    isValidationUnsaved = false;
    mayBeModified = !isScalar(value);
    validatedValue = null;
    if (!mayBeModified || savedByteCount >= MAX_SAVED_BYTES) {
      return;
    }
    savedByteCount += BYTES_PER_PART * classifyValue().partCount();
    mayBeModified = !isValueImmutable();
    try {
      // Encoding would realize a lazy sequence earlier than the running code does.
      CodedValue coded =
          classifyValue().mutability() == Mutability.MUTABLE ? tryEncode(value) : null;
      if (coded != null) {
        savedByteCount += coded.bytes().length;
        validatedValue = coded.bytes();
      }
    } catch (Exception e) {
      // The write has taken effect, so no catch may continue with a partly realized sequence.
      realizationFailure = e;
    }
  }

  /** Undoes what a failed operation on an atom with a validator has modified in place. */
  void restoreValidatedValue() {
    byte[] bytes = validatedValue != null ? validatedValue : encodedValue;
    if (kind == ObjectKind.ATOM
        && hasValidator()
        && isValueDecoded
        && bytes != null
        && !isValueImmutable()) {
      isValueRestored = true;
      isValueDecoded = false;
      value = null;
      encodedValue = bytes;
      latestReader = null;
    }
  }

  /** Validates an atom again if its value may have been modified after its last operation. */
  void validateModifiedValue() throws Exception {
    if (realizationFailure != null) {
      throw realizationFailure;
    } else if (mayBeModified && encodedValue == null && hasValidator()) {
      CodedValue coded = encodeValue();
      if (!coded.isPlain()
          && !Arrays.equals(validatedValue, coded.bytes())
          && Mutability.classifyValue(value, /* entersSequences= */ true).mutability()
              != Mutability.IMMUTABLE) {
        validate(value);
      }
    }
  }

  int getWriteCount() {
    return writeCount;
  }

  private @Nullable Object invokeWithValidatorBindings(@Nullable Object candidate) {
    Associative overrides =
        runtime.getStoredBindings(encodedValidator).findOverrides(validatorBindings);
    if (overrides == null) {
      return invokeValidator(validator, candidate);
    }
    // Encoding realizes the lazy sequences of the candidate, which must see the caller's bindings.
    runtime.encodeValue(candidate);
    Var.pushThreadBindings(overrides);
    try {
      return invokeValidator(validator, candidate);
    } catch (Exception e) {
      if (StoredBindings.hasApplicationVar(overrides)) {
        // Encoding realizes the lazy data of the exception, which must see these bindings.
        var unused = runtime.describeFailure(e);
      }
      throw e;
    } finally {
      Var.popThreadBindings();
    }
  }

  /** Throws what Clojure throws if the object's validator refuses {@code candidate}. */
  void validate(@Nullable Object candidate) {
    if (hasValidator()) {
      requireValid(name, () -> callValidator(candidate));
    }
  }

  /** As {@link #validate(Object)}, for a validator that is not installed yet. */
  static void validate(ObjectName name, @Nullable Object newValidator, @Nullable Object candidate) {
    if (newValidator != null) {
      requireValid(name, () -> invokeValidator(newValidator, candidate));
    }
  }

  /** Programs compare the message with Clojure's, so another exception names the object. */
  private static void requireValid(ObjectName name, Callable<@Nullable Object> check) {
    boolean isValid;
    try {
      isValid = RT.booleanCast(check.call());
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      IllegalStateException refusal = new IllegalStateException("Invalid reference state", e);
      refusal.addSuppressed(describeRefusal(name));
      throw refusal;
    }
    if (!isValid) {
      throw new IllegalStateException("Invalid reference state", describeRefusal(name));
    }
  }

  private static IllegalStateException describeRefusal(ObjectName name) {
    IllegalStateException description =
        new IllegalStateException(
            "Invalid reference state: the validator of \"" + name + "\" refused the value");
    description.setStackTrace(new StackTraceElement[0]);
    return description;
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // A malformed call fails with an exception.
  private static @Nullable Object invokeValidator(
      @Nullable Object function, @Nullable Object candidate) {
    return !(function instanceof AFunction) && function instanceof Validator<?> predicate
        ? (Object) ((Validator<Object>) predicate).isValid(candidate)
        : ((IFn) function).invoke(candidate);
  }

  /** Returns whether the stored state must be replaced. */
  boolean needsWrite() {
    return isChanged && (wasPresent || kind != null);
  }

  boolean isRecreated() {
    return isRecreated;
  }

  boolean isValueChanged() {
    return isValueChanged;
  }

  /**
   * Returns the new stored state, or null for a deletion. If the value is {@code result}, it shares
   * its bytes.
   */
  @Nullable StoredObject encode(CodedValue result) {
    if (kind == null) {
      return null;
    }
    if (encodedValue == null) {
      encodedValue = (isSame(value, result.value()) ? result : encodeValue()).bytes();
    }
    if (encodedValidator == null && validator != null) {
      encodedValidator = runtime.encodeCall(listValidatorValues(), validatorBindings);
    }
    if (encodedMetadata == null && metadata != null) {
      encodedMetadata = runtime.encodeValue(metadata);
    }
    return new StoredObject(kind, encodedValue, encodedValidator, encodedMetadata);
  }

  /** A stored validator is the function and, if that had a certificate, its author. */
  private @Nullable Object[] listValidatorValues() {
    String author = workingSet.getPrincipal();
    return author.isEmpty() ? new Object[] {validator} : new Object[] {validator, author};
  }

  /** Returns whether the run has set the value to {@code candidate} itself. */
  boolean hasNewValue(@Nullable Object candidate) {
    return isValueChanged && encodedValue == null && isSame(value, candidate);
  }

  CodedValue encodeValue() {
    return runtime.encodeState(name, value, storedLength);
  }

  static boolean isSame(@Nullable Object first, @Nullable Object second) {
    return first == second;
  }
}
