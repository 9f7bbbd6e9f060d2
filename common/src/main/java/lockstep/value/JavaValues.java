package lockstep.value;

import java.lang.reflect.Array;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The encodings of Java arrays, enum constants and collections. */
final class JavaValues {
  /** A constant of an enum that this process does not have. It re-encodes unchanged. */
  record UnresolvedEnum(String typeName, String name) {
    @Override
    public String toString() {
      return name;
    }
  }

  /** The ordinals are part of the wire and disk formats. */
  private enum CollectionKind {
    LIST,
    LINKED_LIST,
    DEQUE,
    SET,
    SORTED_SET,
    MAP,
    SORTED_MAP
  }

  private static final CollectionKind[] COLLECTION_KINDS = CollectionKind.values();
  private static final int MAX_ARRAY_DIMENSIONS = 16;

  /** The JDK classes that may be the element type of an array or the type of an enum constant. */
  private static final Map<String, Class<?>> BUILT_IN_CLASSES =
      Stream.<Class<?>>of(
              boolean.class,
              byte.class,
              short.class,
              char.class,
              int.class,
              long.class,
              float.class,
              double.class,
              Object.class,
              String.class,
              Boolean.class,
              Integer.class,
              Long.class,
              Double.class,
              DayOfWeek.class,
              Month.class,
              ChronoUnit.class,
              ChronoField.class,
              RoundingMode.class,
              TimeUnit.class,
              Comparator.<String>naturalOrder().getClass())
          .collect(Collectors.toUnmodifiableMap(Class::getName, type -> type));

  private JavaValues() {}

  static @Nullable Class<?> findBuiltInClass(String name) {
    return BUILT_IN_CLASSES.get(name);
  }

  static boolean isSupportedCollection(Class<?> type) {
    return type.getPackageName().equals("java.util")
        && type != IdentityHashMap.class
        && type != WeakHashMap.class
        && Stream.of(List.class, Set.class, Map.class, ArrayDeque.class)
            .anyMatch(supported -> supported.isAssignableFrom(type));
  }

  static void writeArray(ValueWriter writer, Object array) {
    writer.onMutableValue(array);
    Class<?> elementType = array.getClass();
    int dimensionCount = 0;
    for (; elementType.isArray(); dimensionCount++) {
      elementType = elementType.getComponentType();
    }
    if (dimensionCount > MAX_ARRAY_DIMENSIONS) {
      throw Refusals.refuseValue(array);
    }
    writer.output.writeHeader(Tags.ARRAY, dimensionCount);
    writer.output.writeString(elementType.getName());
    int length = Array.getLength(array);
    writer.output.writeVarLong(length);
    for (int index = 0; index < length; index++) {
      writer.writeValue(Array.get(array, index));
    }
  }

  /** Reads an array. Its element type becomes {@code Object} if this process lacks the class. */
  static Object readArray(ValueReader reader) {
    int dimensionCount = reader.input.readByte();
    if (dimensionCount < 1 || dimensionCount > MAX_ARRAY_DIMENSIONS) {
      throw new MalformedDataException("invalid array dimension count " + dimensionCount);
    }
    Class<?> namedType = reader.findClass(reader.readString());
    Class<?> componentType = namedType == null ? Object.class : namedType;
    for (int dimension = 1; dimension < dimensionCount; dimension++) {
      componentType = componentType.arrayType();
    }
    Object array = Array.newInstance(componentType, reader.readCount(1));
    for (int index = 0; index < Array.getLength(array); index++) {
      Object element = reader.readValue();
      try {
        Array.set(array, index, element);
      } catch (IllegalArgumentException | NullPointerException e) {
        throw new MalformedDataException("invalid element in array of " + componentType, e);
      }
    }
    return array;
  }

  static void writeEnum(ValueWriter writer, Object value) {
    writer.output.writeByte(Tags.ENUM);
    if (value instanceof UnresolvedEnum unresolved) {
      writer.output.writeString(unresolved.typeName());
      writer.output.writeString(unresolved.name());
      return;
    }
    Enum<?> constant = (Enum<?>) value;
    writer.onNamedType(constant.getDeclaringClass());
    writer.output.writeString(constant.getDeclaringClass().getName());
    writer.output.writeString(constant.name());
  }

