package lockstep.checker;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import lockstep.collection.SequenceMap;
import lockstep.shard.collection.IdTable;
import lockstep.shard.snapshot.ChunkedQueue;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Compares two states of a shard field by field. This shows a field that a snapshot omits even if
 * only a leader reads it.
 */
final class StateComparator {
  /**
   * The fields that are no replicated state: memory layout, counters of order, bounds, and the
   * content of cuts, which a restart loses.
   */
  private static final Set<String> TRANSIENT_FIELDS =
      Set.of(
          "BlockedValue.index",
          "Channel.lastParkedNumber",
          "CutTable.contents",
          "CutTable.incompleteContents",
          "DelaySchedule.lastDueMillis",
          "Entry.next",
          "LinkTable.buffer",
          "ObjectName.hash",
          "ObjectName.shardHash",
          "OrderingKeyTable.blockedValues",
          "OrderingKeyTable.peakSize",
          "ParkedRequest.number",
          "ReservationPosition.number",
          "RecordPool.arraysByLength",
          "RecordPool.byteCount",
          "RecordPool.maxTakenLength",
          "RecordTable.captures",
          "RecordTable.hashes",
          "RecordTable.records",
          "RecordTable.sharing",
          "TopicTable.sealedBlocks",
          "TopicTable.unstampedPartitions");

  /** It keeps the ids of ended deliveries for a while. */
  private static final String DELIVERY_IDS_FIELD = "Subscription.deliveryIds";

  private static final ClassValue<List<Field>> COMPARED_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers())
                  && !field.getType().getSimpleName().endsWith("Listener")
                  && !TRANSIENT_FIELDS.contains(formatField(field))) {
                field.setAccessible(true);
                fields.add(field);
              }
            }
          }
          return fields;
        }
      };

  /** The two values of {@code field}, or of an element of it. */
  private record Pair(Field field, @Nullable Object left, @Nullable Object right) {}

  private record IdentityPair(Object left, Object right) {
    @Override
    public boolean equals(Object other) {
      return other instanceof IdentityPair pair && left == pair.left && right == pair.right;
    }

    @Override
    public int hashCode() {
      return 31 * System.identityHashCode(left) + System.identityHashCode(right);
    }
  }

  private final ArrayDeque<Pair> pendingPairs = new ArrayDeque<>();
  private final Set<IdentityPair> comparedObjects = new HashSet<>();

  private StateComparator() {}

  /** Returns the name of a field in which the states differ, or null. */
  static @Nullable String findDifference(ShardState left, ShardState right) {
    StateComparator comparator = new StateComparator();
    comparator.addFields(left, right);
    while (!comparator.pendingPairs.isEmpty()) {
      Pair pair = comparator.pendingPairs.remove();
      if (!comparator.comparePair(pair.field(), pair.left(), pair.right())) {
        return formatField(pair.field());
      }
    }
    return null;
  }

  private static String formatField(Field field) {
    return field.getDeclaringClass().getSimpleName() + "." + field.getName();
  }

  /** Returns false if the values differ at their top level, and otherwise adds their parts. */
  private boolean comparePair(Field field, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null || left == right) {
      return left == right;
    } else if (left.getClass().isHidden()) {
      return true;
    } else if (left.getClass().getName().startsWith("lockstep.")) {
      if (left.getClass() != right.getClass() || left instanceof Enum) {
        return false;
      } else if (comparedObjects.add(new IdentityPair(left, right))) {
        addFields(left, right);
      }
      return true;
    } else if (left instanceof Map<?, ?> leftMap && right instanceof Map<?, ?> rightMap) {
      leftMap.forEach((key, value) -> pendingPairs.add(new Pair(field, value, rightMap.get(key))));
      return leftMap.keySet().equals(rightMap.keySet());
    } else if (left instanceof Collection<?> lefts && right instanceof Collection<?> rights) {
      return left.equals(right) || addElements(field, lefts, rights);
    } else if (left instanceof Object[] lefts && right instanceof Object[] rights) {
      return addElements(field, Arrays.asList(lefts), Arrays.asList(rights));
    }
    return Objects.deepEquals(left, right);
  }

  private void addFields(Object left, Object right) {
    for (Field field : COMPARED_FIELDS.get(left.getClass())) {
      Object leftValue = readField(field, left);
      Object rightValue = readField(field, right);
      if (field.getType().isPrimitive()
          ? !Objects.equals(leftValue, rightValue)
          : leftValue != null || rightValue != null) {
        pendingPairs.add(
            new Pair(
                field, getContent(field, left, leftValue), getContent(field, right, rightValue)));
      }
    }
  }

  /** Returns {@code value} of {@code field}; for a container, what is independent of its layout. */
  private static @Nullable Object getContent(Field field, Object owner, @Nullable Object value) {
    if (value instanceof SequenceMap<?> map) {
      Map<Long, @Nullable Object> values = new HashMap<>();
      Arrays.stream(map.copyKeys()).forEach(key -> values.put(key, map.findValue(key)));
      return values;
    } else if (value instanceof ChunkedQueue<?> queue) {
      return queue.captureElements().get();
    } else if (value instanceof IdTable<?> table) {
      return sortElements(table.copyEntries());
    } else if (value instanceof PriorityQueue<?> elements) {
      return sortElements(elements);
    } else if (DELIVERY_IDS_FIELD.endsWith(field.getName())
        && formatField(field).equals(DELIVERY_IDS_FIELD)
        && value instanceof Collection) {
      return sortElements(listDeliveries(owner));
    }
    return value;
  }

  private static Collection<?> listDeliveries(Object subscription) {
    try {
      Method method = subscription.getClass().getDeclaredMethod("listDeliveries");
      method.setAccessible(true);
      return (Collection<?>) method.invoke(subscription);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot list the deliveries of a subscription", e);
    }
  }

  private static List<?> sortElements(Collection<?> elements) {
    return elements.stream()
        .sorted(Comparator.comparing(StateComparator::readNumbers, Arrays::compare))
        .toList();
  }

  private static long[] readNumbers(Object owner) {
    return COMPARED_FIELDS.get(owner.getClass()).stream()
        .mapToLong(
            field -> readField(field, owner) instanceof Number number ? number.longValue() : 0)
        .toArray();
  }

  private static @Nullable Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read " + field, e);
    }
  }

  /** Returns false if the sizes differ. */
  private boolean addElements(Field field, Collection<?> lefts, Collection<?> rights) {
    if (lefts.size() != rights.size()) {
      return false;
    }
    Iterator<?> rightIterator = rights.iterator();
    lefts.forEach(left -> pendingPairs.add(new Pair(field, left, rightIterator.next())));
    return true;
  }
}
