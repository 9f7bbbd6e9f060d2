package lockstep.function;

import java.util.Comparator;
import lockstep.value.CodeResolver;
import lockstep.value.HandleResolver;
import lockstep.value.ValueCodec;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The comparator of a stored sorted collection: a call whose only value is the comparator. It
 * embeds its bundle, so the collection does not depend on what a shard has installed.
 */
record StoredComparator(byte @Nullable [] bundle, byte[] payload) {
  static final Codec<StoredComparator> CODEC = Codec.of(StoredComparator.class);

  /** Returns the comparator for elements that have the classes of {@code elementResolver}. */
  @SuppressWarnings("unchecked")
  Comparator<?> load(
      LinkPolicy policy, HandleResolver handleResolver, CodeResolver elementResolver) {
    LinkedBundle linked =
        bundle == null
            ? LinkedBundle.createEmpty(policy, handleResolver)
            : policy.loadBundle(bundle);
    Object[] values = linked.decodeCall(payload).values();
    if (values.length != 1 || !(values[0] instanceof Comparator<?>)) {
      throw new MalformedDataException("a stored comparator does not implement Comparator");
    }
    Comparator<Object> comparator = (Comparator<Object>) values[0];
    if (!linked.hasRecordClasses()) {
      return comparator;
    }
    ValueCodec source = new ValueCodec(handleResolver, elementResolver);
    return (first, second) ->
        comparator.compare(linked.convertValue(first, source), linked.convertValue(second, source));
  }
}
