package lockstep.client.channel;

import clojure.lang.PersistentVector;
import java.util.ArrayList;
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
      List<?> partition,
      Function<Object, byte[]> encoder,
      BiConsumer<Object, RuntimeException> onRejection) {
    List<Object> validElements = new ArrayList<>();
    for (Object element : partition) {
      try {
        var unused = encoder.apply(PersistentVector.create(Collections.singletonList(element)));
        validElements.add(element);
      } catch (RuntimeException e) {
        onRejection.accept(element, e);
      }
    }
    return validElements.isEmpty() ? List.of() : encodeInParts(validElements, encoder).toList();
  }

  private static Stream<byte[]> encodeInParts(List<?> elements, Function<Object, byte[]> encoder) {
    try {
      return Stream.of(encoder.apply(PersistentVector.create(elements)));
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
