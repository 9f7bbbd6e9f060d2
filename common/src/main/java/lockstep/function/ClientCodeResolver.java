package lockstep.function;

import clojure.lang.IPersistentMap;
import java.util.Comparator;
import lockstep.value.CodeResolver;
import lockstep.value.HandleResolver;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** Resolves code on a client: its own classes, and stored comparators. */
final class ClientCodeResolver implements CodeResolver {
  private final CallEncoder encoder;
  private final ComparatorFactory comparatorFactory;

  ClientCodeResolver(CallEncoder encoder, ComparatorFactory comparatorFactory) {
    this.encoder = encoder;
    this.comparatorFactory = comparatorFactory;
  }

  @Override
  public @Nullable Class<?> findClass(String name) {
    return ApplicationClasses.findClass(name);
  }

  @Override
  public byte[] encodeComparator(Comparator<?> comparator, Iterable<?> keys) {
    CapturedCall call = encoder.encodeNestedFunction(comparator);
    IPersistentMap bindings =
        ComparatorBindings.selectBindings(comparator, keys, call.code().boundVars);
    if (bindings.count() > 0) {
      call = encoder.encodeWithoutExtensions(new Object[] {comparator, bindings});
    }
    return StoredComparator.CODEC.encode(
        new StoredComparator(call.bundle(), call.call().payload()));
  }

  @Override
  public Comparator<?> decodeComparator(byte[] encoded, HandleResolver handleResolver) {
    Comparator<?> builtIn = StoredComparator.findBuiltInOrder(encoded, handleResolver, this);
    return builtIn != null
        ? builtIn
        : comparatorFactory.createComparator(
            encoded, encoder, new ValueCodec(handleResolver, this));
  }
}
