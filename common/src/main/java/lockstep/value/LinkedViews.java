package lockstep.value;

import clojure.lang.ISeq;
import clojure.lang.RT;
import clojure.lang.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.function.Supplier;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes {@link Tags#JAVA_VIEW}: a view, such as a {@code subList}, and its source. Only format
 * version 3 wrote it.
 */
final class LinkedViews {
  /** The ordinals are part of the wire and disk formats. */
  private enum Kind {
    ARRAY_LIST,
    SUB_LIST,
    KEY_SET,
    ASCENDING_RANGE,
    DESCENDING_RANGE
  }

  private record Bound(@Nullable Object key, boolean isInclusive) {}

  private static final Kind[] KINDS = Kind.values();

  private LinkedViews() {}

  private static @Nullable Bound readBound(ValueReader reader) {
    Boolean isInclusive = reader.readOptional(Boolean.class);
    return isInclusive == null ? null : new Bound(reader.readValue(), isInclusive);
  }

  /**
   * Returns the view that {@code factory} creates. If its keys cannot be compared, returns the
   * Clojure form {@code (functionName source arguments...)} that defines its elements.
   */
  private static Object createView(
      ValueReader reader,
      Object source,
      String functionName,
      List<@Nullable Object> arguments,
      Supplier<Object> factory) {
    try {
      return factory.get();
    } catch (RuntimeException | MissingClassError e) {
      boolean hasUnusableKeys = e instanceof IncompatibleRecordException || source instanceof ISeq;
      if (!hasUnusableKeys && !reader.codeResolver.isForPrinting()) {
        throw e;
      }
      return RT.listStar(Symbol.intern(functionName), source, RT.seq(arguments));
    }
  }

  static Object readView(ValueReader reader) {
    int ordinal = reader.input.readByte();
    Object source = reader.readValue(Object.class);
    try {
      return switch (KINDS[ordinal]) {
        case ARRAY_LIST -> Arrays.asList((Object[]) source);
        case SUB_LIST -> {
          int offset = reader.input.readVarInt();
          yield ((List<?>) source).subList(offset, offset + reader.input.readVarInt());
        }
        case KEY_SET ->
            createView(reader, source, "keys", List.of(), () -> ((Map<?, ?>) source).keySet());
        case ASCENDING_RANGE -> readRange(reader, source);
        case DESCENDING_RANGE -> {
          Object range = readRange(reader, source);
          yield createView(
              reader,
              range,
              "reverse",
              List.of(),
              () ->
                  range instanceof NavigableMap<?, ?> map
                      ? map.descendingMap()
                      : ((NavigableSet<?>) range).descendingSet());
        }
      };
    } catch (RuntimeException e) {
      throw new MalformedDataException("invalid Java view of kind " + ordinal, e);
    }
  }

  @SuppressWarnings("unchecked")
  private static Object readRange(ValueReader reader, Object source) {
    Bound low = readBound(reader);
    Bound high = readBound(reader);
    List<@Nullable Object> arguments = new ArrayList<>();
    if (low != null) {
      arguments.add(Symbol.intern(low.isInclusive() ? ">=" : ">"));
      arguments.add(low.key());
    }
    if (high != null) {
      arguments.add(Symbol.intern(high.isInclusive() ? "<=" : "<"));
      arguments.add(high.key());
    }
    return createView(
        reader,
        source,
        "subseq",
        arguments,
        () ->
            source instanceof Map
                ? createSubMap((NavigableMap<Object, ?>) source, low, high)
                : createSubSet((NavigableSet<Object>) source, low, high));
  }

  private static Object createSubMap(
      NavigableMap<Object, ?> map, @Nullable Bound low, @Nullable Bound high) {
    if (low == null) {
      return high == null ? map : map.headMap(high.key(), high.isInclusive());
    }
    return high == null
        ? map.tailMap(low.key(), low.isInclusive())
        : map.subMap(low.key(), low.isInclusive(), high.key(), high.isInclusive());
  }

  private static Object createSubSet(
      NavigableSet<Object> set, @Nullable Bound low, @Nullable Bound high) {
    if (low == null) {
      return high == null ? set : set.headSet(high.key(), high.isInclusive());
    }
    return high == null
        ? set.tailSet(low.key(), low.isInclusive())
        : set.subSet(low.key(), low.isInclusive(), high.key(), high.isInclusive());
  }
}
