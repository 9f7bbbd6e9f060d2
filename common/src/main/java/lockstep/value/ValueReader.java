package lockstep.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import clojure.lang.ArraySeq;
import clojure.lang.IObj;
import clojure.lang.IPersistentCollection;
import clojure.lang.IPersistentMap;
import clojure.lang.ISeq;
import clojure.lang.Keyword;
import clojure.lang.LazilyPersistentVector;
import clojure.lang.MapEntry;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import clojure.lang.PersistentList;
import clojure.lang.PersistentQueue;
import clojure.lang.RT;
import clojure.lang.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Decodes what {@link ValueWriter} wrote. Bad input throws {@link MalformedDataException}, after
 * allocating memory at most proportional to its size. Not thread-safe.
 */
public class ValueReader implements ScalarInput {
  /** The first of the tags that {@link #readExtension} receives. */
  public static final int FIRST_EXTENSION_TAG = Tags.FIRST_EXTENSION;

  private static final ObjectKind[] OBJECT_KINDS = ObjectKind.values();

  protected final WireReader input;
  protected final HandleResolver handleResolver;
  final CodeResolver codeResolver;

  /** See {@link CodedValue#isPlain}. */
  boolean isPlain = true;

  /** How many records and enum constants were decoded without their class. */
  int substituteCount;

  /** How many records were converted from another version of their class. */
  int convertedRecordCount;

  /** Whether the current value is part of a key that a custom comparator orders. */
  boolean isInSortedKey;

  /** See {@link #decodeWithRetry}. */
  boolean keepsUncheckedRecordsGeneric;

  /** The keys that hold an unchecked record, if this reader keeps those in their stored form. */
  private @Nullable Set<@Nullable Object> keptKeys;

  /** Whether {@link #keptKeys} is not null, and the current value is part of a key. */
  boolean isInKeptKey;

  /** How many records such keys have held. */
  int unusableRecordCount;

  /** The mutable objects as they were decoded, once {@link #startSnapshots} has been called. */
  private @Nullable List<MutableSnapshot> snapshots;

  /** How many records had a field that the reader's version cannot hold, and the last of them. */
  private int unheldRecordCount;

  private String unheldRecordName = "";

  private Map<String, RecordLayout> genericLayouts = Map.of();

  private @Nullable IdentityHashMap<Object, SnapshotGraph> fieldSnapshots;

  private @Nullable Map<Object, Object> storedVersions;

  private @Nullable String genericJavaRecordName;
  private @Nullable List<RecordReader.ResolvedType> recordTypes;
  private @Nullable List<StackTraceElement> frames;

  /** The objects that {@link Tags#SHARED_OBJECT} can refer to, in order of completion. */
  private @Nullable List<Object> sharedObjects;

  private @Nullable List<Object> sharedDates;

  /** Not null while a bundle is linked, when no shipped code may run yet. */
  protected @Nullable DeferredTables deferredTables;

  /** How many of the values read so far may be instances of shipped classes, or hold some. */
  int shippedValueCount;

  private int depth;
  private int largeObjectCount;
  private String lastClassName = "";
  private @Nullable Class<?> lastClass;

  /** Each element takes a byte, so the counts of all collections cannot sum to more than this. */
  private int remainingElementCount;

  protected ValueReader(byte[] bytes, HandleResolver handleResolver, CodeResolver codeResolver) {
    this.input = new WireReader(bytes);
    this.handleResolver = handleResolver;
    this.codeResolver = codeResolver;
    this.remainingElementCount = bytes.length;
  }

  /**
   * Applies {@code decoder} to a reader from {@code readerFactory}, and again to a further reader
   * if records that no writer has checked need their stored form. All of them become generic
   * records if a constructor modifies a part of the value. A map or a set with such records in its
   * keys becomes an {@link UnusableTable} if the reader's classes cannot represent the keys of one.
   */
  static <R extends ValueReader, T extends @Nullable Object> T decodeWithRetry(
      Supplier<R> readerFactory, Function<R, T> decoder) {
    boolean keepsRecords = false;
    boolean keepsKeys = false;
    while (true) {
      R reader = readerFactory.get();
      reader.keepsUncheckedRecordsGeneric = keepsRecords;
      if (keepsKeys) {
        ((ValueReader) reader).keptKeys = Collections.newSetFromMap(new IdentityHashMap<>());
      }
      try {
        T result = decoder.apply(reader);
        if (keepsRecords || !reader.hasModifiedSnapshot()) {
          return result;
        }
        keepsRecords = true;
      } catch (IncompatibleRecordException e) {
        if (keepsKeys) {
          throw e;
        }
        keepsKeys = true;
      }
    }
  }

