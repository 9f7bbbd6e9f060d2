package lockstep.value;

import static java.util.Objects.requireNonNull;

import clojure.lang.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import lockstep.protocol.Limits;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a view, such as a {@code subList}, as a reference to its source if the same value or call
 * holds that source, or one of its {@link OverlappingViews}. A change of either then shows in both.
 * Not thread-safe.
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

  record Bound(@Nullable Object key, boolean isInclusive) {}

  private static final Kind[] KINDS = Kind.values();

  private final ValueWriter writer;

  /** The arrays, mutable Java collections and views in the value. */
  private final Set<Object> mutableObjects = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Those that occur outside an unmodifiable wrapper. */
  private final Set<Object> modifiableObjects = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The views inside their own source. They are copies, because a value cannot have a cycle. */
  private final Set<Object> cyclicViews = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * The views inside another view of their collection. A common source of the two would contain
   * itself.
   */
  private final Set<Object> nestedViews = Collections.newSetFromMap(new IdentityHashMap<>());

  /** A view of a {@link TreeSet} refers only to the internal map of that set. */
  private @Nullable IdentityHashMap<Object, Object> treeSetsByMap;

  private @Nullable OverlappingViews overlappingViews;

  LinkedViews(ValueWriter writer) {
    this.writer = writer;
    try (ValueOutput output = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
      new Scanner(output).writeElements(writer.listRootValues());
    } catch (UnencodableValueException | ValueLimitException e) {
      // The writer reports the failure, with its path, if it applies to the writer's format.
    }
  }

  private final class Scanner extends ValueWriter {
    private final Set<Object> extensions = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Object> ancestors = Collections.newSetFromMap(new IdentityHashMap<>());

    Scanner(ValueOutput output) {
      super(output, writer.codeResolver);
    }

    @Override
    protected void writeComposite(Object value) {
      Object backing = JavaCollections.findBackingCollection(value);
      boolean isCollection = ValueKind.of(value.getClass()) == ValueKind.JAVA_COLLECTION;
      if (!(isCollection ? JavaCollections.hasIdentity(backing) : value instanceof Object[])) {
        super.writeComposite(value);
        return;
      }
      if (!ancestors.isEmpty() && isViewOfAncestor(backing)) {
        cyclicViews.add(backing);
      }
      if (CollectionViews.isView(backing)
          && ancestors.stream().anyMatch(ancestor -> hasSameRoot(ancestor, backing))) {
        nestedViews.add(backing);
      }
      mutableObjects.add(backing);
      if (JavaCollections.hasIdentity(value)) {
        modifiableObjects.add(backing);
      }
      ancestors.add(backing);
      super.writeComposite(value);
      ancestors.remove(backing);
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean hasSameRoot(Object first, Object second) {
      return CollectionViews.findRoot(first) == CollectionViews.findRoot(second);
    }

    private boolean isViewOfAncestor(Object view) {
      Object source = CollectionViews.isView(view) ? CollectionViews.findSource(view) : null;
      return source != null && (ancestors.contains(source) || isViewOfAncestor(source));
    }

    @Override
    protected void writeExtension(Object value) {
      if (extensions.add(value)) {
        writeElements(writer.listFieldValues(value));
      }
    }

    @Override
    @Nullable LinkedViews findLinkedViews() {
      return null;
    }

    @Override
    protected void writeCustomComparator(Comparator<?> comparator, Object collection) {}
  }

  /** Returns whether the value holds {@code collection} outside an unmodifiable wrapper. */
  boolean isModifiable(Object collection) {
    return modifiableObjects.contains(collection);
  }

  /**
   * Returns false, having written nothing, unless the value holds the source of {@code view}, or a
   * view that overlaps it.
   */
  boolean writeView(Object view) {
    if (mutableObjects.size() <= 1 || cyclicViews.contains(view)) {
      return false;
    }
    Object linked = findLinkedSource(view);
    OverlappingViews.Source source =
        linked != null
            ? new OverlappingViews.Source(linked, 0)
            : getOverlappingViews().findSource(view);
    if (source == null) {
      return false;
    }
    writer.onMutableValue(view);
    Object range =
        view instanceof TreeSet ? requireNonNull(CollectionViews.findSource(view)) : view;
    Kind kind = linked == null && view instanceof List ? Kind.SUB_LIST : findKind(range);
    if (kind == null) {
      throw new UnencodableValueException(
          "cannot encode the view "
              + range.getClass().getName()
              + " together with its collection; copy the view");
    }
    writer.output.writeHeader(Tags.JAVA_VIEW, kind.ordinal());
    writer.writeValue(source.collection());
    switch (kind) {
      case ARRAY_LIST, KEY_SET -> {}
      case SUB_LIST -> {
        writer.output.writeVarLong((long) getOffset(view) - source.offset());
        writer.output.writeVarLong(((List<?>) view).size());
      }
      case ASCENDING_RANGE, DESCENDING_RANGE -> {
        writeBound(findLowBound(range));
        writeBound(findHighBound(range));
      }
    }
    return true;
  }

  private OverlappingViews getOverlappingViews() {
    if (overlappingViews == null) {
      List<Object> views =
          mutableObjects.stream()
              .filter(CollectionViews::isView)
              .filter(
                  view ->
                      !ValueWriter.isImmutableJavaCollection(view) && !nestedViews.contains(view))
              .filter(view -> findLinkedSource(view) == null)
              .toList();
      overlappingViews = new OverlappingViews(views, this::isModifiable);
    }
    return overlappingViews;
  }

  /** Returns the source of {@code view} if the value holds it, or holds its source in turn. */
  private @Nullable Object findLinkedSource(Object view) {
    Object source = CollectionViews.isView(view) ? CollectionViews.findSource(view) : null;
    if (source == null) {
      return null;
    } else if (view instanceof TreeSet) {
      return findTreeSet(CollectionViews.findSource(source));
    }
    return mutableObjects.contains(source) || findLinkedSource(source) != null ? source : null;
  }

  private @Nullable Object findTreeSet(@Nullable Object internalMap) {
    if (treeSetsByMap == null) {
      treeSetsByMap = new IdentityHashMap<>();
      for (Object object : mutableObjects) {
        if (object instanceof TreeSet) {
          treeSetsByMap.put(CollectionViews.findSource(object), object);
        }
      }
    }
    return treeSetsByMap.get(internalMap);
  }

  static boolean hasEncoding(Object view) {
    return findKind(view) != null;
  }

  private static @Nullable Kind findKind(Object view) {
    String name = view.getClass().getName();
    if (name.endsWith("$ArrayList")) {
      return Kind.ARRAY_LIST;
    } else if (name.endsWith("SubList")) {
      return Kind.SUB_LIST;
    } else if (name.endsWith("KeySet") && !isFlagSet(view, "reversed")) {
      return Kind.KEY_SET;
    } else if (name.endsWith("$AscendingSubMap")) {
      return Kind.ASCENDING_RANGE;
    } else if (name.endsWith("$DescendingSubMap")) {
      return Kind.DESCENDING_RANGE;
    }
    return null;
  }

  private static @Nullable Object readField(Object view, String name) {
    JdkField field = CollectionViews.findField(view.getClass(), name);
    return field == null ? null : field.getValue(view);
  }

  private static boolean isFlagSet(Object view, String name) {
    return readField(view, name) instanceof Boolean flag && flag;
  }

  /** Returns the index that the first element of the list {@code view} has in its source. */
  static int getOffset(Object view) {
    return readField(view, "offset") instanceof Integer offset ? offset : 0;
  }

  static @Nullable Bound findLowBound(Object view) {
    return findBound(view, "fromStart", "lo");
  }

  static @Nullable Bound findHighBound(Object view) {
    return findBound(view, "toEnd", "hi");
  }

  private static @Nullable Bound findBound(
      Object view, String unboundedFieldName, String keyFieldName) {
    return !(view instanceof Map) || isFlagSet(view, unboundedFieldName)
        ? null
        : new Bound(readField(view, keyFieldName), isFlagSet(view, keyFieldName + "Inclusive"));
  }

  private void writeBound(@Nullable Bound bound) {
    if (bound == null) {
      writer.writeValue(null);
    } else {
      writer.writeValue(bound.isInclusive());
      writer.writeValue(bound.key());
    }
  }

  private static @Nullable Bound readBound(ValueReader reader) {
    Boolean isInclusive = reader.readOptional(Boolean.class);
    return isInclusive == null ? null : new Bound(reader.readValue(), isInclusive);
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
            reader.codeResolver.createView(
                source, "keys", List.of(), () -> ((Map<?, ?>) source).keySet());
        case ASCENDING_RANGE -> readRange(reader, source);
        case DESCENDING_RANGE -> {
          Object range = readRange(reader, source);
          yield reader.codeResolver.createView(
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
    return reader.codeResolver.createView(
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
