package lockstep.value;

import clojure.lang.IFn;
import clojure.lang.IHashEq;
import clojure.lang.IObj;
import clojure.lang.IPersistentMap;
import clojure.lang.IPersistentSet;
import clojure.lang.Keyword;
import clojure.lang.LazilyPersistentVector;
import clojure.lang.MapEntry;
import clojure.lang.MapEquivalence;
import clojure.lang.PersistentArrayMap;
import clojure.lang.RT;
import clojure.lang.Reversible;
import clojure.lang.Sorted;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Backs the placeholder for a map or a set of format versions 1 to 3 whose record keys the reader's
 * classes cannot represent. The placeholder re-encodes as the stored collection, and throws at each
 * access to its content. No stored key may reach a program, because a lookup that only calls the
 * {@code equals} of its argument, as in an array map, would miss it. {@link Supplier#get} returns
 * the content with the records of its keys as plain maps.
 */
final class UnusableTable implements InvocationHandler {
  /** The interface that identifies the class of a placeholder. */
  interface Placeholder extends Supplier<List<?>> {}

  private static final Keyword RECORD_TYPE = Keyword.intern("lockstep", "record-type");

  private final int storedTag;
  private final int javaKind;
  private final boolean isMap;
  private final boolean isSorted;
  private final @Nullable Comparator<Object> comparator;
  private final @Nullable Object[] values;
  private final @Nullable IPersistentMap metadata;

  /**
   * Describes a stored collection.
   *
   * @param javaKind the ordinal of its kind if {@code storedTag} is {@link Tags#JAVA_COLLECTION}
   * @param comparator null unless it has a custom order
   * @param values its elements, or its alternating keys and values
   */
  UnusableTable(
      int storedTag,
      int javaKind,
      boolean isMap,
      boolean isSorted,
      @Nullable Comparator<Object> comparator,
      @Nullable Object[] values,
      @Nullable IPersistentMap metadata) {
    this.storedTag = storedTag;
    this.javaKind = javaKind;
    this.isMap = isMap;
    this.isSorted = isSorted;
    this.comparator = comparator;
    this.values = values;
    this.metadata = metadata;
  }

  static UnusableTable fromPlaceholder(Object placeholder) {
    return (UnusableTable) Proxy.getInvocationHandler(placeholder);
  }

  /** Returns a placeholder, or an iterable tree if the value is only printed. */
  Object createCollection(CodeResolver codeResolver) {
    if (!codeResolver.isForPrinting()) {
      return createPlaceholder();
    }
    return SortedCollectionBuilder.buildCollection(
        (unusedFirst, unusedSecond) -> {
          throw IncompatibleRecordException.forUnusableKey();
        },
        values,
        isMap);
  }

  private Object createPlaceholder() {
    List<Class<?>> types = new ArrayList<>();
    types.add(Placeholder.class);
    types.add(isMap ? Map.class : Set.class);
    if (!isJavaCollection()) {
      types.addAll(List.of(IObj.class, IFn.class, IHashEq.class));
      types.addAll(
          isMap
              ? List.of(IPersistentMap.class, MapEquivalence.class)
              : List.of(IPersistentSet.class));
      types.addAll(isSorted ? List.of(Sorted.class, Reversible.class) : List.of());
    } else if (isSorted) {
      types.add(isMap ? NavigableMap.class : NavigableSet.class);
    }
    return Proxy.newProxyInstance(
        UnusableTable.class.getClassLoader(), types.toArray(Class<?>[]::new), this);
  }

  boolean isJavaCollection() {
    return storedTag == Tags.JAVA_COLLECTION;
  }

  private int countKeys() {
    return values.length / (isMap ? 2 : 1);
  }

  @Override
  public @Nullable Object invoke(Object placeholder, Method method, Object @Nullable [] arguments) {
    if (arguments != null && method.getName().equals("withMeta")) {
      IPersistentMap newMetadata = (IPersistentMap) arguments[0];
      return new UnusableTable(
              storedTag, javaKind, isMap, isSorted, comparator, values, newMetadata)
          .createPlaceholder();
    }
    return switch (arguments == null ? method.getName() : "") {
      case "count", "size" -> countKeys();
      case "isEmpty" -> false;
      case "meta" -> metadata;
      case "get" -> listContent(/* convertsValues= */ false);
      case "toString" -> "a collection with unusable keys: " + listContent(false);
      default -> throw IncompatibleRecordException.forUnusableKey();
    };
  }

  /** Returns a vector of the elements or the entries. */
  private Object listContent(boolean convertsValues) {
    @Nullable Object[] content = new Object[countKeys()];
    for (int index = 0; index < content.length; index++) {
      if (isMap) {
        Object value = values[2 * index + 1];
        content[index] =
            MapEntry.create(
                convertToData(values[2 * index]), convertsValues ? convertToData(value) : value);
      } else {
        content[index] = convertToData(values[index]);
      }
    }
    return LazilyPersistentVector.createOwning(content);
  }

  /** Replaces each record in {@code part} of a key with a map, and each sequence with a vector. */
  private static @Nullable Object convertToData(@Nullable Object part) {
    if (part instanceof Placeholder) {
      return fromPlaceholder(part).listContent(/* convertsValues= */ true);
    } else if (part instanceof Record record) {
      RecordType type = RecordType.of(record.getClass());
      @Nullable Object[] fields = RecordType.getFieldValues(record);
      return convertToMap(
          part,
          IntStream.range(0, fields.length)
              .mapToObj(index -> MapEntry.create(type.keys[index], fields[index]))
              .toList());
    } else if (part instanceof Map<?, ?> map) {
      // The entry set of a record would hash its fields.
      return convertToMap(part, part instanceof Iterable<?> entries ? entries : map.entrySet());
    } else if (part instanceof Optional<?> optional) {
      return optional.map(UnusableTable::convertToData);
    } else if (part instanceof Object[] elements) {
      return convertToData(Arrays.asList(elements));
    } else if (part instanceof Collection<?> elements && !(part instanceof Set)) {
      return LazilyPersistentVector.createOwning(
          elements.stream().map(UnusableTable::convertToData).toArray());
    }
    return part;
  }

  private static Object convertToMap(Object source, Iterable<?> entries) {
    List<@Nullable Object> content = new ArrayList<>();
    for (Object entry : entries) {
      content.add(((Map.Entry<?, ?>) entry).getKey());
      content.add(convertToData(((Map.Entry<?, ?>) entry).getValue()));
    }
    PersistentArrayMap map = new PersistentArrayMap(content.toArray());
    return ValueKind.of(source.getClass()) == ValueKind.RECORD
        ? map.withMeta(RT.map(RECORD_TYPE, source.getClass().getName()))
        : map;
  }

  void writeCollection(ValueWriter writer) {
    writer.writeMetadata(metadata);
    writer.output.writeHeader(storedTag, isJavaCollection() ? javaKind : countKeys());
    if (isSorted) {
      writer.writeComparator(
          comparator,
          IntStream.range(0, countKeys())
              .mapToObj(index -> values[isMap ? 2 * index : index])
              .toList());
    }
    if (isJavaCollection()) {
      writer.output.writeVarLong(countKeys());
    }
    writer.writeElements(Arrays.asList(values));
  }
}