  /** Copies the mutable objects that have been read, and from now on each further one. */
  final void startSnapshots() {
    if (snapshots == null) {
      snapshots =
          Stream.of(sharedObjects, sharedDates)
              .filter(Objects::nonNull)
              .flatMap(List::stream)
              .filter(value -> MutableSnapshot.isSupported(value) && !CollectionViews.isView(value))
              .map(MutableSnapshot::new)
              .collect(Collectors.toCollection(ArrayList::new));
    }
  }

  final boolean hasModifiedSnapshot() {
    return snapshots != null && snapshots.stream().anyMatch(MutableSnapshot::isModified);
  }

  /** Reads a value that spans the rest of the input. */
  public final @Nullable Object readLastValue() {
    Object value = readValue();
    requireEnd();
    return value;
  }

  protected final void requireEnd() {
    if (input.hasRemaining()) {
      throw new MalformedDataException("unexpected bytes from offset " + input.getOffset());
    }
  }

  /** As {@link CodeResolver#findStoredVersions}, or null if no record keeps its stored version. */
  @Nullable Map<Object, Object> findStoredVersions() {
    if (storedVersions == null && !holdsCode()) {
      storedVersions = codeResolver.findStoredVersions();
    }
    return storedVersions;
  }

  /** Returns the snapshots that {@link StoredVersion} has taken of each field value. */
  final IdentityHashMap<Object, SnapshotGraph> getFieldSnapshots() {
    if (fieldSnapshots == null) {
      fieldSnapshots = new IdentityHashMap<>();
    }
    return fieldSnapshots;
  }

  public final @Nullable Object readValue() {
    return readTagged(input.readByte());
  }

  /** Reads the value after the extension tag {@code prefixTag}, which adds no nesting level. */
  protected final Object readPrefixedValue(int prefixTag) {
    int tag = input.readByte();
    if (tag == prefixTag) {
      throw new MalformedDataException("the prefix " + tag + " is repeated");
    }
    depth--;
    Object value = requireType(readTagged(tag), Object.class);
    depth++;
    return value;
  }

  /** Reads a value that must be an instance of {@code type}. */
  public final <T> T readValue(Class<T> type) {
    return requireType(readValue(), type);
  }

  protected static <T> T requireType(@Nullable Object value, Class<T> type) {
    if (value == null || !type.isInstance(value)) {
      String found = value == null ? "nil" : value.getClass().getName();
      throw new MalformedDataException("expected " + type.getName() + ", found " + found);
    }
    return type.cast(value);
  }

  final <T> @Nullable T readOptional(Class<T> type) {
    Object value = readValue();
    return value == null ? null : requireType(value, type);
  }

  /** Reads a count, then that many instances of {@code type}. */
  final <T> List<T> readList(Class<T> type) {
    List<T> elements = new ArrayList<>();
    for (int remaining = readCount(1); remaining > 0; remaining--) {
      elements.add(readValue(type));
    }
    return elements;
  }

  @Override
  public final WireReader getInput() {
    return input;
  }

  @Override
  public final String readString() {
    return readValue(String.class);
  }

  /** Reads a count, then that many values. */
  public final @Nullable Object[] readElements() {
    return readValues(readCount(1));
  }

  protected @Nullable Object readExtension(int tag) {
    throw new MalformedDataException("unknown value tag " + tag);
  }

  /** Returns whether all that was read, apart from extensions, is immutable and has no identity. */
  protected final boolean hasOnlyPlainValues() {
    return isPlain && largeObjectCount == 0;
  }

  /** Receives each array, date and Java collection once it is complete. */
  protected void onMutableValue(Object value) {}

  /** Receives each further occurrence of an object with identity. */
  void onRepeatedObject(Object value) {}

