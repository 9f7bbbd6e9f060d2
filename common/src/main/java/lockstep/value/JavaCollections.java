package lockstep.value;

import clojure.lang.RT;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The encodings of the collections of {@code java.util}. */
@SuppressWarnings("JdkObsolete")
final class JavaCollections {
  /** The ordinals are part of the wire and disk formats. */
  private enum Kind {
    LIST,
    LINKED_LIST,
    DEQUE,
    SET,
    SORTED_SET,
    MAP,
    SORTED_MAP,
    ACCESS_ORDERED_MAP,
    ENUM_SET,
    ENUM_MAP,
    VECTOR,
    STACK,
    PROPERTIES;

    boolean isMap() {
      return switch (this) {
        case MAP, SORTED_MAP, ACCESS_ORDERED_MAP, ENUM_MAP, PROPERTIES -> true;
        default -> false;
      };
    }
  }

  private static final Kind[] KINDS = Kind.values();
  private static final JdkField ENUM_MAP_TYPE = JdkField.of(EnumMap.class, "keyType");

  private JavaCollections() {}

  static void writeCollection(ValueWriter writer, Object collection) {
    if (!CollectionTraits.isImmutable(collection)) {
      writer.onMutableValue(collection);
    }
    Object backing = CollectionTraits.findBackingCollection(collection);
    Object lookupCollection = CollectionTraits.findLookupCollection(backing);
    CollectionTraits.requireLookupByEquals(collection, lookupCollection);
    Comparator<?> comparator = CollectionTraits.findComparator(lookupCollection);
    Kind sortedKind = collection instanceof Map ? Kind.SORTED_MAP : Kind.SORTED_SET;
    Kind kind = CollectionTraits.isSorted(lookupCollection) ? sortedKind : getKind(backing);
    writer.output.writeHeader(Tags.JAVA_COLLECTION, kind.ordinal());
    if (kind == Kind.SORTED_MAP || kind == Kind.SORTED_SET) {
      writer.writeComparator(comparator, backing);
    } else if (kind == Kind.ENUM_SET || kind == Kind.ENUM_MAP) {
      writer.writeValue(findEnumConstant(backing));
    } else if (CollectionTraits.hasDefaults(backing)) {
      throw new UnencodableValueException(
          "cannot encode java.util.Properties with defaults; copy them into it");
    }
    if (collection instanceof Map<?, ?> map) {
      writer.output.writeVarLong(map.size());
      map.forEach(writer::writeEntry);
    } else {
      writer.output.writeVarLong(((Collection<?>) collection).size());
      writer.writeElements((Collection<?>) collection);
    }
  }

  private static Kind getKind(Object collection) {
    if (collection instanceof GenericEnumCollection generic && generic.hasOnlyConstants()) {
      return collection instanceof Map ? Kind.ENUM_MAP : Kind.ENUM_SET;
    } else if (collection instanceof SortedMap) {
      return Kind.SORTED_MAP;
    } else if (collection instanceof EnumMap) {
      return Kind.ENUM_MAP;
    } else if (collection instanceof Properties) {
      return Kind.PROPERTIES;
    } else if (collection instanceof Map) {
      return CollectionTraits.isAccessOrdered(collection) ? Kind.ACCESS_ORDERED_MAP : Kind.MAP;
    } else if (collection instanceof EnumSet) {
      return Kind.ENUM_SET;
    } else if (collection instanceof Set) {
      return collection instanceof SortedSet ? Kind.SORTED_SET : Kind.SET;
    } else if (collection instanceof Vector) {
      return collection instanceof Stack ? Kind.STACK : Kind.VECTOR;
    } else if (collection instanceof List) {
      return collection instanceof LinkedList ? Kind.LINKED_LIST : Kind.LIST;
    }
    return Kind.DEQUE;
  }

