package lockstep.shard.collection;

import java.util.ArrayList;
import java.util.List;

/** Builds lists that usually have at most one element, which then needs no array. */
public final class SmallLists {
  private SmallLists() {}

  /**
   * Returns {@code list} followed by {@code element}. {@code list} is empty or an earlier result,
   * which the caller no longer uses.
   */
  public static <T> List<T> append(List<T> list, T element) {
    if (list instanceof ArrayList<T> elements) {
      elements.add(element);
      return elements;
    } else if (list.isEmpty()) {
      return List.of(element);
    }
    List<T> elements = new ArrayList<>(4);
    elements.add(list.get(0));
    elements.add(element);
    return elements;
  }
}