  /**
   * Receives each Java record whose class is present, with its alternating keys and values.
   *
   * @param record null if the class cannot hold {@code entries}
   */
  protected void onJavaRecord(String name, @Nullable Object[] entries, @Nullable Object record) {}

  /** See {@link CodeResolver#requestClass}. */
  protected void requestClass(String name) {
    if (!BuiltInClasses.isBuiltInName(name)) {
      codeResolver.requestClass(name);
    }
  }

  final List<RecordReader.ResolvedType> getRecordTypes() {
    if (recordTypes == null) {
      recordTypes = new ArrayList<>(2);
    }
    return recordTypes;
  }

  final List<StackTraceElement> getFrames() {
    if (frames == null) {
      frames = new ArrayList<>();
    }
    return frames;
  }

  final void addGenericRecord(GenericRecord record) {
    substituteCount++;
    String name = record.getDescriptor().name();
    if (record.isJavaRecord()
        && (holdsCode() || record.getDescriptor().hasFlag(RecordDescriptor.CHECKED))) {
      genericJavaRecordName = name;
    }
    if (holdsCode() && !genericLayouts.containsKey(name)) {
      genericLayouts = genericLayouts.isEmpty() ? new HashMap<>() : genericLayouts;
      genericLayouts.put(name, RecordLayout.fromRecord(record));
    }
  }

  /** Returns whether the input is part of a call or a bundle, and not a stored value. */
  protected boolean holdsCode() {
    return false;
  }

  /**
   * If {@link #holdsCode}, returns the layouts of the generic records read so far, by class name.
   */
  public final Map<String, RecordLayout> getGenericLayouts() {
    return genericLayouts;
  }

  /**
   * Returns {@code collection}, which was built from {@code values}, unless that merged record
   * keys.
   *
   * @throws MissingClassError if only the {@code equals} of an absent class tells two keys apart
   */
  final Object requireAllKeys(Object collection, @Nullable Object[] values, boolean isMap) {
    if (recordTypes == null || RT.count(collection) == values.length / (isMap ? 2 : 1)) {
      return collection;
    } else if (genericJavaRecordName != null) {
      throw new MissingClassError(genericJavaRecordName, "comparing the keys of a set or a map");
    }
    throw IncompatibleRecordException.forMergedKeys();
  }

  /** Receives a record with a stored field that the reader's version of its class cannot hold. */
  final void addUnheldRecord(RecordDescriptor stored) {
    unheldRecordCount++;
    unheldRecordName = stored.name();
  }

  @Nullable RecordLayout findRecordLayout(String name) {
    return codeResolver.findRecordLayout(name);
  }

  @Nullable Class<?> findApplicationClass(String name) {
    return codeResolver.findClass(name);
  }

  @Nullable Object findApplicationEnumConstant(String typeName, String name) {
    return codeResolver.findEnumConstant(typeName, name);
  }

  /** Returns the JDK or application class {@code name}, or null if it is absent. */
  final @Nullable Class<?> findClass(String name) {
    if (!name.equals(lastClassName)) {
      Class<?> type = BuiltInClasses.findBuiltInClass(name);
      lastClass = type != null ? type : findApplicationClass(name);
      lastClassName = name;
    }
    return lastClass;
  }

  @Nullable Object readTagged(int tag) {
    if (tag >= Tags.SMALL_LONG) {
      return (long) (tag - Tags.SMALL_LONG);
    } else if (tag >= Tags.SHORT_STRING) {
      return readLatin1(tag - Tags.SHORT_STRING);
    } else if (tag >= Tags.SHORT_KEYWORD) {
      return readShortKeyword(tag);
    } else if (tag == Tags.LONG) {
      return readSignedLong();
    }
    return readUncommon(tag);
  }

  private Object readShortKeyword(int tag) {
    int length = tag - Tags.SHORT_KEYWORD;
    return KeywordCache.readKeyword(input.getBuffer(), input.skip(length) - 1, length + 1);
  }