  /** Returns the first constant of the enum of an {@link EnumSet} or an {@link EnumMap}. */
  private static @Nullable Object findEnumConstant(Object collection) {
    Object[] constants;
    if (collection instanceof GenericEnumCollection generic) {
      return generic.getFirstConstant();
    } else if (collection instanceof EnumSet<?> set) {
      EnumSet<?> empty = set.clone();
      empty.clear();
      constants = EnumSet.complementOf(empty).toArray();
    } else {
      constants = ((Class<?>) ENUM_MAP_TYPE.getRequiredValue(collection)).getEnumConstants();
    }
    return constants.length == 0 ? null : constants[0];
  }

  static Object readCollection(ValueReader reader) {
    int ordinal = reader.input.readByte();
    if (ordinal >= KINDS.length) {
      throw new MalformedDataException("unknown Java collection kind " + ordinal);
    }
    Kind kind = KINDS[ordinal];
    int previousSubstituteCount = reader.substituteCount;
    boolean isSorted = kind == Kind.SORTED_MAP || kind == Kind.SORTED_SET;
    Comparator<Object> comparator = isSorted ? reader.readComparator() : null;
    Object constant = kind == Kind.ENUM_SET || kind == Kind.ENUM_MAP ? reader.readValue() : null;
    int previousShippedCount = reader.shippedValueCount;
    boolean hasKeys = kind.isMap() || isSorted || kind == Kind.SET;
    @Nullable Object[] content =
        hasKeys
            ? reader.readEntries(reader.readCount(kind.isMap() ? 2 : 1), kind.isMap(), comparator)
            : reader.readElements();
    List<Object> values = Arrays.asList(content);
    if (hasKeys && reader.hasUnusableKey(content, kind.isMap())) {
      return new UnusableTable(
              Tags.JAVA_COLLECTION, ordinal, kind.isMap(), isSorted, comparator, content, null)
          .createCollection(reader.codeResolver);
    }
    boolean hasSubstitutes = reader.substituteCount != previousSubstituteCount;
    try {
      if (isSorted && (comparator != null || hasSubstitutes || reader.deferredTables != null)) {
        return kind.isMap() ? buildTreeMap(comparator, values) : buildTreeSet(comparator, values);
      }
      if (kind == Kind.ENUM_SET || kind == Kind.ENUM_MAP) {
        return createEnumCollection(reader, kind, constant, values);
      }
      DeferredTables deferral = reader.findDeferral(content, kind.isMap(), previousShippedCount);
      if (deferral != null && (kind.isMap() || kind == Kind.SET)) {
        return createDeferredTable(kind, values, deferral);
      }
      return isSorted
          ? createNaturallyOrdered(reader, kind, content)
          : reader.requireAllKeys(createCollection(kind, values), content, kind.isMap());
    } catch (IncompatibleRecordException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new MalformedDataException("invalid element in a Java collection of kind " + kind, e);
    }
  }

  @SuppressWarnings("unchecked")
  private static Object createDeferredTable(
      Kind kind, List<Object> values, DeferredTables deferral) {
    Object table = createCollection(kind, List.of());
    Set<Object> keys = kind.isMap() ? ((Map<Object, Object>) table).keySet() : (Set<Object>) table;
    int keyCount = values.size() / (kind.isMap() ? 2 : 1);
    deferral.addJavaTable(
        () -> {
          keys.clear();
          var unused =
              kind.isMap()
                  ? putEntries((Map<Object, Object>) table, values)
                  : addElements(keys, values);
        },
        () -> keys.size() == keyCount && keys.stream().allMatch(keys::contains));
    return table;
  }

  /** Keeps the keys that were modified until they compared as equal. */
  @SuppressWarnings("unchecked")
  private static Object createNaturallyOrdered(
      ValueReader reader, Kind kind, @Nullable Object[] content) {
    Object collection = createCollection(kind, Arrays.asList(content));
    if (RT.count(collection) == content.length / (kind.isMap() ? 2 : 1)) {
      return collection;
    }
    Comparator<Object> order = (left, right) -> ((Comparable<Object>) left).compareTo(right);
    List<Object> sorted = Arrays.asList(reader.sortEntries(order, content, kind.isMap()));
    return kind.isMap() ? buildTreeMap(null, sorted) : buildTreeSet(null, sorted);
  }

