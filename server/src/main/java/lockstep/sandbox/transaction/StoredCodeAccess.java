package lockstep.sandbox.transaction;

import java.util.function.Supplier;
import lockstep.function.StoredCode;
import lockstep.handle.Procedure;
import lockstep.handle.UpdateFunction;
import lockstep.sandbox.guard.RunEnvironment;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values that a stored validator or comparator reads and writes through handles. A run
 * keeps its objects in the classes of {@code caller}, and the stored code has its own.
 */
record StoredCodeAccess(StoredCode code, ValueCodec caller) {
  /** Returns null if the running code can use the classes of the call. */
  static @Nullable StoredCodeAccess findCurrent(CallRuntime runtime) {
    return RunEnvironment.getCurrent().getStoredCode() instanceof StoredCode code
            && code.needsConversion(runtime.getValueCodec())
        ? new StoredCodeAccess(code, runtime.getValueCodec())
        : null;
  }

  @Nullable Object readValue(ObjectState state) {
    return runAs(null, () -> state.getConvertedValue(code));
  }

  /** Runs {@code operation} as the call's code, and returns its result for the stored code. */
  @Nullable Object read(Supplier<@Nullable Object> operation) {
    return runAs(null, () -> code.convertFromCaller(operation.get(), caller));
  }

  /** Returns the {@code arguments} of the stored code as the call would have passed them. */
  @SuppressWarnings("NullAway") // NullAway ignores the nullable type argument of the lambda.
  @Nullable Object[] convertArguments(Procedure procedure, @Nullable Object[] arguments) {
    @Nullable Object[] converted = arguments.clone();
    switch (procedure) {
      case SWAP, SWAP_VALUES, SWAP_VOID, ALTER, COMMUTE, ALTER_METADATA -> {
        UpdateFunction<@Nullable Object> function = value -> update(value, arguments);
        return new Object[] {function};
      }
      default -> {
        for (int index = 0; index < arguments.length; index++) {
          boolean isValidator =
              procedure == Procedure.SET_VALIDATOR || (procedure == Procedure.CREATE && index == 1);
          if (!isValidator) {
            converted[index] = code.convertToCaller(arguments[index], caller);
          }
        }
        return converted;
      }
    }
  }

  private @Nullable Object update(@Nullable Object value, @Nullable Object[] arguments) {
    Object copy = code.convertFromCaller(value, caller);
    return runAs(
        code, () -> code.convertToCaller(Transaction.invokeUpdate(copy, arguments), caller));
  }

  /** A conversion realizes lazy sequences, whose reads need the classes of their own code. */
  private static @Nullable Object runAs(
      @Nullable StoredCode runningCode, Supplier<@Nullable Object> action) {
    RunEnvironment environment = RunEnvironment.getCurrent();
    Object previousCode = environment.replaceStoredCode(runningCode);
    try {
      return action.get();
    } finally {
      environment.replaceStoredCode(previousCode);
    }
  }
}
