package lockstep.handle;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a call asks for. The values of a call are the procedure's ordinal, the target handle and
 * then the arguments listed here, so the order of the constants is part of the wire format.
 */
public enum Procedure {
  /** Arguments: a function and its further arguments. Returns the new value. */
  SWAP,

  /** As {@link #SWAP}, but returns a vector of the old and the new value. */
  SWAP_VALUES,

  /** As {@link #SWAP}, but returns nil. */
  SWAP_VOID,
  /** Arguments: the new value. Returns nil. */
  RESET,

  /** Arguments: the new value. Returns a vector of the old and the new value. */
  RESET_VALUES,

  /** Arguments: the expected and the new value. Returns whether the expected one was equal. */
  COMPARE_AND_SET,

  /**
   * Arguments: initial value, validator, metadata and optionally that of {@link #SET_TTL}. Returns
   * whether the object was absent. After a fifth argument, which servers ignore, a client returns
   * the target instead.
   */
  CREATE,

  /** No arguments. Returns nil. */
  DELETE,

  /** Arguments: a validator or nil. Returns nil. */
  SET_VALIDATOR,

  /** Arguments: a value. Returns the result of the stored validator for that value. */
  CALL_VALIDATOR,

  /** Arguments: a function and its further arguments. Returns the new metadata. */
  ALTER_METADATA,

  /** Arguments: the new metadata. Returns nil. */
  RESET_METADATA,
  /** Arguments: the time to live in milliseconds, or nil for no limit. Returns nil. */
  SET_TTL,
  /**
   * Has no target. Arguments: a function of no arguments, the seed of its random numbers, and true,
   * which release 0.4 omits (see {@link PutOptions#allowNilFieldsInKey}). Returns the function's
   * result.
   */
  DOSYNC,

  /** Inside {@link #DOSYNC} only. Arguments and result as for {@link #SWAP}. */
  ALTER,

  /** Inside {@link #DOSYNC} only. Arguments and result as for {@link #SWAP}. */
  COMMUTE,

  /** Inside {@link #DOSYNC} only. Arguments and result as for {@link #RESET}. */
  REF_SET,

  /** Inside {@link #DOSYNC} only. No arguments. Returns nil. */
  ENSURE,

  /**
   * Has no target. Acknowledges the request's one delivery and puts a value, or does neither.
   * Arguments: the channel of the delivery, the channel of the put, and the bytes to put. Returns
   * false if the latter channel is closed.
   */
  MOVE_DELIVERY;

  /** Index of the target handle in the values of a call. */
  public static final int TARGET_INDEX = 1;

  private static final int FIRST_ARGUMENT_INDEX = 2;
  private static final Procedure[] PROCEDURES = values();

  /** Returns whether Clojure allows this operation only while a transaction is running. */
  public boolean requiresDosync() {
    return compareTo(DOSYNC) > 0 && compareTo(ENSURE) <= 0;
  }

  /** Returns whether the result is a vector of the old and the new value. */
  public boolean returnsOldValue() {
    return this == SWAP_VALUES || this == RESET_VALUES;
  }

  /** Returns the arguments that are stored, or compared with what is stored. */
  public List<@Nullable Object> selectStateArguments(@Nullable Object[] arguments) {
    return switch (this) {
      case RESET, RESET_VALUES, COMPARE_AND_SET, RESET_METADATA -> Arrays.asList(arguments);
      case CREATE -> Arrays.asList(arguments[0], arguments[2]);
      default -> List.of();
    };
  }

  /** Returns the values of a call of this procedure. */
  @SuppressWarnings("UnsafeFinalization") // Enum.finalize is empty.
  public @Nullable Object[] toCallValues(
      @Nullable ReferenceHandle<?> target, @Nullable Object[] arguments) {
    @Nullable Object[] values = new Object[FIRST_ARGUMENT_INDEX + arguments.length];
    values[0] = (long) ordinal();
    values[TARGET_INDEX] = target;
    System.arraycopy(arguments, 0, values, FIRST_ARGUMENT_INDEX, arguments.length);
    return values;
  }

  /** Returns the procedure of a call, or throws {@link IllegalArgumentException}. */
  public static Procedure fromCallValues(@Nullable Object[] values) {
    if (values.length >= FIRST_ARGUMENT_INDEX
        && values[0] instanceof Long ordinal
        && ordinal >= 0
        && ordinal < PROCEDURES.length) {
      return PROCEDURES[ordinal.intValue()];
    }
    throw new IllegalArgumentException("the call does not start with a procedure and a target");
  }

  /** Returns the arguments in the values of a call. */
  public static @Nullable Object[] getArguments(@Nullable Object[] values) {
    return Arrays.copyOfRange(values, FIRST_ARGUMENT_INDEX, values.length);
  }
}