  private static Object createCollection(Kind kind, List<Object> values) {
    return switch (kind) {
      case LIST -> new ArrayList<>(values);
      case LINKED_LIST -> new LinkedList<>(values);
      case VECTOR -> new Vector<>(values);
      case STACK -> addElements(new Stack<>(), values);
      case DEQUE -> new ArrayDeque<>(values);
      case SET, ENUM_SET -> new LinkedHashSet<>(values);
      case SORTED_SET -> new TreeSet<>(values);
      case MAP, ENUM_MAP -> putEntries(new LinkedHashMap<>(), values);
      case ACCESS_ORDERED_MAP ->
          putEntries(new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true), values);
      case SORTED_MAP -> putEntries(new TreeMap<>(), values);
      case PROPERTIES -> putEntries(new Properties(), values);
    };
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private static Object createEnumCollection(
      ValueReader reader, Kind kind, @Nullable Object firstConstant, List<Object> values) {
    Class type = firstConstant instanceof Enum<?> member ? member.getDeclaringClass() : null;
    if (firstConstant instanceof UnresolvedEnum unresolved) {
      type = reader.findClass(unresolved.typeName());
    }
    boolean hasAllKeys = true;
    for (int index = 0; index < values.size(); index += kind.isMap() ? 2 : 1) {
      hasAllKeys &= values.get(index) instanceof Enum<?> key && key.getDeclaringClass() == type;
    }
    if (type == null || !hasAllKeys || type.getEnumConstants() == null) {
      return kind.isMap()
          ? putEntries(new GenericEnumCollection.GenericMap(firstConstant), values)
          : addElements(new GenericEnumCollection.GenericSet(firstConstant), values);
    }
    return kind.isMap()
        ? putEntries(new EnumMap(type), values)
        : addElements(EnumSet.noneOf(type), values);
  }

  private static Object addElements(Collection<Object> collection, List<Object> values) {
    collection.addAll(values);
    return collection;
  }

  private static Object putEntries(Map<Object, Object> map, List<Object> keysAndValues) {
    for (int index = 0; index < keysAndValues.size(); index += 2) {
      map.put(keysAndValues.get(index), keysAndValues.get(index + 1));
    }
    return map;
  }

  /** Copying a sorted set takes its order as given, so no comparison runs. */
  @SuppressWarnings("serial")
  private static Object buildTreeSet(@Nullable Comparator<Object> comparator, List<Object> values) {
    return new TreeSet<>(
        new TreeSet<Object>(comparator) {
          @Override
          public int size() {
            return values.size();
          }

          @Override
          public Iterator<Object> iterator() {
            return values.iterator();
          }
        });
  }

  /** As {@link #buildTreeSet}. */
  @SuppressWarnings("serial")
  private static Object buildTreeMap(
      @Nullable Comparator<Object> comparator, List<Object> keysAndValues) {
    List<Map.Entry<Object, Object>> entries = new ArrayList<>();
    for (int index = 0; index < keysAndValues.size(); index += 2) {
      entries.add(
          new AbstractMap.SimpleEntry<>(keysAndValues.get(index), keysAndValues.get(index + 1)));
    }
    return new TreeMap<>(
        new TreeMap<Object, Object>(comparator) {
          @Override
          public int size() {
            return entries.size();
          }

          @Override
          public Set<Map.Entry<Object, Object>> entrySet() {
            return new AbstractSet<>() {
              @Override
              public int size() {
                return entries.size();
              }

              @Override
              public Iterator<Map.Entry<Object, Object>> iterator() {
                return entries.iterator();
              }
            };
          }
        });
  }
}
