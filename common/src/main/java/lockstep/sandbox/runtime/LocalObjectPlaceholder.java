package lockstep.sandbox.runtime;

import clojure.lang.Associative;
import clojure.lang.Counted;
import clojure.lang.Delay;
import clojure.lang.Fn;
import clojure.lang.IDeref;
import clojure.lang.IFn;
import clojure.lang.ILookup;
import clojure.lang.IMeta;
import clojure.lang.IPersistentCollection;
import clojure.lang.IPersistentList;
import clojure.lang.IPersistentMap;
import clojure.lang.IPersistentSet;
import clojure.lang.IPersistentVector;
import clojure.lang.ISeq;
import clojure.lang.Indexed;
import clojure.lang.Reversible;
import clojure.lang.Seqable;
import clojure.lang.Sequential;
import clojure.lang.Sorted;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.sandbox.guard.Guard;
import lockstep.value.Handle;
import lockstep.value.PartialValue;
import org.jspecify.annotations.Nullable;

/**
 * Stands for an omitted part of a {@link PartialValue}. Clojure's type predicates give the results
 * of the original, and each method refuses the comparison.
 */
interface LocalObjectPlaceholder extends Handle {
  /** The interfaces that the predicates and lookups of clojure.core test for. */
  List<Class<?>> TESTED_INTERFACES =
      List.of(
          Associative.class,
          Counted.class,
          Fn.class,
          IDeref.class,
          IFn.class,
          ILookup.class,
          IMeta.class,
          IPersistentCollection.class,
          IPersistentList.class,
          IPersistentMap.class,
          IPersistentSet.class,
          IPersistentVector.class,
          ISeq.class,
          Indexed.class,
          Iterable.class,
          Map.class,
          Reversible.class,
          Seqable.class,
          Sequential.class,
          Sorted.class);

  static Handle createPlaceholder(ObjectName name) {
    Handle delay = new DelayPlaceholder(name);
    if (PartialValue.isOriginalInstance(name, Delay.class.getName())) {
      return delay;
    }
    Stream<Class<?>> interfaces =
        TESTED_INTERFACES.stream()
            .filter(type -> PartialValue.isOriginalInstance(name, type.getName()));
    return (Handle)
        Proxy.newProxyInstance(
            LocalObjectPlaceholder.class.getClassLoader(),
            Stream.concat(Stream.of(LocalObjectPlaceholder.class), interfaces)
                .toArray(Class<?>[]::new),
            (proxy, method, arguments) -> {
              if (method.getDeclaringClass() != Handle.class) {
                throw refuseUse();
              }
              return method.invoke(delay);
            });
  }

  @Override
  default String getName() {
    throw refuseUse();
  }

  @Override
  default String getNamespace() {
    throw refuseUse();
  }

  static Error refuseUse() {
    return Guard.refuse("The comparator uses an object that exists only outside the sandbox.");
  }

  /** {@code force} tests for the class {@link Delay}, which a proxy cannot extend. */
  final class DelayPlaceholder extends Delay implements LocalObjectPlaceholder {
    private final ObjectName name;

    DelayPlaceholder(ObjectName name) {
      super(null);
      this.name = name;
    }

    @Override
    public ObjectName getObjectName() {
      return name;
    }

    @Override
    public ObjectKind getKind() {
      return ObjectKind.CHANNEL;
    }

    @Override
    public Object deref() {
      throw refuseUse();
    }

    @Override
    public boolean isRealized() {
      throw refuseUse();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      throw refuseUse();
    }

    @Override
    public int hashCode() {
      throw refuseUse();
    }

    @Override
    public String toString() {
      throw refuseUse();
    }
  }
}
