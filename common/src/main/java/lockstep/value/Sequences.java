package lockstep.value;

import clojure.lang.AFn;
import clojure.lang.ASeq;
import clojure.lang.ArraySeq;
import clojure.lang.Cons;
import clojure.lang.Cycle;
import clojure.lang.IObj;
import clojure.lang.IPersistentMap;
import clojure.lang.ISeq;
import clojure.lang.Iterate;
import clojure.lang.LazySeq;
import clojure.lang.PersistentList;
import clojure.lang.RT;
import clojure.lang.Repeat;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encodings of lists and sequences. Each tail of one is a value of its own, which {@code pop}
 * and {@code rest} expose, so markers between the elements give its metadata and its type.
 */
final class Sequences {
  private static final Field REPEAT_COUNT = Reflection.getField(Repeat.class, "count");

  /** Describes the tails from {@code startIndex} up to the next marker. */
  private record Marker(int startIndex, boolean isList, @Nullable IPersistentMap metadata) {}

  private Sequences() {}

  static void writeList(ValueWriter writer, ISeq list) {
    for (ISeq tail = list.next(); tail != null; tail = tail.next()) {
      if (getMetadata(tail) != null) {
        writeSequence(writer, list);
        return;
      }
    }
    writer.writeCollection(Tags.LIST, list);
  }

  @SuppressWarnings("ReferenceEquality")
  static void writeSequence(ValueWriter writer, ISeq sequence) {
    boolean isLazy = sequence instanceof LazySeq;
    if (isLazy) {
      writer.writeMetadata(getMetadata(sequence));
    }
    writer.output.writeByte(isLazy ? Tags.LAZY_SEQ : Tags.SEQ);
    boolean isList = false;
    IPersistentMap metadata = null;
    ISeq tail = isLazy ? writer.realizeSequence(sequence) : sequence;
    while (tail != null) {
      IPersistentMap tailMetadata = getMetadata(tail);
      boolean isTailList = tail instanceof PersistentList;
      ISeq node = writer.realizeSequence(tail);
      if (node == null) {
        break;
      } else if (isInfinite(node)) {
        throw new ValueLimitException(
            "an infinite sequence (from range, iterate, repeat or cycle) cannot be encoded; bound"
                + " it with take");
      } else if (tailMetadata != metadata || isTailList != isList) {
        metadata = tailMetadata;
        isList = isTailList;
        writer.output.writeByte(isList ? Tags.LIST_TAIL : Tags.SEQ_TAIL);
        writer.writeValue(metadata);
      }
      writer.writeValue(node.first());
      tail = node.more();
    }
    writer.output.writeByte(Tags.END_OF_SEQ);
  }

  private static @Nullable IPersistentMap getMetadata(ISeq sequence) {
    return sequence instanceof ASeq node ? node.meta() : RT.meta(sequence);
  }

  private static boolean isInfinite(ISeq sequence) {
    return sequence instanceof Iterate
        || sequence instanceof Cycle
        || (sequence instanceof Repeat
            && (long) Reflection.getRequiredValue(REPEAT_COUNT, sequence) < 0);
  }

  /** Returns null for a sequence without elements. */
  static @Nullable ISeq readSequence(ValueReader reader) {
    List<@Nullable Object> elements = new ArrayList<>();
    List<Marker> markers = new ArrayList<>();
    for (int tag = reader.input.readByte(); tag != Tags.END_OF_SEQ; tag = reader.input.readByte()) {
      if (tag == Tags.LIST_TAIL || tag == Tags.SEQ_TAIL) {
        markers.add(
            new Marker(
                elements.size(), tag == Tags.LIST_TAIL, reader.readOptional(IPersistentMap.class)));
      } else {
        elements.add(reader.readTagged(tag));
      }
    }
    return markers.isEmpty() ? ArraySeq.create(elements.toArray()) : linkNodes(elements, markers);
  }

  private static @Nullable ISeq linkNodes(List<@Nullable Object> elements, List<Marker> markers) {
    markers.add(0, new Marker(0, false, null));
    int markerIndex = markers.size() - 1;
    ISeq tail = null;
    for (int index = elements.size() - 1; index >= 0; index--) {
      while (markers.get(markerIndex).startIndex() > index) {
        markerIndex--;
      }
      Marker marker = markers.get(markerIndex);
      Object element = elements.get(index);
      tail =
          marker.isList()
              ? (ISeq) ((IObj) RT.conj(tail, element)).withMeta(marker.metadata())
              : new Cons(marker.metadata(), element, tail);
    }
    return tail;
  }

  static LazySeq readLazySequence(ValueReader reader) {
    ISeq elements = readSequence(reader);
    LazySeq sequence =
        new LazySeq(
            new AFn() {
              @Override
              public @Nullable Object invoke() {
                return elements;
              }
            });
    sequence.seq();
    return sequence;
  }
}