  private @Nullable Object readUncommon(int tag) {
    return switch (tag) {
      case Tags.NIL -> null;
      case Tags.FALSE -> false;
      case Tags.TRUE -> true;
      case Tags.BOXED_BOOLEAN -> readBoxedBoolean();
      case Tags.DOUBLE -> input.readDouble();
      case Tags.LATIN1_STRING -> readLatin1(input.readLength());
      case Tags.UTF8_STRING -> readUtf8();
      case Tags.UTF16_STRING -> readUtf16();
      case Tags.KEYWORD -> Keyword.intern(readSymbol());
      default -> {
        if (++depth > ValueWriter.MAX_DEPTH) {
          throw new MalformedDataException("nesting exceeds " + ValueWriter.MAX_DEPTH + " levels");
        }
        Object value = tag == Tags.METADATA ? readWithMetadata() : readComposite(tag);
        depth--;
        yield value;
      }
    };
  }

  private @Nullable Object readComposite(int tag) {
    isPlain &= tag < Tags.UNDESCRIBED_RECORD || tag >= Tags.FIRST_EXTENSION;
    if (tag == Tags.RECORD || tag == Tags.SHARED_OBJECT || tag >= Tags.FIRST_EXTENSION) {
      shippedValueCount++;
    }
    return switch (tag) {
      case Tags.ARRAY_MAP -> readArrayMap();
      case Tags.HASH_MAP -> readHashTable(/* isMap= */ true);
      case Tags.VECTOR -> LazilyPersistentVector.createOwning(readElements());
      case Tags.HANDLE -> readHandle();
      case Tags.SYMBOL -> readSymbol();
      case Tags.SCALAR -> {
        Object scalar = ScalarType.readScalar(this);
        if (scalar instanceof Pattern) {
          countLargeObject();
          addSharedObject(scalar);
        }
        yield scalar instanceof Date ? addSharedDate(reportMutable(scalar)) : scalar;
      }
      case Tags.BYTES -> addSharedObject(reportMutable(input.readBytes()));
      case Tags.HASH_SET -> readHashTable(/* isMap= */ false);
      case Tags.SORTED_MAP, Tags.SORTED_SET -> readSorted(tag == Tags.SORTED_MAP);
      case Tags.PRIMITIVE_VECTOR -> readPrimitiveVector();
      case Tags.MAP_ENTRY -> MapEntry.create(readValue(), readValue());
      case Tags.LIST -> PersistentList.create(Arrays.asList(readElements()));
      case Tags.QUEUE -> appendAll(PersistentQueue.EMPTY, readElements());
      case Tags.SEQ -> requireType(Sequences.readSequence(this), ISeq.class);
      case Tags.LAZY_SEQ -> Sequences.readLazySequence(this);
      case Tags.RECORD -> RecordReader.readRecord(this);
      case Tags.UNDESCRIBED_RECORD -> RecordReader.readUndescribedRecord(this);
      case Tags.EXCEPTION, Tags.FRAMELESS_EXCEPTION -> {
        countLargeObject();
        yield addSharedObject(
            tag == Tags.EXCEPTION
                ? Exceptions.readException(this)
                : Exceptions.readFramelessException(this));
      }
      case Tags.SHARED_OBJECT -> readSharedObject(sharedObjects);
      case Tags.SHARED_DATE -> readSharedObject(sharedDates);
      case Tags.ARRAY -> addSharedObject(reportMutable(JavaValues.readArray(this)));
      case Tags.ENUM -> JavaValues.readEnum(this);
      case Tags.JAVA_COLLECTION ->
          addSharedObject(reportMutable(JavaCollections.readCollection(this)));
      case Tags.JAVA_VIEW -> addSharedObject(LinkedViews.readView(this));
      case Tags.OPTIONAL -> Optional.ofNullable(readValue());
      default -> readExtension(tag);
    };
  }

  private Object addSharedObject(Object value) {
    if (sharedObjects == null) {
      sharedObjects = new ArrayList<>(2);
    }
    sharedObjects.add(value);
    return value;
  }

  private Object addSharedDate(Object date) {
    if (sharedDates == null) {
      sharedDates = new ArrayList<>(2);
    }
    sharedDates.add(date);
    return date;
  }

  private Object readSharedObject(@Nullable List<Object> objects) {
    int index = input.readVarInt();
    if (objects == null || index < 0 || index >= objects.size()) {
      throw new MalformedDataException("the value has no shared object " + index);
    }
    onRepeatedObject(objects.get(index));
    return objects.get(index);
  }

  @SuppressWarnings({"removal", "deprecation", "BoxedPrimitiveConstructor"})
  private Object readBoxedBoolean() {
    return new Boolean(input.readByte() != 0);
  }

