package lockstep.handle;

import clojure.lang.Keyword;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.TopicName;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * The options of a put on a channel.
 *
 * @param delay the time, of at most 365 days, after which the value joins the end of the queue
 * @param key values with an equal key are held one at a time, in the order in which they joined
 * @param failure set by a consumer on its dead letters, and otherwise null
 */
@SuppressWarnings("ArrayRecordComponent")
public record PutOptions(Duration delay, @Nullable Object key, byte @Nullable [] failure) {
  public static final PutOptions DEFAULTS = new PutOptions(Duration.ZERO, null, null);

  private static final Keyword DELAY_OPTION = Keyword.intern("delay-ms");
  private static final Keyword KEY_OPTION = Keyword.intern("key");

  public PutOptions {
    var unused = Operation.DelayedNack.convertToMillis(delay);
  }

  /** Converts the options of {@code lockstep.async/put!}. */
  public static PutOptions fromMap(@Nullable Map<?, ?> options) {
    if (options == null) {
      return DEFAULTS;
    }
    for (Object option : options.keySet()) {
      if (!DELAY_OPTION.equals(option) && !KEY_OPTION.equals(option)) {
        throw new IllegalArgumentException(
            "unknown option " + option + " of put!; expected :delay-ms or :key");
      }
    }
    Object delayMillis = options.get(DELAY_OPTION);
    Duration delay = delayMillis == null ? Duration.ZERO : convertDelay(delayMillis);
    return new PutOptions(delay, options.get(KEY_OPTION), null);
  }

  /** Converts a Clojure argument in milliseconds, and rounds it up. */
  public static Duration convertDelay(@Nullable Object millis) {
    if (millis instanceof Number number && number.doubleValue() >= 0) {
      return Duration.ofMillis((long) Math.ceil(number.doubleValue()));
    }
    throw new IllegalArgumentException(
        "expected a delay of 0 or more milliseconds, but got " + millis);
  }

  public PutOptions withDelay(Duration newDelay) {
    return new PutOptions(newDelay, key, failure);
  }

  /**
   * A key is a string, keyword, symbol, integer, UUID, boolean, character, enum constant or handle,
   * or a list, set or map of those.
   */
  public PutOptions withKey(@Nullable Object newKey) {
    return new PutOptions(delay, newKey, failure);
  }

  /** For a transaction of release 0.4, whose keys may hold records with nil fields. */
  public PutOptions allowNilFieldsInKey() {
    return key == null || key instanceof Handle
        ? this
        : withKey(new OrderingKeyEncoder.UncheckedKey(key));
  }

  /** Returns the encoded {@code value} with these options. {@code encoder} is the value codec. */
  @SuppressWarnings("NullAway") // It misses @Nullable on the array parameters of compiled classes.
  public byte[] wrapValue(byte[] value, Function<@Nullable Object, byte[]> encoder) {
    byte[] wrapped =
        new Envelope(
                Operation.DelayedNack.convertToMillis(delay),
                key == null ? null : new OrderingKeyEncoder(encoder).encodeKey(key),
                null)
            .wrapValue(value);
    return failure == null ? wrapped : Envelope.replaceFailure(wrapped, failure);
  }

  /**
   * Returns the name that a put on the handle {@code topic} uses.
   *
   * @param keylessHash selects the partition of a value without a key
   */
  public ObjectName createKeyName(
      ObjectName topic, Function<@Nullable Object, byte[]> encoder, LongSupplier keylessHash) {
    if (!delay.isZero()) {
      throw new IllegalArgumentException(
          "a put on "
              + TopicName.describe(topic)
              + " cannot have :delay-ms; put on a channel instead");
    } else if (key instanceof Handle handle) {
      return TopicName.createKeyName(topic, TopicName.computeKeyHash(handle.getObjectName()));
    } else if (key == null) {
      return TopicName.createKeyName(topic, keylessHash.getAsLong());
    }
    byte[] bytes = new OrderingKeyEncoder(encoder).encodeKey(key);
    return TopicName.createKeyName(topic, ObjectName.computeHash(bytes, 0, bytes.length));
  }

  public boolean isDefault() {
    return key == null && failure == null && delay.isZero();
  }
}
