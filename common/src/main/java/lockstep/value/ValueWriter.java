package lockstep.value;

import clojure.lang.AFn;
import clojure.lang.Counted;
import clojure.lang.Cycle;
import clojure.lang.IKVReduce;
import clojure.lang.IMapEntry;
import clojure.lang.IMeta;
import clojure.lang.IPersistentMap;
import clojure.lang.IPersistentVector;
import clojure.lang.ISeq;
import clojure.lang.Iterate;
import clojure.lang.Keyword;
import clojure.lang.LazySeq;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import clojure.lang.PersistentTreeMap;
import clojure.lang.PersistentTreeSet;
import clojure.lang.PersistentVector;
import clojure.lang.RT;
import clojure.lang.Reflector;
import clojure.lang.Repeat;
import clojure.lang.Symbol;
import java.lang.reflect.Field;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.Comparator;
import java.util.Date;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Encodes values. A subclass adds the types that only calls may hold. Not thread-safe. */
public class ValueWriter {
  /** Deepest nesting of collections, records and closures. */
  public static final int MAX_DEPTH = 512;

  /** Most exceptions and patterns in one value. Each takes kilobytes of memory once decoded. */
  static final int MAX_LARGE_OBJECT_COUNT = 8192;

  private static final Field REPEAT_COUNT = Reflection.getField(Repeat.class, "count");

  protected final ValueOutput output;
  private final CodeResolver codeResolver;

  /** See {@link CodedValue#isPlain}. */
  boolean isPlain = true;

  private int depth;
  private int largeObjectCount;

  private final AFn entryWriter =
      new AFn() {
        @Override
        public Object invoke(Object accumulator, Object key, Object value) {
          writeEntry(key, value);
          return accumulator;
        }
      };

  protected ValueWriter(ValueOutput output, CodeResolver codeResolver) {
    this.output = output;
    this.codeResolver = codeResolver;
  }

  public final void writeValue(@Nullable Object value) {
    if (value instanceof Keyword keyword) {
      writeKeyword(keyword);
    } else if (value instanceof Long number) {
      writeLong(number);
    } else if (value instanceof String text) {
      output.writeString(text);
    } else if (value == null) {
      output.writeByte(Tags.NIL);
    } else if (value instanceof Boolean flag) {
      output.writeByte(flag ? Tags.TRUE : Tags.FALSE);
    } else if (value instanceof Double number) {
      output.writeByte(Tags.DOUBLE);
      output.writeFixedLong(Double.doubleToRawLongBits(number));
    } else {
      if (++depth > MAX_DEPTH) {
        throw new ValueLimitException(
            "the value is nested more than " + MAX_DEPTH + " levels deep; flatten it");
      }
      writeComposite(value);
      depth--;
    }
  }

  /** Writes any value but nil, a keyword, a long, a double, a string or a boolean. */
  protected void writeComposite(Object value) {
    if (value instanceof PersistentArrayMap map) {
      writeMetadata(map.meta());
      output.writeHeader(Tags.ARRAY_MAP, map.count());
      map.kvreduce(entryWriter, null);
    } else if (value instanceof PersistentHashMap map) {
      writeMetadata(map.meta());
      output.writeHeader(Tags.HASH_MAP, map.count());
      map.kvreduce(entryWriter, null);
    } else if (value instanceof PersistentVector vector) {
      writeMetadata(vector.meta());
      output.writeHeader(Tags.VECTOR, vector.count());
      for (int index = 0; index < vector.count(); index++) {
        writeValue(vector.nth(index));
      }
    } else {
      writeByKind(value);
    }
  }

  /** Writes a value for which the state format has no encoding. */
  protected void writeExtension(Object value) {
    throw Refusals.refuseInState(value);
  }

  /** Writes a comparator, other than the default one, that has no stored form yet. */
  protected void writeCustomComparator(Comparator<?> comparator) {
    writeStoredComparator(codeResolver.encodeComparator(comparator));
  }

  protected void onHandle(Handle handle) {}

  /** Receives the class of each record and enum constant, which is written by name. */
  protected void onNamedType(Class<?> type) {}

  /** Receives each array, date and mutable Java collection. */
  protected void onMutableValue(Object value) {}

  /** Returns whether {@code value} comes from {@code List.of}, {@code Map.copyOf} or the like. */
  protected static boolean isImmutableJavaCollection(Object value) {
    return (value instanceof AbstractCollection || value instanceof AbstractMap)
        && value.getClass().getName().startsWith("java.util.ImmutableCollections$");
  }

