package lockstep.handle;

import clojure.lang.AFn;
import clojure.lang.IFn;
import clojure.lang.ISeq;
import clojure.lang.RT;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.protocol.TopicName;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/** Functions on handles that the client and the transaction runtime share. */
public final class Handles {
  private Handles() {}

  /** Returns a Clojure watch function that passes the old and the new value to {@code listener}. */
  static <T extends @Nullable Object> IFn convertWatchListener(BiConsumer<T, T> listener) {
    return new AFn() {
      @Override
      @SuppressWarnings("unchecked")
      public @Nullable Object invoke(Object key, Object handle, Object oldValue, Object newValue) {
        listener.accept((T) oldValue, (T) newValue);
        return null;
      }
    };
  }

  /** Returns the kind and the name for a message, as in {@code atom "driver/7"}. */
  public static String describe(Handle handle) {
    return describe(handle.getKind(), handle.getObjectName());
  }

  public static String describe(ObjectKind kind, ObjectName name) {
    if (name.isTopicName()) {
      return TopicName.describe(name);
    }
    return kind.name().toLowerCase(Locale.ROOT) + " \"" + name + '"';
  }

  /** A store that is not a client's belongs to shipped code, which uses only one cluster. */
  public static boolean isSameCluster(Store first, Store second) {
    return compareClusters(first, second) == 0;
  }

  static int compareClusters(Store first, Store second) {
    return first instanceof ClusterStore firstClient && second instanceof ClusterStore secondClient
        ? Long.compare(firstClient.getClusterId(), secondClient.getClusterId())
        : 0;
  }

  /** Returns the error for an object of which {@code actualKind} is absent or another kind. */
  public static LockstepException createNotFoundException(
      Handle handle, @Nullable ObjectKind actualKind) {
    String cause =
        actualKind == null
            ? "it was never created or has been deleted; create it first"
            : "the name belongs to " + describe(actualKind, handle.getObjectName());
    return new LockstepException(ErrorType.NOT_FOUND, describeAbsence(handle) + cause);
  }

  /** Returns why {@code channel} refuses to settle or check a value that identifies no delivery. */
  public static String describeUnidentifiedDelivery(Object channel) {
    return "the value identifies no delivery of "
        + channel
        + "; pass the very object that was taken, or a Delivery, as from (lsa/deliveries channel)."
        + " A copy, a keyword or a boolean identifies only the delivery of the consume handler"
        + " that runs on the calling thread, until that delivery is settled";
  }

  /** Returns whether {@code exception} reports that {@code handle} itself is absent. */
  public static boolean isNotFound(LockstepException exception, Handle handle) {
    return exception.getType() == ErrorType.NOT_FOUND
        && String.valueOf(exception.getMessage()).startsWith(describeAbsence(handle));
  }

  private static String describeAbsence(Handle handle) {
    return describe(handle) + " does not exist: ";
  }

  /** Returns {@code object} if it is what {@code handle} refers to, and throws otherwise. */
  public static StoredObject requireObject(Handle handle, @Nullable StoredObject object) {
    if (object == null || object.kind() != handle.getKind()) {
      throw createNotFoundException(handle, object == null ? null : object.kind());
    }
    return object;
  }

  /** Returns the arguments of a procedure that takes a function and its further arguments. */
  public static @Nullable Object[] toArguments(Object function, @Nullable ISeq arguments) {
    return RT.seqToArray(RT.cons(function, arguments));
  }

  /** Returns the argument of {@link Procedure#SET_TTL}. */
  static @Nullable Long convertTtl(@Nullable Duration ttl) {
    return ttl == null ? null : TimeToLive.of(ttl).millis();
  }

  public static ObjectName parseName(@Nullable String name) {
    if (name == null) {
      throw new IllegalArgumentException("an object name must be a string, not nil");
    }
    return ObjectName.of(name);
  }

  /** Casts a value to the type that the application declared, which may be nullable. */
  @SuppressWarnings({"unchecked", "NullAway", "TypeParameterUnusedInFormals"})
  public static <T extends @Nullable Object> T castValue(@Nullable Object value) {
    return (T) value;
  }

  @SuppressWarnings("unchecked")
  public static <T extends @Nullable Object> CompletableFuture<T> castResult(
      CompletableFuture<?> result) {
    return (CompletableFuture<T>) result;
  }
}
