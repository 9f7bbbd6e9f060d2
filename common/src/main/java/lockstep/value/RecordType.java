package lockstep.value;

import clojure.lang.IHashEq;
import clojure.lang.IKeywordLookup;
import clojure.lang.ILookup;
import clojure.lang.IObj;
import clojure.lang.IPersistentMap;
import clojure.lang.IRecord;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Util;
import java.io.Serializable;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a Clojure or Java record as its {@link RecordDescriptor}, its declared fields and its
 * other entries, so that it decodes with any version of its class, or with none.
 */
final class RecordType {
  /**
   * A descriptor as one reader has resolved it.
   *
   * @param type null if the class is absent
   * @param layout the version to convert generic records to, or null to keep the stored one
   * @param prototype a generic record of that version, or null if the class is present
   */
  record ResolvedType(
      RecordDescriptor descriptor,
      @Nullable RecordType type,
      @Nullable RecordLayout layout,
      @Nullable GenericRecord prototype) {}

  private static final Set<Class<?>> STANDARD_INTERFACES =
      Set.of(
          IHashEq.class,
          IKeywordLookup.class,
          ILookup.class,
          IObj.class,
          IPersistentMap.class,
          IRecord.class,
          Serializable.class,
          Map.class);

  private static final ClassValue<RecordType> TYPES =
      new ClassValue<>() {
        @Override
        protected RecordType computeValue(Class<?> type) {
          try {
            return new RecordType(type);
          } catch (ReflectiveOperationException e) {
            throw new UnencodableValueException("cannot read the record " + type.getName(), e);
          }
        }
      };

  private final boolean isJavaRecord;
  private final RecordLayout layout;
  private final Keyword[] keys;
  private final Constructor<?> constructor;

  private final RecordDescriptor checkedDescriptor;

  /**
   * Only a shipped Java record has one. It runs no application code, and its last parameter is
   * unused.
   */
  private final @Nullable Constructor<?> allocator;

  /** The components of a Java record, or only the extension map of a Clojure record. */
  private final Field[] fields;