  private void countLargeObject() {
    if (++largeObjectCount > ValueWriter.MAX_LARGE_OBJECT_COUNT) {
      throw new MalformedDataException("too many exceptions and regular expressions");
    }
  }

  private Object reportMutable(Object value) {
    isPlain = false;
    if (value instanceof UnusableTable.Placeholder) {
      return value;
    } else if (snapshots != null) {
      snapshots.add(new MutableSnapshot(value));
    }
    onMutableValue(value);
    return value;
  }

  /** Reads a count of items, and returns the number of values that they consist of. */
  final int readCount(int valuesPerItem) {
    long count = (long) input.readLength() * valuesPerItem;
    if (count > remainingElementCount) {
      throw new MalformedDataException("a count of " + count + " values exceeds the input");
    }
    remainingElementCount -= (int) count;
    return (int) count;
  }

  final @Nullable Object[] readValues(int count) {
    @Nullable Object[] values = new Object[count];
    for (int index = 0; index < count; index++) {
      values[index] = readValue();
    }
    return values;
  }

  @SuppressWarnings("deprecation") // This constructor is a plain copy for Latin-1 text.
  private String readLatin1(int length) {
    return new String(input.getBuffer(), 0, input.skip(length), length);
  }

  private String readUtf8() {
    int length = input.readLength();
    return new String(input.getBuffer(), input.skip(length), length, UTF_8);
  }

  private String readUtf16() {
    char[] characters = new char[input.readLength()];
    for (int index = 0; index < characters.length; index++) {
      characters[index] = (char) input.readVarInt();
    }
    return new String(characters);
  }

  private Symbol readSymbol() {
    String namespace = readNamePart();
    return Symbol.intern(namespace, requireType(readNamePart(), String.class));
  }

  /** Reads nil or a string. The tag is checked first, because a keyword adds no nesting level. */
  private @Nullable String readNamePart() {
    int tag = input.readByte();
    if (tag == Tags.KEYWORD) {
      throw new MalformedDataException("expected a string, found a keyword");
    }
    return tag == Tags.NIL ? null : requireType(readTagged(tag), String.class);
  }

  private Object readWithMetadata() {
    IPersistentMap metadata = readValue(IPersistentMap.class);
    IObj value = requireType(readComposite(input.readByte()), IObj.class);
    IObj result = value.withMeta(metadata);
    if (storedVersions != null && !storedVersions.isEmpty() && storedVersions.containsKey(value)) {
      storedVersions.put(result, storedVersions.remove(value));
    }
    return result;
  }

  private Handle readHandle() {
    int header = input.readByte();
    int kind = header & ~Tags.AUTO_ACK_FLAG;
    if (kind >= OBJECT_KINDS.length) {
      throw new MalformedDataException("unknown handle kind " + kind);
    }
    ObjectName name;
    try {
      name =
          OBJECT_KINDS[kind] == ObjectKind.CHANNEL
              ? ObjectName.INTERNING_CODEC.read(input)
              : ObjectName.CODEC.read(input);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid handle: " + e.getMessage(), e);
    }
    Handle handle = handleResolver.resolveHandle(OBJECT_KINDS[kind], name);
    return header == kind ? handle : handle.withAutoAck();
  }

  /**
   * Returns null if the keys among {@code values} can be hashed now.
   *
   * @param previousCount {@link #shippedValueCount} before they were read
   */
  final @Nullable DeferredTables findDeferral(
      @Nullable Object[] values, boolean isMap, int previousCount) {
    return deferredTables != null
            && shippedValueCount != previousCount
            && hasCompositeKey(values, isMap)
        ? deferredTables
        : null;
  }

  private static boolean hasCompositeKey(@Nullable Object[] values, boolean isMap) {
    for (int index = 0; index < values.length; index += isMap ? 2 : 1) {
      Object key = values[index];
      if (!(key instanceof Keyword || key instanceof String || key instanceof Number)) {
        return true;
      }
    }
    return false;
  }

