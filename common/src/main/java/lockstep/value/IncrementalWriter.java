package lockstep.value;

import clojure.lang.APersistentSet;
import clojure.lang.PersistentHashMap;
import clojure.lang.PersistentHashSet;
import clojure.lang.PersistentVector;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the same bytes as {@link ValueWriter}, but copies those of the collections and tree nodes
 * that the value shares with its previous version. Keys only guide the search: a {@link Fragment}
 * is copied only for the identical object.
 */
@SuppressWarnings("ReferenceEquality")
final class IncrementalWriter extends ValueWriter {
  /** Bounds the memory of the fragments, relative to the encoding. */
  private static final int MIN_FRAGMENT_BYTES = 64;

  private static final int BITS_PER_LEVEL = 5;
  private static final int BRANCH_COUNT = 1 << BITS_PER_LEVEL;

  private static final Field SET_MAP = Reflection.getField(APersistentSet.class, "impl");
  private static final Field MAP_ROOT = Reflection.getField(PersistentHashMap.class, "root");
  private static final Field BITMAP = getNodeField("BitmapIndexedNode", "bitmap");
  private static final Field BITMAP_SLOTS = getNodeField("BitmapIndexedNode", "array");
  private static final Field COLLISION_SLOTS = getNodeField("HashCollisionNode", "array");
  private static final Field ARRAY_NODES = getNodeField("ArrayNode", "array");

  /** A fragment that is being written. */
  private static final class Parent {
    final int start;
    final int previousStart;
    final List<Fragment> previousChildren;
    final List<Fragment> children = new ArrayList<>();

    /** The index in {@link #previousChildren} of the latest match. */
    int cursor;

    Parent(int start, int previousStart, List<Fragment> previousChildren) {
      this.start = start;
      this.previousStart = previousStart;
      this.previousChildren = previousChildren;
    }

    /** Returns the fragment of {@code source}, or else that of {@code key}, or null. */
    @Nullable Fragment findPrevious(Object source, @Nullable Object key) {
      int end = Math.min(previousChildren.size(), cursor + BRANCH_COUNT);
      int found = -1;
      for (int index = cursor; index < end; index++) {
        Fragment child = previousChildren.get(index);
        if (child.source() == source) {
          found = index;
          break;
        } else if (found < 0 && child.key() == key) {
          found = index;
        }
      }
      cursor = Math.max(cursor, found);
      return found < 0 ? null : previousChildren.get(found);
    }
  }

  private final byte[] previousBytes;
  private Parent parent;

  /** The key of the next collection. */
  private @Nullable Object nextKey;

  IncrementalWriter(ValueOutput output, CodeResolver codeResolver, CodedValue previous) {
    super(output, codeResolver);
    previousBytes = previous.bytes();
    parent = new Parent(0, 0, previous.fragments());
  }

  private static Field getNodeField(String nodeClassName, String fieldName) {
    try {
      String name = PersistentHashMap.class.getName() + "$" + nodeClassName;
      return Reflection.getField(Class.forName(name), fieldName);
    } catch (ClassNotFoundException e) {
      throw new LinkageError("unsupported Clojure version: PersistentHashMap has changed", e);
    }
  }

  /** Returns no fragments if one could be mutable, or refer to another part of the encoding. */
  List<Fragment> getFragments() {
    return isPlain && largeObjectCount == 0 ? parent.children : List.of();
  }

  @Override
  protected void writeComposite(Object value) {
    Object key = nextKey;
    writeFragment(value, key, () -> writeContent(value));
    nextKey = key;
  }

  @Override
  void writeEntry(@Nullable Object key, @Nullable Object value) {
    nextKey = key;
    super.writeEntry(key, value);
  }