  private void writeByKind(Object value) {
    ValueKind kind = ValueKind.of(value.getClass());
    isPlain &=
        switch (kind) {
          case HANDLE, SYMBOL, HASH_SET, SORTED_MAP, SORTED_SET, LIST, QUEUE -> true;
          case SCALAR -> !(value instanceof Date);
          default -> false;
        };
    switch (kind) {
      case HANDLE -> writeHandle((Handle) value);
      case SCALAR -> {
        if (value instanceof Date) {
          onMutableValue(value);
        } else if (value instanceof Pattern) {
          countLargeObject();
        }
        ScalarType.writeScalar(output, value);
      }
      case SYMBOL -> {
        Symbol symbol = (Symbol) value;
        writeMetadata(symbol.meta());
        writeName(Tags.SYMBOL, symbol);
      }
      case BYTES -> {
        onMutableValue(value);
        output.writeByte(Tags.BYTES);
        output.writeBytes((byte[]) value);
      }
      case SORTED_MAP -> {
        writeCollectionHeader(Tags.SORTED_MAP, value);
        writeClojureComparator(((PersistentTreeMap) value).comparator());
        ((IKVReduce) value).kvreduce(entryWriter, null);
      }
      case SORTED_SET -> {
        writeCollectionHeader(Tags.SORTED_SET, value);
        writeClojureComparator(((PersistentTreeSet) value).comparator());
        writeElements((Iterable<?>) value);
      }
      case HASH_SET -> writeCollection(Tags.HASH_SET, value);
      case VECTOR -> writeCollection(Tags.VECTOR, value);
      case LIST -> writeCollection(Tags.LIST, value);
      case QUEUE -> writeCollection(Tags.QUEUE, value);
      case PRIMITIVE_VECTOR -> {
        writeCollection(Tags.PRIMITIVE_VECTOR, (IPersistentVector) value);
        Object tail = Reflector.getInstanceField(value, "tail");
        output.writeString(tail.getClass().getComponentType().getName());
      }
      case MAP_ENTRY -> {
        output.writeByte(Tags.MAP_ENTRY);
        writeEntry(((IMapEntry) value).key(), ((IMapEntry) value).val());
      }
      case SEQ -> writeSeq((ISeq) value);

      case RECORD -> RecordType.writeRecord(this, value);
      case EXCEPTION -> {
        countLargeObject();
        Exceptions.writeException(this, (Throwable) value);
      }
      case ARRAY -> JavaValues.writeArray(this, value);
      case ENUM -> JavaValues.writeEnum(this, value);
      case JAVA_COLLECTION -> JavaValues.writeCollection(this, value);
      case OPTIONAL -> {
        output.writeByte(Tags.OPTIONAL);
        writeValue(((Optional<?>) value).orElse(null));
      }
      case OTHER -> writeExtension(value);
    }
  }

  private void writeLong(long value) {
    if (value >= 0 && value <= Tags.MAX_INLINE) {
      output.writeByte(Tags.SMALL_LONG + (int) value);
    } else {
      output.writeByte(Tags.LONG);
      output.writeSignedLong(value);
    }
  }

  private void writeKeyword(Keyword keyword) {
    if (!KeywordCache.writeKeyword(output, keyword)) {
      writeName(Tags.KEYWORD, keyword.sym);
    }
  }

  private void writeName(int tag, Symbol symbol) {
    output.writeByte(tag);
    writeValue(symbol.getNamespace());
    output.writeString(symbol.getName());
  }

  private void writeHandle(Handle handle) {
    onHandle(handle);
    output.writeHeader(
        Tags.HANDLE, handle.getKind().ordinal() | (handle.isAutoAck() ? Tags.AUTO_ACK_FLAG : 0));
    output.writeBytes(handle.getName().getBytes());
  }

  final void writeEntry(@Nullable Object key, @Nullable Object value) {
    writeValue(key);
    try {
      writeValue(value);
    } catch (UnencodableValueException e) {
      throw e.prependPath(key instanceof Keyword ? "key " + key : "a map value");
    }
  }

  /** Writes the prefix that attaches {@code metadata}, unless null, to the value that follows. */
  protected final void writeMetadata(@Nullable IPersistentMap metadata) {
    if (metadata != null) {
      output.writeByte(Tags.METADATA);
      try {
        writeValue(metadata);
      } catch (UnencodableValueException e) {
        throw e.prependPath("metadata");
      }
    }
  }

  private void writeCollection(int tag, Object collection) {
    writeCollectionHeader(tag, collection);
    writeElements((Iterable<?>) collection);
  }

  private void writeCollectionHeader(int tag, Object collection) {
    writeMetadata(((IMeta) collection).meta());
    output.writeHeader(tag, ((Counted) collection).count());
  }

  final void writeElements(Iterable<?> elements) {
    for (Object element : elements) {
      writeValue(element);
    }
  }

  private void writeSeq(ISeq sequence) {
    writeMetadata(RT.meta(sequence));
    output.writeByte(sequence instanceof LazySeq ? Tags.LAZY_SEQ : Tags.SEQ);
    for (ISeq rest = sequence.seq(); rest != null; rest = rest.next()) {
      if (isInfinite(rest)) {
        throw new ValueLimitException(
            "an infinite sequence (from range, iterate, repeat or cycle) cannot be encoded; bound it with take");
      }
      writeValue(rest.first());
    }
    output.writeByte(Tags.END_OF_SEQ);
  }

  private static boolean isInfinite(ISeq sequence) {
    return sequence instanceof Iterate
        || sequence instanceof Cycle
        || (sequence instanceof Repeat
            && (long) Reflection.getRequiredValue(REPEAT_COUNT, sequence) < 0);
  }

  private void countLargeObject() {
    if (++largeObjectCount > MAX_LARGE_OBJECT_COUNT) {
      throw new ValueLimitException(
          "the value holds more than "
              + MAX_LARGE_OBJECT_COUNT
              + " exceptions and regular expressions; store them as text");
    }
  }

  private void writeClojureComparator(Comparator<?> comparator) {
    writeComparator(comparator == RT.DEFAULT_COMPARATOR ? null : comparator);
  }

  /** Writes the comparator of a sorted collection; null stands for the default order. */
  final void writeComparator(@Nullable Comparator<?> comparator) {
    isPlain &= comparator == null;
    if (comparator instanceof DecodedComparator decoded) {
      byte[] storedForm = decoded.getStoredForm();
      if (storedForm != null) {
        writeStoredComparator(storedForm);
      } else {
        writeComparator(decoded.getDelegate());
      }
    } else if (comparator == null || ValueKind.of(comparator.getClass()) == ValueKind.SCALAR) {
      writeValue(comparator);
    } else {
      try {
        writeCustomComparator(comparator);
      } catch (UnencodableValueException e) {
        throw e.prependPath("the comparator of a sorted collection");
      }
    }
  }

  private void writeStoredComparator(byte[] storedForm) {
    output.writeByte(Tags.COMPARATOR);
    output.writeBytes(storedForm);
  }
}