  static Object readEnum(ValueReader reader) {
    String typeName = reader.readString();
    String name = reader.readString();
    Class<?> type = findBuiltInClass(typeName);
    Object constant =
        type == null ? reader.codeResolver.findEnumConstant(typeName, name) : findEnum(type, name);
    return constant == null ? new UnresolvedEnum(typeName, name) : constant;
  }

  /** Returns the constant {@code name} of {@code type}, or null if there is none. */
  static @Nullable Object findEnum(@Nullable Class<?> type, String name) {
    if (type != null && type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        if (((Enum<?>) constant).name().equals(name)) {
          return constant;
        }
      }
    }
    return null;
  }

  static void writeCollection(ValueWriter writer, Object collection) {
    if (!ValueWriter.isImmutableJavaCollection(collection)) {
      writer.onMutableValue(collection);
    }
    writer.output.writeHeader(Tags.JAVA_COLLECTION, getCollectionKind(collection).ordinal());
    if (collection instanceof SortedMap<?, ?> map) {
      writer.writeComparator(map.comparator());
    } else if (collection instanceof SortedSet<?> set) {
      writer.writeComparator(set.comparator());
    }
    if (collection instanceof Map<?, ?> map) {
      writer.output.writeVarLong(map.size());
      map.forEach(writer::writeEntry);
    } else {
      writer.output.writeVarLong(((Collection<?>) collection).size());
      writer.writeElements((Collection<?>) collection);
    }
  }

  private static CollectionKind getCollectionKind(Object collection) {
    if (collection instanceof Map) {
      return collection instanceof SortedMap ? CollectionKind.SORTED_MAP : CollectionKind.MAP;
    } else if (collection instanceof Set) {
      return collection instanceof SortedSet ? CollectionKind.SORTED_SET : CollectionKind.SET;
    } else if (collection instanceof List) {
      return collection instanceof LinkedList ? CollectionKind.LINKED_LIST : CollectionKind.LIST;
    }
    return CollectionKind.DEQUE;
  }

  static Object readCollection(ValueReader reader) {
    int ordinal = reader.input.readByte();
    if (ordinal >= COLLECTION_KINDS.length) {
      throw new MalformedDataException("unknown Java collection kind " + ordinal);
    }
    CollectionKind kind = COLLECTION_KINDS[ordinal];
    boolean isSorted = kind == CollectionKind.SORTED_MAP || kind == CollectionKind.SORTED_SET;
    boolean isMap = kind == CollectionKind.SORTED_MAP || kind == CollectionKind.MAP;
    Comparator<Object> comparator = isSorted ? reader.readComparator() : null;
    List<Object> values = Arrays.asList(reader.readValues(reader.readCount(isMap ? 2 : 1)));
    Object collection;
    try {
      collection = createCollection(kind, comparator, values);
    } catch (RuntimeException e) {
      throw new MalformedDataException("invalid element in a Java collection of kind " + kind, e);
    }
    DecodedComparator.finishAppending(comparator);
    return collection;
  }

  @SuppressWarnings("JdkObsolete")
  private static Object createCollection(
      CollectionKind kind, @Nullable Comparator<Object> comparator, List<Object> values) {
    return switch (kind) {
      case LIST -> new ArrayList<>(values);
      case LINKED_LIST -> new LinkedList<>(values);
      case DEQUE -> new ArrayDeque<>(values);
      case SET -> new LinkedHashSet<>(values);
      case SORTED_SET -> {
        Set<Object> set = new TreeSet<>(comparator);
        set.addAll(values);
        yield set;
      }
      case MAP -> putEntries(new LinkedHashMap<>(), values);
      case SORTED_MAP -> putEntries(new TreeMap<>(comparator), values);
    };
  }

  private static Object putEntries(Map<Object, Object> map, List<Object> keysAndValues) {
    for (int index = 0; index < keysAndValues.size(); index += 2) {
      map.put(keysAndValues.get(index), keysAndValues.get(index + 1));
    }
    return map;
  }
}
