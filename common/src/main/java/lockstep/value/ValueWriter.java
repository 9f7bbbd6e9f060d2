package lockstep.value;

import clojure.core.Vec;
import clojure.lang.AFn;
import clojure.lang.APersistentVector;
import clojure.lang.Counted;
import clojure.lang.IKVReduce;
import clojure.lang.IMapEntry;
import clojure.lang.IMeta;
import clojure.lang.IPersistentMap;
import clojure.lang.IPersistentVector;
import clojure.lang.ISeq;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import clojure.lang.PersistentVector;
import clojure.lang.RT;
import clojure.lang.Sorted;
import clojure.lang.Symbol;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Encodes values. A subclass adds the types that only calls may hold. Not thread-safe. */
public class ValueWriter {
  /** Deepest nesting of collections, records and closures. */
  public static final int MAX_DEPTH = 512;

  /** Most exceptions and patterns in one value. Each takes kilobytes of memory once decoded. */
  static final int MAX_LARGE_OBJECT_COUNT = 8192;

  /** The alternating keys and values of an array map. */
  private static final VarHandle ARRAY_MAP_ENTRIES;

  static {
    try {
      ARRAY_MAP_ENTRIES =
          MethodHandles.privateLookupIn(PersistentArrayMap.class, MethodHandles.lookup())
              .findVarHandle(PersistentArrayMap.class, "array", Object[].class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("unsupported Clojure version: PersistentArrayMap has changed", e);
    }
  }

  protected final ValueOutput output;
  final CodeResolver codeResolver;

  /** See {@link CodedValue#isPlain}. */
  boolean isPlain = true;

  int depth;
  int largeObjectCount;

  /** Whether the caller passes the result to a {@link RecordChecker}. */
  boolean checksRecords;

  /** The argument of that checker, or null if the value needs none. */
  @Nullable BitSet recordEndOffsets;

  private @Nullable IdentityHashMap<SnapshotGraph, Boolean> modificationsBySnapshots;
  private @Nullable Map<Object, Object> storedVersions;
  private @Nullable List<RecordDescriptor> recordDescriptors;
  private @Nullable Map<StackTraceElement, Integer> frameIndexes;
  private @Nullable SharedObjects sharedObjects;
  private @Nullable SharedObjects sharedDates;
  private @Nullable CollectionAliases aliases;

  protected ValueWriter(ValueOutput output, CodeResolver codeResolver) {
    this.output = output;
    this.codeResolver = codeResolver;
  }

  public void writeValue(@Nullable Object value) {
    if (value instanceof Keyword keyword) {
      writeKeyword(keyword);
    } else if (value instanceof Long number) {
      writeLong(number);
    } else if (value instanceof String text) {
      output.writeString(text);
    } else if (value == null) {
      output.writeByte(Tags.NIL);
    } else if (value instanceof Boolean flag) {
      writeBoolean(flag);
    } else if (value instanceof Double number) {
      output.writeByte(Tags.DOUBLE);
      output.writeFixedLong(Double.doubleToRawLongBits(number));
    } else {

      checkDepth(++depth);
      writeComposite(value);
      depth--;
    }
  }

  /** Writes the value of {@code encoding}, or returns false if it is nested too deeply for that. */
  protected final boolean tryCopyEncoding(PlainEncoding encoding) {
    // A reader counts the levels of some sequences differently.
    if (depth + encoding.depth() > MAX_DEPTH / 2) {
      return false;
    }
    encoding.handles().forEach(this::onHandle);
    output.writeRaw(encoding.bytes());
    return true;
  }

  static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw new ValueLimitException(
          "the value is nested more than " + MAX_DEPTH + " levels deep; flatten it");
    }
  }

  /** Writes any value but nil, a keyword, a long, a double, a string or a boolean. */
  protected void writeComposite(Object value) {
    if (value instanceof PersistentArrayMap map) {
      writeMetadata(map.meta());
      @Nullable Object[] entries = (Object[]) ARRAY_MAP_ENTRIES.get(map);
      output.writeHeader(Tags.ARRAY_MAP, entries.length / 2);
      for (int index = 0; index < entries.length; index += 2) {
        writeEntry(entries[index], entries[index + 1]);
      }
    } else if (value instanceof PersistentHashMap map) {
      writeMetadata(map.meta());
      output.writeHeader(Tags.HASH_MAP, map.count());
      writeEntries(map);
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
  protected void writeCustomComparator(Comparator<?> comparator, Object collection) {
    Iterable<?> keys =
        collection instanceof Map<?, ?> map ? map.keySet() : (Iterable<?>) collection;
    writeStoredComparator(codeResolver.encodeComparator(comparator, keys));
  }

  protected void onQualifiedKeyword(Keyword keyword) {}

  protected void onHandle(Handle handle) {}

  /** Receives the class of each record, enum constant and array, which is written by name. */
  protected void onNamedType(Class<?> type) {}

  /** Receives each array, date and mutable Java collection. */
  protected void onMutableValue(Object value) {}

  /**
   * Returns whether {@code value} has an encoding as state, and code may well compare it by
   * identity.
   */
  protected static boolean hasStateIdentity(Object value) {
    return switch (ValueKind.of(value.getClass())) {
      case RECORD, PATTERN, BYTES, ARRAY, EXCEPTION -> true;
      case JAVA_COLLECTION -> CollectionTraits.isMutable(value);
      case SCALAR -> value instanceof Date;
      default -> false;
    };
  }

  /** Writes the message, the data or a field of an exception. */
  void writeExceptionPart(@Nullable Object part) {
    writeValue(part);
  }

  /**
   * Returns the record whose content is written for {@code record}: its stored version, or itself.
   */
  Object selectVersion(Object record) {
    if (record instanceof GenericRecord generic) {
      return generic.getStoredVersion();
    }
    StoredVersion version = findStoredVersion(record);
    return version == null || version.unrepeatableDefaults() != null
        ? record
        : version.original().get();
  }

  /** Returns what this run has converted {@code record} from, unless it has been modified. */
  final @Nullable StoredVersion findStoredVersion(Object record) {
    if (storedVersions == null) {
      storedVersions = Objects.requireNonNullElse(codeResolver.findStoredVersions(), Map.of());
    }
    return !storedVersions.isEmpty()
            && storedVersions.get(record) instanceof StoredVersion version
            && version.isValid(this::isModified)
        ? version
        : null;
  }

  /** Compares {@code snapshots} only once, because many records can share them. */
  private boolean isModified(SnapshotGraph snapshots) {
    if (modificationsBySnapshots == null) {
      modificationsBySnapshots = new IdentityHashMap<>();
    }
    return snapshots.isModified(modificationsBySnapshots);
  }

  /** Writes a cause or a suppressed exception. */
  void writeNestedException(@Nullable Throwable exception) {
    writeValue(exception);
  }

  void writeStackTrace(StackTraceElement[] frames) {
    StackTraces.writeStackTrace(this, frames, /* isRemote= */ false);
  }

  @Nullable ISeq realizeSequence(ISeq sequence) {
    return sequence.seq();
  }

  final void markRecordEnd() {
    if (recordEndOffsets == null) {
      recordEndOffsets = new BitSet();
    }
    recordEndOffsets.set(output.getSize());
  }

  final List<RecordDescriptor> getRecordDescriptors() {
    if (recordDescriptors == null) {
      recordDescriptors = new ArrayList<>(2);
    }
    return recordDescriptors;
  }

  final Map<StackTraceElement, Integer> getFrameIndexes() {
    if (frameIndexes == null) {
      frameIndexes = new HashMap<>();
    }
    return frameIndexes;
  }

  private void writeByKind(Object value) {
    ValueKind kind = ValueKind.of(value.getClass());
    isPlain &=
        switch (kind) {
          case HANDLE, PATTERN, SYMBOL, HASH_SET, SORTED_MAP, SORTED_SET, LIST, QUEUE -> true;
          case SCALAR -> !(value instanceof Date);
          default -> false;
        };
    switch (kind) {
      case HANDLE -> writeHandle((Handle) value);
      case SCALAR -> {
        if (value instanceof Date) {
          writeDate(value);
        } else {
          ScalarType.writeScalar(output, value);
        }
      }
      case PATTERN, BYTES, ARRAY, EXCEPTION, JAVA_COLLECTION -> writeSharedObject(kind, value);
      case SYMBOL -> {
        Symbol symbol = (Symbol) value;
        writeMetadata(symbol.meta());
        writeName(Tags.SYMBOL, symbol);
      }
      case SORTED_MAP -> {
        writeSortedHeader(Tags.SORTED_MAP, (Sorted) value);
        writeEntries((IKVReduce) value);
      }
      case SORTED_SET -> {
        writeSortedHeader(Tags.SORTED_SET, (Sorted) value);
        writeElements((Iterable<?>) value);
      }
      case HASH_SET -> writeCollection(Tags.HASH_SET, value);
      case VECTOR -> writeVector((IPersistentVector) value);
      case LIST -> Sequences.writeList(this, (ISeq) value);
      case QUEUE -> writeCollection(Tags.QUEUE, value);
      case MAP_ENTRY -> {
        output.writeByte(Tags.MAP_ENTRY);
        writeEntry(((IMapEntry) value).key(), ((IMapEntry) value).val());
      }
      case SEQ -> Sequences.writeSequence(this, (ISeq) value);
      case RECORD -> RecordWriter.writeRecord(this, value);
      case ENUM -> JavaValues.writeEnum(this, value);
      case OPTIONAL -> {
        output.writeByte(Tags.OPTIONAL);
        writeValue(((Optional<?>) value).orElse(null));
      }
      case UNUSABLE_TABLE -> {
        if (UnusableTable.fromPlaceholder(value).isJavaCollection()) {
          writeSharedObject(kind, value);
        } else {
          UnusableTable.fromPlaceholder(value).writeCollection(this);
        }
      }
      case OTHER -> writeExtension(value);
    }
  }

  /** Writes an object whose identity matters, or its index if the value has held it before. */
  private void writeSharedObject(ValueKind kind, Object value) {
    if (sharedObjects == null) {
      sharedObjects = new SharedObjects();
    }
    Object identity =
        kind == ValueKind.JAVA_COLLECTION ? CollectionTraits.findBackingCollection(value) : value;
    int index = sharedObjects.findIndex(identity);
    if (index >= 0 && (kind != ValueKind.JAVA_COLLECTION || isSharedCollection(value, identity))) {
      output.writeHeader(Tags.SHARED_OBJECT, index);
      return;
    }
    switch (kind) {
      case PATTERN -> {
        countLargeObject();
        ScalarType.writeScalar(output, value);
      }
      case BYTES -> {
        onMutableValue(value);
        output.writeByte(Tags.BYTES);
        output.writeBytes((byte[]) value);
      }
      case EXCEPTION -> {
        countLargeObject();
        Exceptions.writeException(this, (Throwable) value);
      }
      case ARRAY -> JavaValues.writeArray(this, value);
      case UNUSABLE_TABLE -> UnusableTable.fromPlaceholder(value).writeCollection(this);
      default -> JavaCollections.writeCollection(this, value);
    }
    sharedObjects.addObject(identity);
    boolean canHaveView =
        kind == ValueKind.ARRAY
            || (kind == ValueKind.JAVA_COLLECTION && CollectionTraits.hasIdentity(identity));
    if (index < 0 && canHaveView && checksAliases()) {
      getAliases().addObject(value, identity);
    }
  }

  /**
   * Returns whether {@code collection} decodes as the same object as the earlier occurrence of its
   * {@code backing} collection. Otherwise it decodes as a copy, as an immutable one does.
   */
  private boolean isSharedCollection(Object collection, Object backing) {
    return CollectionTraits.hasIdentity(backing)
        && getAliases().isSharedOccurrence(collection, backing);
  }

  /** Returns whether this writer refuses what {@link CollectionAliases} finds. */
  boolean checksAliases() {
    return true;
  }

  private CollectionAliases getAliases() {
    if (aliases == null) {
      aliases = new CollectionAliases();
    }
    return aliases;
  }

  /** A subvec of a {@code vector-of} converts the elements that are added, as its source does. */
  private void writeVector(IPersistentVector vector) {
    Object source = vector instanceof APersistentVector.SubVector slice ? slice.v : vector;
    if (source instanceof Vec primitiveVector) {
      writeCollection(Tags.PRIMITIVE_VECTOR, vector);
      output.writeString(primitiveVector.tail.getClass().getComponentType().getName());
    } else {
      writeCollection(Tags.VECTOR, vector);
    }
  }

  @SuppressWarnings({"BoxedPrimitiveEquality", "ReferenceEquality"})
  private void writeBoolean(Boolean flag) {
    if (flag == Boolean.TRUE || flag == Boolean.FALSE) {
      output.writeByte(flag ? Tags.TRUE : Tags.FALSE);
    } else {
      output.writeHeader(Tags.BOXED_BOOLEAN, flag ? 1 : 0);
    }
  }

  private void writeDate(Object date) {
    if (sharedDates == null) {
      sharedDates = new SharedObjects();
    }
    int index = sharedDates.findIndex(date);
    if (index >= 0) {
      output.writeHeader(Tags.SHARED_DATE, index);
    } else {
      onMutableValue(date);
      ScalarType.writeScalar(output, date);
      sharedDates.addObject(date);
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
    if (keyword.getNamespace() != null) {
      onQualifiedKeyword(keyword);
    }
    if (!KeywordCache.writeKeyword(output, keyword)) {
      writeName(Tags.KEYWORD, keyword.sym);
    }
  }

  private void writeName(int tag, Symbol symbol) {
    output.writeByte(tag);
    if (symbol.getNamespace() == null) {
      output.writeByte(Tags.NIL);
    } else {
      output.writeString(symbol.getNamespace());
    }
    output.writeString(symbol.getName());
  }

  private void writeHandle(Handle handle) {
    onHandle(handle);
    output.writeHeader(
        Tags.HANDLE, handle.getKind().ordinal() | (handle.isAutoAck() ? Tags.AUTO_ACK_FLAG : 0));
    output.writeBytes(handle.getObjectName().getBytes());
  }

  private void writeEntries(IKVReduce map) {
    map.kvreduce(
        new AFn() {
          @Override
          public Object invoke(Object accumulator, Object key, Object value) {
            writeEntry(key, value);
            return accumulator;
          }
        },
        null);
  }

  void writeEntry(@Nullable Object key, @Nullable Object value) {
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

  final void writeCollection(int tag, Object collection) {
    writeCollectionHeader(tag, collection);
    writeElements((Iterable<?>) collection);
  }

  final void writeCollectionHeader(int tag, Object collection) {
    writeMetadata(((IMeta) collection).meta());
    output.writeHeader(tag, ((Counted) collection).count());
  }

  /** Writes a count, then the elements. */
  final void writeList(List<?> elements) {
    output.writeVarLong(elements.size());
    writeElements(elements);
  }

  final void writeElements(Iterable<?> elements) {
    for (Object element : elements) {
      writeValue(element);
    }
  }

  private void countLargeObject() {
    if (++largeObjectCount > MAX_LARGE_OBJECT_COUNT) {
      throw new ValueLimitException(
          "the value holds more than "
              + MAX_LARGE_OBJECT_COUNT
              + " exceptions and regular expressions; store them as text");
    }
  }

  private void writeSortedHeader(int tag, Sorted collection) {
    Comparator<?> comparator = collection.comparator();
    writeCollectionHeader(tag, collection);
    writeComparator(comparator == RT.DEFAULT_COMPARATOR ? null : comparator, collection);
  }

  /** Writes the comparator of a sorted collection; null stands for the default order. */
  final void writeComparator(@Nullable Comparator<?> comparator, Object collection) {
    isPlain &= comparator == null;
    if (comparator instanceof DecodedComparator decoded) {
      byte[] storedForm = decoded.getStoredForm();
      if (storedForm != null) {
        writeStoredComparator(storedForm);
      } else {
        writeComparator(decoded.getDelegate(), collection);
      }
    } else if (comparator == null || ValueKind.of(comparator.getClass()) == ValueKind.SCALAR) {
      writeValue(comparator);
    } else {
      try {
        writeCustomComparator(comparator, collection);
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