  private void writeFragment(Object source, @Nullable Object key, Runnable contentWriter) {
    Parent outer = parent;
    Fragment previous = outer.findPrevious(source, key);
    int start = output.getSize();
    int previousStart = previous == null ? 0 : outer.previousStart + previous.offset();
    List<Fragment> children = previous == null ? List.of() : previous.children();
    if (previous != null && previous.source() == source && previous.depth() == depth) {
      output.writeRaw(previousBytes, previousStart, previous.length());
    } else {
      parent = new Parent(start, previousStart, children);
      contentWriter.run();
      children = List.copyOf(parent.children);
      parent = outer;
    }
    int length = output.getSize() - start;
    if (length >= MIN_FRAGMENT_BYTES) {
      outer.children.add(new Fragment(source, key, depth, start - outer.start, length, children));
    }
  }

  private void writeContent(Object value) {
    Object map = value instanceof PersistentHashSet ? Reflection.getValue(SET_MAP, value) : value;
    if (map != null && map.getClass() == PersistentHashMap.class) {
      boolean isMap = map == value;
      writeCollectionHeader(isMap ? Tags.HASH_MAP : Tags.HASH_SET, value);
      writeHashMap((PersistentHashMap) map, isMap);
    } else if (value instanceof PersistentVector vector) {
      writeCollectionHeader(Tags.VECTOR, vector);
      writeVectorNode(vector.root, vector.shift);
      int treeCount = Math.max(0, vector.count() - 1) & -BRANCH_COUNT;
      writeVectorElements(vector.tail, vector.count() - treeCount);
    } else {
      super.writeComposite(value);
    }
  }

  private void writeHashMap(PersistentHashMap map, boolean hasValues) {
    if (map.containsKey(null)) {
      writeItem(null, map.valAt(null), hasValues);
    }
    Object root = Reflection.getValue(MAP_ROOT, map);
    if (root != null) {
      writeHashNode(root, hasValues);
    }
  }

  private void writeHashNode(Object node, boolean hasValues) {
    if (node.getClass() == ARRAY_NODES.getDeclaringClass()) {
      @Nullable Object[] children = (Object[]) Reflection.getRequiredValue(ARRAY_NODES, node);
      for (int branch = 0; branch < children.length; branch++) {
        writeHashChild(children[branch], branch, hasValues);
      }
      return;
    }
    boolean hasBitmap = node.getClass() == BITMAP.getDeclaringClass();
    int bitmap = hasBitmap ? (Integer) Reflection.getRequiredValue(BITMAP, node) : 0;
    @Nullable Object[] slots =
        (Object[]) Reflection.getRequiredValue(hasBitmap ? BITMAP_SLOTS : COLLISION_SLOTS, node);
    for (int index = 0; index < slots.length; index += 2, bitmap &= bitmap - 1) {
      if (slots[index] != null) {
        writeItem(slots[index], slots[index + 1], hasValues);
      } else {
        writeHashChild(slots[index + 1], Integer.numberOfTrailingZeros(bitmap), hasValues);
      }
    }
  }

  private void writeHashChild(@Nullable Object node, int branch, boolean hasValues) {
    if (node != null) {
      writeFragment(node, branch, () -> writeHashNode(node, hasValues));
    }
  }

  private void writeItem(@Nullable Object key, @Nullable Object value, boolean hasValue) {
    if (hasValue) {
      writeEntry(key, value);
    } else {
      writeValue(key);
    }
  }

  private void writeVectorNode(PersistentVector.Node node, int shift) {
    if (shift == 0) {
      writeVectorElements(node.array, BRANCH_COUNT);
      return;
    }
    for (int branch = 0; branch < BRANCH_COUNT; branch++) {
      if (node.array[branch] instanceof PersistentVector.Node child) {
        writeFragment(child, branch, () -> writeVectorNode(child, shift - BITS_PER_LEVEL));
      }
    }
  }

  private void writeVectorElements(@Nullable Object[] elements, int count) {
    for (int index = 0; index < count; index++) {
      nextKey = index;
      writeValue(elements[index]);
    }
  }
}
