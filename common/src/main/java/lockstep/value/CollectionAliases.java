package lockstep.value;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.TreeSet;

/**
 * Tracks the arrays and Java collections of one value. A view decodes as a copy, so the value is
 * refused if it also holds the source or another view, whose changes that copy would miss. Not
 * thread-safe.
 */
final class CollectionAliases {
  /** The collections that have occurred only in unmodifiable wrappers, and whether repeatedly. */
  private final IdentityHashMap<Object, Boolean> wrappedCollections = new IdentityHashMap<>(2);

  /** Finding a root reads private fields of the JDK, so these wait until the value has a view. */
  private final List<Object> pendingObjects = new ArrayList<>(2);

  private final IdentityHashMap<Object, Object> objectsByRoot = new IdentityHashMap<>(2);
  private boolean hasView;

  /** Adds the first occurrence of {@code backing}, which {@code value} is or wraps. */
  @SuppressWarnings("ReferenceEquality")
  void addObject(Object value, Object backing) {
    if (value != backing && !CollectionTraits.hasIdentity(value)) {
      wrappedCollections.put(backing, false);
    }
    pendingObjects.add(backing);
    hasView |= CollectionViews.isView(backing);
    if (hasView && pendingObjects.size() + objectsByRoot.size() > 1) {
      pendingObjects.forEach(this::addRoot);
      pendingObjects.clear();
    }
  }

  private void addRoot(Object object) {
    Object root = CollectionViews.findRoot(object);
    // The views of a TreeSet refer only to its internal map.
    root = root instanceof TreeSet ? CollectionViews.findSource(root) : root;
    if (root == null || CollectionTraits.isImmutable(root)) {
      return;
    }
    Object other = objectsByRoot.put(root, object);
    if (other != null) {
      throw createRefusal(CollectionViews.isView(object) ? object : other);
    }
  }

  /**
   * Returns whether the further occurrence {@code value} of {@code backing} decodes as the first.
   * Each unmodifiable wrapper is a copy, unless the value also holds the modifiable collection.
   */
  boolean isSharedOccurrence(Object value, Object backing) {
    if (!CollectionTraits.hasIdentity(value)) {
      return wrappedCollections.replace(backing, true) == null;
    } else if (Boolean.TRUE.equals(wrappedCollections.remove(backing))) {
      throw new UnencodableValueException(
          "cannot encode a "
              + backing.getClass().getName()
              + " after several unmodifiable views of it; copy the views, as List.copyOf does");
    }
    return true;
  }

  private static UnencodableValueException createRefusal(Object view) {
    return new UnencodableValueException(
        "cannot encode the view "
            + view.getClass().getName()
            + " together with its collection or another view of that; copy the view, as"
            + " new ArrayList<>(view) does");
  }
}
