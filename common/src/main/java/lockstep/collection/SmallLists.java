package lockstep.collection;

import java.util.ArrayList;
import java.util.List;

/**
 * Builds lists that usually have one or two elements, which then need no array. Short lists are
 * those of {@link List#of}, because the JIT inlines a call only if it has at most two receiver
 * classes.
 */
public final class SmallLists {
  public static final int MAX_IMMUTABLE_SIZE = 8;

  private SmallLists() {}

  /**
   * Returns {@code list} followed by {@code element}. {@code list} is an {@link ArrayList} or an
   * immutable list, which the caller no longer uses.
   */
  public static <T> List<T> append(List<T> list, T element) {
    if (list instanceof ArrayList<T> elements) {
      elements.add(element);
      return elements;
    }
    return switch (list.size()) {
      case 0 -> List.of(element);
      case 1 -> List.of(list.get(0), element);
      default -> copyAndAppend(list, element);
    };
  }

  private static <T> List<T> copyAndAppend(List<T> list, T element) {
    List<T> elements = new ArrayList<>(list.size() + 1);
    for (int index = 0; index < list.size(); index++) {
      elements.add(list.get(index));
    }
    elements.add(element);
    return elements.size() <= MAX_IMMUTABLE_SIZE ? List.copyOf(elements) : elements;
  }
}
