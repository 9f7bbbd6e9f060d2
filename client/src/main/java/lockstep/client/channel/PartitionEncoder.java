package lockstep.client.channel;

import clojure.lang.IPersistentCollection;
import clojure.lang.IPersistentSet;
import clojure.lang.PersistentVector;
import clojure.lang.RT;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Saves the valid elements of a partition that cannot be put as a whole. */
final class PartitionEncoder {
  private PartitionEncoder() {}

  /** Returns smaller partitions. {@code onRejection} gets each element that fits in none. */
  static List<byte[]> encodeValidElements(
      Collection<?> partition,
      Function<Object, byte[]> encoder,
      BiConsumer<Object, RuntimeException> onRejection) {
    Function<List<?>, byte[]> partEncoder = part -> encoder.apply(createPart(partition, part));
    List<Object> validElements = new ArrayList<>();
    for (Object element : partition) {
      try {
        var unused = partEncoder.apply(Collections.singletonList(element));
        validElements.add(element);
      } catch (RuntimeException e) {
        onRejection.accept(element, e);
      }
    }
    return validElements.isEmpty() ? List.of() : encodeInParts(validElements, partEncoder).toList();
  }

  private static Object createPart(Collection<?> partition, List<?> elements) {
    IPersistentCollection part =
        partition instanceof IPersistentSet set
            ? set.empty()
            : PersistentVector.EMPTY.withMeta(RT.meta(partition));
    for (Object element : elements) {
      part = part.cons(element);
    }
    return part;
  }

  private static Stream<byte[]> encodeInParts(List<?> elements, Function<List<?>, byte[]> encoder) {
    try {
      return Stream.of(encoder.apply(elements));
    } catch (RuntimeException e) {
      if (elements.size() == 1) {
        throw e;
      }
      int middle = elements.size() / 2;
      return Stream.concat(
          encodeInParts(elements.subList(0, middle), encoder),
          encodeInParts(elements.subList(middle, elements.size()), encoder));
    }
  }
}