  private Object readArrayMap() {
    int previousCount = shippedValueCount;
    @Nullable Object[] entries = readEntries(readCount(2), /* isMap= */ true);
    if (hasUnusableKey(entries, /* isMap= */ true)) {
      return buildUnusableTable(Tags.ARRAY_MAP, entries, /* isMap= */ true, null);
    } else if (shippedValueCount != previousCount
        && recordTypes != null
        && deferredTables == null
        && entries.length > 2
        && hasCompositeKey(entries, /* isMap= */ true)) {
      requireAllKeys(PersistentHashMap.create(entries), entries, /* isMap= */ true);
    }
    return new PersistentArrayMap(entries);
  }

  private Object readHashTable(boolean isMap) {
    int previousCount = shippedValueCount;
    @Nullable Object[] values = readEntries(readCount(isMap ? 2 : 1), isMap);
    if (hasUnusableKey(values, isMap)) {
      return buildUnusableTable(isMap ? Tags.HASH_MAP : Tags.HASH_SET, values, isMap, null);
    }
    DeferredTables deferral = findDeferral(values, isMap, previousCount);
    try {
      Object table =
          isMap
              ? HashMapBuilder.buildMap(values, deferral)
              : HashMapBuilder.buildSet(values, deferral);
      return requireAllKeys(table, values, isMap);
    } catch (ArithmeticException | ClassCastException e) {
      throw new MalformedDataException("a map key or a set element cannot be hashed", e);
    }
  }

  @SuppressWarnings("unchecked")
  private Object readSorted(boolean isMap) {
    int count = readCount(isMap ? 2 : 1);
    Comparator<Object> custom = readComparator();
    Comparator<Object> comparator = custom == null ? RT.DEFAULT_COMPARATOR : custom;
    int previousSubstituteCount = substituteCount;
    @Nullable Object[] values = readEntries(count, isMap, custom);
    if (hasUnusableKey(values, isMap)) {
      return buildUnusableTable(isMap ? Tags.SORTED_MAP : Tags.SORTED_SET, values, isMap, custom);
    }
    // A class may have changed its natural order. Comparing anything else would need absent code.
    boolean isOrderTrusted =
        custom != null || deferredTables != null || substituteCount != previousSubstituteCount;
    try {
      if (isOrderTrusted || SortedCollectionBuilder.isAscending(comparator, values, isMap)) {
        return SortedCollectionBuilder.buildCollection(comparator, values, isMap);
      }
      return SortedCollectionBuilder.buildCollection(
          comparator, sortEntries(comparator, values, isMap), isMap);
    } catch (IncompatibleRecordException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new MalformedDataException("the keys of a sorted collection are not comparable", e);
    }
  }

  /** Reads the {@code count} values of a set, or the alternating keys and values of a map. */
  private @Nullable Object[] readEntries(int count, boolean isMap) {
    @Nullable Object[] values = new Object[count];
    for (int index = 0; index < count; index++) {
      values[index] = readKey();
      if (isMap) {
        values[++index] = readValue();
      }
    }
    return values;
  }

  private @Nullable Object readKey() {
    int tag = input.readByte();
    // Most keys are keywords. A branch of their own is predictable, unlike that of all values.
    return tag >= Tags.SHORT_KEYWORD && tag < Tags.SHORT_STRING
        ? readKeywordKey(tag)
        : readOtherKey(tag);
  }

  /** As {@link #readTagged}, for a key that is a short keyword. */
  @Nullable Object readKeywordKey(int tag) {
    return readShortKeyword(tag);
  }

  private @Nullable Object readOtherKey(int tag) {
    int previousCount = unheldRecordCount;
    Object key = keptKeys == null ? readTagged(tag) : readKeptKey(tag, keptKeys);
    if (unheldRecordCount != previousCount) {
      throw IncompatibleRecordException.forUnheldField(unheldRecordName);
    }
    return key;
  }

  private @Nullable Object readKeptKey(int tag, Set<@Nullable Object> keys) {
    int previousCount = unusableRecordCount;
    boolean wasInKeptKey = isInKeptKey;
    isInKeptKey = true;
    Object key = readTagged(tag);
    isInKeptKey = wasInKeptKey;
    if (unusableRecordCount != previousCount) {
      keys.add(key);
    }
    return key;
  }

