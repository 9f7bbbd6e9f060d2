package lockstep.function;

import java.util.Comparator;
import lockstep.value.HandleResolver;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The comparator of a stored sorted collection: a call whose only value is the comparator. It
 * embeds its bundle, so the collection does not depend on what a shard has installed.
 */
record StoredComparator(byte @Nullable [] bundle, byte[] payload) {
  static final Codec<StoredComparator> CODEC = Codec.of(StoredComparator.class);

  Comparator<?> load(LinkPolicy policy, HandleResolver handleResolver) {
    LinkedBundle linked =
        bundle == null
            ? LinkedBundle.createEmpty(policy, handleResolver)
            : policy.loadBundle(bundle);
    Object[] values = linked.decodeCall(payload).values();
    if (values.length == 1 && values[0] instanceof Comparator<?> comparator) {
      return comparator;
    }
    throw new MalformedDataException("a stored comparator does not implement Comparator");
  }
}
