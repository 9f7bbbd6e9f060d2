package lockstep.value;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import lockstep.value.LinkedViews.Bound;
import org.jspecify.annotations.Nullable;

/**
 * Creates a common source for overlapping views of a collection that a value does not hold. It has
 * only the elements of those views, because the others may be many, or have no encoding.
 */
final class OverlappingViews {
  /** For a list, {@code offset} is the index that its first element has in the original. */
  record Source(Object collection, int offset) {}

  /**
   * The indexes or keys that {@code view} covers; a null bound is unlimited.
   *
   * @param directView {@code view} itself, or the range whose key set it is
   */
  private record Range(Object view, Object directView, @Nullable Bound low, @Nullable Bound high) {}

  private final IdentityHashMap<Object, List<Range>> rangesByRoot = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Source> sources = new IdentityHashMap<>();

  /** Views stay independent if none of them matches {@code isModifiable}. */
  OverlappingViews(List<Object> views, Predicate<Object> isModifiable) {
    views.forEach(this::addRange);
    rangesByRoot.forEach(
        (root, ranges) -> {
          for (List<Range> group : groupOverlapping(ranges, getOrder(root))) {
            if (group.size() > 1 && group.stream().map(Range::view).anyMatch(isModifiable)) {
              Source source =
                  root instanceof TreeMap<?, ?> tree
                      ? copyEntries(tree, group)
                      : copyElements(group);
              for (Range range : group) {
                // A key set refers to its range. For any other view, the second entry replaces the
                // first.
                sources.put(range.view(), new Source(range.directView(), 0));
                sources.put(range.directView(), source);
              }
            }
          }
        });
  }

  /** Returns null if {@code view} overlaps no other. */
  @Nullable Source findSource(Object view) {
    return sources.get(view);
  }

  private void addRange(Object view) {
    Object source = requireNonNull(CollectionViews.findSource(view));
    Object root = CollectionViews.findRoot(view);
    boolean isDirect = !CollectionViews.isView(source);
    if (!(isDirect || LinkedViews.hasEncoding(source))
        || !(view instanceof TreeSet || LinkedViews.hasEncoding(view))) {
      return;
    }
    Range range;
    if (view instanceof List<?> list && !list.isEmpty()) {
      int offset = LinkedViews.getOffset(view);
      range =
          new Range(view, view, new Bound(offset, true), new Bound(offset + list.size(), false));
    } else if (root instanceof TreeMap) {
      Object subMap = isDirect ? view : source;
      range =
          new Range(
              view,
              view instanceof TreeSet ? view : subMap,
              LinkedViews.findLowBound(subMap),
              LinkedViews.findHighBound(subMap));
    } else {
      return;
    }
    rangesByRoot.computeIfAbsent(root, unused -> new ArrayList<>()).add(range);
  }

  @SuppressWarnings("unchecked")
  private static Comparator<Bound> getOrder(Object root) {
    Comparator<?> custom = root instanceof TreeMap<?, ?> tree ? tree.comparator() : null;
    Comparator<?> order = custom != null ? custom : Comparator.naturalOrder();
    return (left, right) -> ((Comparator<Object>) order).compare(left.key(), right.key());
  }

  /** Returns the connected groups of {@code ranges}, each in ascending order of low bounds. */
  private static List<List<Range>> groupOverlapping(List<Range> ranges, Comparator<Bound> order) {
    Comparator<Bound> lowOrder =
        Comparator.nullsFirst(order.thenComparing(bound -> !bound.isInclusive()));
    Comparator<Bound> highOrder = Comparator.nullsLast(order.thenComparing(Bound::isInclusive));
    ranges.sort((left, right) -> lowOrder.compare(left.low(), right.low()));
    List<List<Range>> groups = new ArrayList<>();
    Bound high = null;
    for (Range range : ranges) {
      if (groups.isEmpty() || areDisjoint(high, range.low(), order)) {
        groups.add(new ArrayList<>());
        high = range.high();
      } else if (highOrder.compare(range.high(), high) > 0) {
        high = range.high();
      }
      groups.get(groups.size() - 1).add(range);
    }
    return groups;
  }

  private static boolean areDisjoint(
      @Nullable Bound high, @Nullable Bound nextLow, Comparator<Bound> order) {
    if (high == null || nextLow == null) {
      return false;
    }
    int comparison = order.compare(high, nextLow);
    return comparison < 0 || (comparison == 0 && !(high.isInclusive() && nextLow.isInclusive()));
  }

  private static Source copyElements(List<Range> group) {
    int offset = LinkedViews.getOffset(group.get(0).view());
    List<Object> elements = new ArrayList<>();
    for (Range range : group) {
      List<?> list = (List<?>) range.view();
      int copiedCount = offset + elements.size() - LinkedViews.getOffset(list);
      elements.addAll(list.subList(Math.min(copiedCount, list.size()), list.size()));
    }
    return new Source(elements, offset);
  }

  @SuppressWarnings("unchecked")
  private static Source copyEntries(SortedMap<?, ?> root, List<Range> group) {
    TreeMap<Object, @Nullable Object> entries =
        new TreeMap<>((Comparator<Object>) root.comparator());
    for (Range range : group) {
      if (range.view() instanceof Map<?, ?> map) {
        entries.putAll(map);
      } else {
        ((Collection<?>) range.view()).forEach(key -> entries.putIfAbsent(key, null));
      }
    }
    return new Source(
        group.get(0).view() instanceof TreeSet ? new TreeSet<>(entries.navigableKeySet()) : entries,
        0);
  }
}