  private RecordType(Class<?> type) throws ReflectiveOperationException {
    isJavaRecord = type.isRecord();
    if (isJavaRecord) {
      RecordComponent[] components = type.getRecordComponents();
      keys = new Keyword[components.length];
      fields = new Field[components.length];
      for (int index = 0; index < components.length; index++) {
        keys[index] = Keyword.intern(null, components[index].getName());
        fields[index] = type.getDeclaredField(components[index].getName());
      }
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(fields).map(Field::getType).toArray(Class<?>[]::new));
    } else {
      List<?> basis = (List<?>) type.getMethod("getBasis").invoke(null);
      keys = basis.stream().map(name -> Keyword.intern((Symbol) name)).toArray(Keyword[]::new);
      fields = new Field[] {type.getField("__extmap")};
      // The parameters after the declared fields are the metadata and the extension map.
      constructor =
          Arrays.stream(type.getConstructors())
              .filter(candidate -> candidate.getParameterCount() == basis.size() + 2)
              .findFirst()
              .orElseThrow(NoSuchMethodException::new);
    }
    constructor.setAccessible(true);
    allocator = isJavaRecord ? findAllocator(type) : null;
    Field.setAccessible(fields, true);
    layout = RecordLayout.fromTypes(createDescriptor(type), keys, constructor.getParameterTypes());
    checkedDescriptor = layout.descriptor.withFlag(RecordDescriptor.CHECKED);
  }

  private @Nullable Constructor<?> findAllocator(Class<?> type) {
    return Arrays.stream(type.getDeclaredConstructors())
        .filter(
            candidate ->
                candidate.isSynthetic()
                    && candidate.getParameterCount() == fields.length + 1
                    && candidate.getParameterTypes()[fields.length] == Void.class
                    && candidate.trySetAccessible())
        .findFirst()
        .orElse(null);
  }

  static @Nullable Object[] getFieldValues(Record record) {
    Field[] components = TYPES.get(record.getClass()).fields;
    @Nullable Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = Reflection.getValue(components[index], record);
    }
    return values;
  }

  static RecordLayout getLayout(Class<?> type) {
    return TYPES.get(type).layout;
  }

  private RecordDescriptor createDescriptor(Class<?> type) throws NoSuchMethodException {
    int flags = isJavaRecord ? RecordDescriptor.JAVA_RECORD : RecordDescriptor.CHECKED;
    List<Keyword> typedKeys = new ArrayList<>();
    if (!isJavaRecord && type.getMethod("toString").getDeclaringClass() != Object.class) {
      flags |= RecordDescriptor.OVERRIDES_TO_STRING;
    }
    for (int index = 0; index < keys.length; index++) {
      if (constructor.getParameterTypes()[index].isPrimitive()) {
        typedKeys.add(keys[index]);
      }
    }
    List<String> interfaceNames =
        Arrays.stream(type.getInterfaces())
            .filter(parent -> !STANDARD_INTERFACES.contains(parent))
            .map(Class::getName)
            .sorted()
            .toList();
    return new RecordDescriptor(type.getName(), flags, List.copyOf(typedKeys), interfaceNames);
  }

  static boolean isRecord(Class<?> type) {
    return IRecord.class.isAssignableFrom(type)
        || (type.isRecord() && type.getClassLoader() != null);
  }

  static void writeRecord(ValueWriter writer, Object record) {
    writer.writeMetadata(RT.meta(record));
    if (writer.selectVersion(record) instanceof GenericRecord generic) {
      writeHeader(writer, generic.getDescriptor());
      writer.output.writeVarLong(generic.getFields().count());
      generic.forEachField(writer::writeEntry);
      writer.writeValue(generic.getExtensions());
      return;
    }
    writer.onNamedType(record.getClass());
    try {
      TYPES.get(record.getClass()).writeContent(writer, record);
    } catch (IllegalAccessException e) {
      throw new LinkageError("the fields of " + record.getClass() + " are accessible", e);
    }
  }

  /** Writes 1 plus the index of {@code descriptor} in the value, or 0 and the descriptor. */
  @SuppressWarnings("ReferenceEquality")
  private static void writeHeader(ValueWriter writer, RecordDescriptor descriptor) {
    List<RecordDescriptor> known = writer.getRecordDescriptors();
    for (int index = 0; index < known.size(); index++) {
      RecordDescriptor other = known.get(index);
      if (other == descriptor
          || (other.name().hashCode() == descriptor.name().hashCode()
              && other.equals(descriptor))) {
        writer.output.writeHeader(Tags.RECORD, index + 1);
        return;
      }
    }
    writer.output.writeHeader(Tags.RECORD, 0);
    descriptor.writeDescriptor(writer);
    if (known.size() < RecordDescriptor.MAX_INDEXED_COUNT) {
      known.add(descriptor);
    }
  }

  private void writeContent(ValueWriter writer, Object record) throws IllegalAccessException {
    boolean isChecked = isJavaRecord && writer.checksRecords;
    writeHeader(writer, isChecked ? checkedDescriptor : layout.descriptor);
    writer.output.writeVarLong(keys.length);
    for (int index = 0; index < keys.length; index++) {
      Object value =
          isJavaRecord
              ? Reflection.getValue(fields[index], record)
              : ((ILookup) record).valAt(keys[index]);
      writer.writeEntry(keys[index], value);
    }
    writer.writeValue(isJavaRecord ? null : fields[0].get(record));
    if (isChecked) {
      writer.markRecordEnd();
    }
  }

  static Object readRecord(ValueReader reader) {
    List<ResolvedType> known = reader.getRecordTypes();
    int index = reader.input.readVarInt() - 1;
    if (index >= 0 && index < known.size()) {
      return readContent(reader, known.get(index));
    } else if (index != -1) {
      throw new MalformedDataException("the value has no record descriptor " + index);
    }
    ResolvedType resolved = resolveType(reader, RecordDescriptor.readDescriptor(reader));
    if (known.size() < RecordDescriptor.MAX_INDEXED_COUNT) {
      known.add(resolved);
    }
    return readContent(reader, resolved);
  }

  /** Reads {@link Tags#UNDESCRIBED_RECORD}. */
  static Object readUndescribedRecord(ValueReader reader) {
    return readContent(
        reader, resolveType(reader, RecordDescriptor.readIncompleteDescriptor(reader)));
  }

  private static ResolvedType resolveType(ValueReader reader, RecordDescriptor descriptor) {
    Class<?> type = reader.findClass(descriptor.name());
    if (type != null
        && isRecord(type)
        && !Modifier.isAbstract(type.getModifiers())
        && !GenericRecord.class.isAssignableFrom(type)) {
      return new ResolvedType(descriptor, TYPES.get(type), null, null);
    }
    RecordLayout layout = reader.findRecordLayout(descriptor.name());
    RecordDescriptor target = layout == null ? descriptor : layout.descriptor;
    if (target.hasFlag(RecordDescriptor.JAVA_RECORD | RecordDescriptor.INCOMPLETE)) {
      // A generic record cannot tell at which operation it would differ from these.
      reader.requestClass(descriptor.name());
    }
    // Equal descriptors become one object, which each record then compares quickly.
    return new ResolvedType(
        target.equals(descriptor) ? target : descriptor,
        null,
        layout,
        GenericRecordClasses.getPrototype(target, reader));
  }

  private static Object readContent(ValueReader reader, ResolvedType resolved) {
    @Nullable Object[] entries = reader.readValues(reader.readCount(2));
    for (int index = 0; index < entries.length; index += 2) {
      ValueReader.requireType(entries[index], Keyword.class);
    }
    IPersistentMap extensions = reader.readOptional(IPersistentMap.class);
    RecordDescriptor stored = resolved.descriptor();
    if (reader.isInKeptKey && !stored.hasFlag(RecordDescriptor.CHECKED)) {
      reader.unusableRecordCount++;
      return createStoredVersion(reader, stored, entries, extensions).markUnusableKey();
    }
    RecordType type = resolved.type();
    Object record = type == null ? null : type.convertRecord(reader, stored, entries, extensions);
    if (type != null && type.isJavaRecord) {
      reader.onJavaRecord(stored.name(), entries, record);
    }
    if (record != null) {
      return record;
    } else if (type != null) {
      reader.addUnheldRecord(stored);
    }
    GenericRecord generic = createGenericRecord(reader, resolved, entries, extensions);
    reader.addGenericRecord(generic);
    return generic;
  }

  private static GenericRecord createGenericRecord(
      ValueReader reader,
      ResolvedType resolved,
      @Nullable Object[] entries,
      @Nullable IPersistentMap extensions) {
    RecordDescriptor stored = resolved.descriptor();
    RecordLayout layout = resolved.layout();
    GenericRecord prototype = resolved.prototype();
    if (prototype != null
        && layout != null
        && !(layout.descriptor.describesSameClass(stored) && layout.hasSameKeysAndTypes(entries))) {
      RecordLayout.Content content = layout.assignByKey(stored, entries, extensions);
      IPersistentMap fields = layout.createFields(content.fieldValues());
      if (fields == null || content.hasUnheldField()) {
        reader.addUnheldRecord(stored);
      }
      if (fields != null) {
        reader.convertedRecordCount++;
        GenericRecord converted =
            prototype.createCopy(layout.descriptor, fields, content.extensions(), null);
        // A sorted collection stores its keys in the version that determined their order.
        return reader.isInSortedKey
            ? converted
            : converted.withStoredVersion(
                prototype.createCopy(stored, new PersistentArrayMap(entries), extensions, null));
      }
      prototype = null;
    }
    return prototype == null
        ? createStoredVersion(reader, stored, entries, extensions)
        : prototype.createCopy(stored, new PersistentArrayMap(entries), extensions, null);
  }

  private static GenericRecord createStoredVersion(
      ValueReader reader,
      RecordDescriptor stored,
      @Nullable Object[] entries,
      @Nullable IPersistentMap extensions) {
    return GenericRecordClasses.getPrototype(stored, reader)
        .createCopy(stored, new PersistentArrayMap(entries), extensions, null);
  }

  /** As {@link #createRecord}, and registers the stored version if the result differs from it. */
  private @Nullable Object convertRecord(
      ValueReader reader,
      RecordDescriptor stored,
      @Nullable Object[] entries,
      @Nullable IPersistentMap extensions) {
    CodeResolver resolver = reader.codeResolver;
    long previousReadCount = isJavaRecord ? resolver.countClockAndRandomReads() : 0;
    Object record = createRecord(reader, stored, entries, extensions);
    if (record == null || hasStoredFields(record, entries)) {
      return record;
    }
    reader.convertedRecordCount++;
    // A default value that depends on the clock or on random numbers must be stored.
    if (record instanceof Record javaRecord
        && !reader.holdsCode()
        && !reader.isInSortedKey
        && resolver.countClockAndRandomReads() == previousReadCount) {
      StoredVersion.retainVersion(
          reader,
          javaRecord,
          entries,
          () -> createStoredVersion(reader, stored, entries, extensions));
    }
    return record;
  }

  /**
   * Returns false if a field of {@code record} was added, omitted, filled or given another type.
   */
  private boolean hasStoredFields(Object record, @Nullable Object[] entries) {
    boolean isSame = layout.hasSameKeysAndTypes(entries);
    for (int index = 0; isJavaRecord && isSame && index < keys.length; index++) {
      isSame = entries[2 * index + 1] != null || Reflection.getValue(fields[index], record) == null;
    }
    return isSame;
  }

  /** Returns null if this version of the class cannot hold the entries. */
  private @Nullable Object createRecord(
      ValueReader reader,
      RecordDescriptor stored,
      @Nullable Object[] entries,
      @Nullable IPersistentMap extensions) {
    @Nullable Object[] arguments = new Object[constructor.getParameterCount()];
    if (layout.hasSameKeys(entries)) {
      for (int index = 0; index < keys.length; index++) {
        arguments[index] = entries[2 * index + 1];
      }
    } else {
      RecordLayout.Content content = layout.assignByKey(stored, entries, extensions);
      System.arraycopy(content.fieldValues(), 0, arguments, 0, keys.length);
      extensions = content.extensions();
      if (content.hasUnheldField()) {
        reader.addUnheldRecord(stored);
      }
    }
    if (!isJavaRecord) {
      arguments[keys.length + 1] = extensions;
    } else if (extensions != null) {
      return null;
    } else {
      layout.narrowFields(stored, arguments);
    }
    try {
      return isJavaRecord
          ? createJavaRecord(reader, stored, entries, arguments)
          : constructor.newInstance(arguments);
    } catch (IllegalArgumentException e) {
      return null;
    } catch (InvocationTargetException e) {
      rethrowError(e);
      if (IntStream.range(0, keys.length).allMatch(index -> layout.isFieldStored(index, entries))) {
        return null;
      }
      throw new MalformedDataException(
          "the constructor of "
              + constructor.getName()
              + " refused the stored fields of another version; make it accept null or zero for each added field",
          e);
    } catch (ReflectiveOperationException e) {
      throw Util.sneakyThrow(e);
    }
  }

  private static void rethrowError(InvocationTargetException failure) {
    if (failure.getCause() instanceof Error error && !(error instanceof AssertionError)) {
      throw error;
    }
  }

  /**
   * A record that no writer has checked may have a constructor that changes it in each decoding.
   * Returns null for such a record, so that its reader gets the stored fields as a generic one.
   */
  private @Nullable Object createJavaRecord(
      ValueReader reader,
      RecordDescriptor stored,
      @Nullable Object[] entries,
      @Nullable Object[] arguments)
      throws ReflectiveOperationException {
    if (reader.holdsCode() && allocator != null) {
      return allocator.newInstance(Arrays.copyOf(arguments, arguments.length + 1));
    } else if (reader.deferredTables != null) {
      reader.deferredTables.fillTables();
    }
    if (reader.holdsCode() || stored.hasFlag(RecordDescriptor.CHECKED)) {
      return constructor.newInstance(arguments);
    } else if (reader.keepsUncheckedRecordsGeneric) {
      return null;
    }
    reader.startSnapshots();
    Record record = (Record) constructor.newInstance(arguments);
    FieldComparison comparison = new FieldComparison(unused -> {});
    @Nullable Object[] values = getFieldValues(record);
    boolean isChanged = false;
    boolean fillsField = false;
    for (int index = 0; index < values.length; index++) {
      Object argument = arguments[index];
      if (!comparison.isCopy(argument, values[index])
          && !comparison.isCopy(
              Reflection.convertValue(fields[index].getType(), argument), values[index])) {
        isChanged = true;
        fillsField |= argument == null || !layout.isFieldStored(index, entries);
      }
    }
    if (!isChanged || !fillsField) {
      return isChanged ? null : record;
    }
    // Filling a field may convert the others from an older version, which is not repeated.
    try {
      Record repeated = (Record) constructor.newInstance(values);
      return comparison.findChangedIndex(values, getFieldValues(repeated)) < 0 ? record : null;
    } catch (InvocationTargetException e) {
      rethrowError(e);
      return null;
    }
  }
}