  /** Returns whether the collection of {@code values} needs an {@link UnusableTable}. */
  final boolean hasUnusableKey(@Nullable Object[] values, boolean isMap) {
    for (int index = 0; keptKeys != null && index < values.length; index += isMap ? 2 : 1) {
      if (keptKeys.contains(values[index])) {
        return true;
      }
    }
    return false;
  }

  private Object buildUnusableTable(
      int tag, @Nullable Object[] values, boolean isMap, @Nullable Comparator<Object> comparator) {
    boolean isSorted = tag == Tags.SORTED_MAP || tag == Tags.SORTED_SET;
    return new UnusableTable(tag, 0, isMap, isSorted, comparator, values, null)
        .createCollection(codeResolver);
  }

  /**
   * As {@link #readEntries(int, boolean)}. If a key has a record of another version, a non-null
   * {@code comparator} sorts the entries again.
   */
  final @Nullable Object[] readEntries(
      int count, boolean isMap, @Nullable Comparator<Object> comparator) {
    if (comparator == null) {
      return readEntries(count, isMap);
    }
    @Nullable Object[] values = new Object[count];
    boolean wasInSortedKey = isInSortedKey;
    boolean hasConvertedKey = false;
    boolean hasSubstituteKey = false;
    for (int index = 0; index < count; index++) {
      boolean isKey = !isMap || index % 2 == 0;
      int previousCount = convertedRecordCount;
      int previousSubstituteCount = substituteCount;
      isInSortedKey = wasInSortedKey || isKey;
      values[index] = isKey ? readKey() : readValue();
      hasConvertedKey |= isKey && convertedRecordCount != previousCount;
      hasSubstituteKey |= isKey && substituteCount != previousSubstituteCount;
    }
    isInSortedKey = wasInSortedKey;
    // A comparator such as reverseOrder calls compareTo, which may differ in the reader's version.
    hasConvertedKey |=
        count > 0
            && (values[0] instanceof Record || values[0] instanceof Enum)
            && !hasSubstituteKey
            && !holdsCode()
            && comparator instanceof DecodedComparator decoded
            && decoded.getStoredForm() == null;
    try {
      if (hasConvertedKey && deferredTables == null && !hasUnusableKey(values, isMap)) {
        values = sortEntries(comparator, values, isMap);
      }
    } catch (IncompatibleRecordException e) {
      throw e;
    } catch (RuntimeException e) {
      // The collection stays readable, and a lookup reports the failure.
    }
    if (comparator instanceof DecodedComparator decoded) {
      decoded.setEntries(values, isMap);
    }
    return values;
  }

  /** Returns {@code values} in ascending order of keys, unless that merges record keys. */
  final @Nullable Object[] sortEntries(
      Comparator<Object> comparator, @Nullable Object[] values, boolean isMap) {
    @Nullable Object[] sorted = SortedCollectionBuilder.sortEntries(comparator, values, isMap);
    if (recordTypes != null && !SortedCollectionBuilder.isAscending(comparator, sorted, isMap)) {
      throw IncompatibleRecordException.forMergedKeys();
    }
    return sorted;
  }

  /** Returns null for the default order. */
  final @Nullable Comparator<Object> readComparator() {
    int tag = input.readByte();
    if (tag == Tags.NIL) {
      return null;
    }
    isPlain = false;
    if (tag == Tags.COMPARATOR) {
      return createStoredComparator(input.readBytes(), codeResolver, handleResolver);
    }
    Comparator<?> comparator = requireType(readTagged(tag), Comparator.class);
    return new DecodedComparator(null, () -> comparator);
  }

  private static DecodedComparator createStoredComparator(
      byte[] storedForm, CodeResolver codeResolver, HandleResolver handleResolver) {
    return new DecodedComparator(
        storedForm, () -> codeResolver.decodeComparator(storedForm, handleResolver));
  }

  private Object readPrimitiveVector() {
    ISeq elements = ArraySeq.create(readElements());
    Keyword elementType = Keyword.intern(readString());
    try {
      return RT.var("clojure.core", "vector-of").applyTo(RT.cons(elementType, elements));
    } catch (RuntimeException e) {
      throw new MalformedDataException("invalid vector-of " + elementType, e);
    }
  }

  private static Object appendAll(IPersistentCollection collection, @Nullable Object[] elements) {
    for (Object element : elements) {
      collection = collection.cons(element);
    }
    return collection;
  }
}
