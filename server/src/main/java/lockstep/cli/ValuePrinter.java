package lockstep.cli;

import clojure.lang.MultiFn;
import clojure.lang.RT;
import clojure.lang.Symbol;
import java.util.Comparator;
import java.util.function.Supplier;
import lockstep.function.StoredComparator;
import lockstep.handle.HandlePrinter;
import lockstep.handle.OrderingKeyDecoder;
import lockstep.protocol.Envelope;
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
    return RT.printString(createCodec().decode(encoded));
  }

  private static ValueCodec createCodec() {
    ValuePrinter resolver = new ValuePrinter();
    return new ValueCodec(resolver, resolver);
  }

  /** Prints a value that may have an envelope, or why that is impossible. */
  static String formatChannelValue(byte[] encoded) {
    return formatOrDescribeFailure(() -> createCodec().decode(Envelope.unwrapValue(encoded)));
  }

  static String formatOrderingKey(byte[] encoded) {
    return formatOrDescribeFailure(() -> OrderingKeyDecoder.decodeKey(encoded, createCodec()));
  }

  /** One value that no program can decode must not hide the others of a listing. */
  private static String formatOrDescribeFailure(Supplier<@Nullable Object> decoder) {
    try {
      return RT.printString(decoder.get());
    } catch (RuntimeException failure) {
      return "#lockstep/undecodable " + RT.printString(String.valueOf(failure.getMessage()));
    }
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
