package lockstep.cli;

import clojure.lang.MultiFn;
import clojure.lang.RT;
import clojure.lang.Symbol;
import java.util.Comparator;
import lockstep.function.StoredComparator;
import lockstep.handle.HandlePrinter;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.value.CodeResolver;
import lockstep.value.Handle;
import lockstep.value.HandleResolver;
import lockstep.value.StoreMarker;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** Prints encoded values as Clojure does, without loading or running any application code. */
final class ValuePrinter implements HandleResolver, CodeResolver {
  private record PrintedHandle(ObjectKind getKind, ObjectName getObjectName) implements Handle {
    @Override
    public Handle withAutoAck() {
      return this;
    }
  }

  static {
    ((MultiFn) RT.var("clojure.core", "print-method").deref())
        .addMethod(PrintedHandle.class, HandlePrinter.INSTANCE);
  }

  private ValuePrinter() {}

  static String formatValue(byte[] encoded) {
    ValuePrinter resolver = new ValuePrinter();
    return RT.printString(new ValueCodec(resolver, resolver).decode(encoded));
  }

  @Override
  public Handle resolveHandle(ObjectKind kind, ObjectName name) {
    return new PrintedHandle(kind, name);
  }

  @Override
  public StoreMarker getStore() {
    throw new UnsupportedOperationException("a stored value cannot hold a client");
  }

  @Override
  public @Nullable Class<?> findClass(String name) {
    return null;
  }

  @Override
  public Object findEnumConstant(String typeName, String name) {
    return Symbol.intern(typeName, name);
  }

  @Override
  public byte[] encodeComparator(Comparator<?> comparator, Iterable<?> keys) {
    throw new UnsupportedOperationException("printing encodes nothing");
  }

  @Override
  public Comparator<?> decodeComparator(byte[] encoded, HandleResolver handleResolver) {
    Comparator<?> builtIn = StoredComparator.findBuiltInOrder(encoded, handleResolver, this);
    if (builtIn == null) {
      throw new UnsupportedOperationException("printing loads no application comparator");
    }
    return builtIn;
  }

  @Override
  public boolean isForPrinting() {
    return true;
  }
}
