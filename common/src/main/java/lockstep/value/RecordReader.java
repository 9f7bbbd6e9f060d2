package lockstep.value;

import clojure.lang.IPersistentMap;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.Util;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link RecordWriter} wrote, as an instance or as a {@link GenericRecord}. */
public final class RecordReader {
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

  private RecordReader() {}

  /** Reads the result of {@link RecordWriter#encodeLayout}. */
  public static RecordLayout readLayout(ValueReader reader) {
    RecordDescriptor descriptor = readDescriptor(reader);
    Keyword[] keys = reader.readList(Keyword.class).toArray(new Keyword[0]);
    return new RecordLayout(descriptor, keys, reader.readValues(keys.length));
  }

  private static RecordDescriptor readDescriptor(ValueReader reader) {
    String name = reader.readString();
    int flags = reader.input.readByte();
    return (flags & RecordDescriptor.HAS_LISTS) == 0
        ? new RecordDescriptor(name, flags, List.of(), List.of())
        : new RecordDescriptor(
            name,
            flags & ~RecordDescriptor.HAS_LISTS,
            reader.readList(Keyword.class),
            reader.readList(String.class));
  }

  private static RecordDescriptor readIncompleteDescriptor(ValueReader reader) {
    String name = reader.readString();
    int flags =
        reader.readValue(Boolean.class)
            ? RecordDescriptor.INCOMPLETE | RecordDescriptor.OVERRIDES_TO_STRING
            : RecordDescriptor.INCOMPLETE;
    return new RecordDescriptor(name, flags, List.of(), List.of());
  }

  static Object readRecord(ValueReader reader) {
    List<ResolvedType> known = reader.getRecordTypes();
    int index = reader.input.readVarInt() - 1;
    if (index >= 0 && index < known.size()) {
      return readContent(reader, known.get(index));
    } else if (index != -1) {
      throw new MalformedDataException("the value has no record descriptor " + index);
    }
    ResolvedType resolved = resolveType(reader, readDescriptor(reader));
    if (known.size() < RecordDescriptor.MAX_INDEXED_COUNT) {
      known.add(resolved);
    }
    return readContent(reader, resolved);
  }

  /** Reads {@link Tags#UNDESCRIBED_RECORD}. */
  static Object readUndescribedRecord(ValueReader reader) {
    return readContent(reader, resolveType(reader, readIncompleteDescriptor(reader)));
  }

  private static ResolvedType resolveType(ValueReader reader, RecordDescriptor descriptor) {
    Class<?> type = reader.findClass(descriptor.name());
    if (type != null
        && RecordType.isRecord(type)
        && !Modifier.isAbstract(type.getModifiers())
        && !GenericRecord.class.isAssignableFrom(type)) {
      return new ResolvedType(descriptor, RecordType.of(type), null, null);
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
        GenericRecordClasses.getPrototype(target, reader::findClass));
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
    Object record = type == null ? null : convertRecord(type, reader, stored, entries, extensions);
    if (type != null && type.isJavaRecord) {
      reader.onJavaRecord(stored.name(), entries, record);
    }
    if (record != null) {
      return record;
    } else if (type != null) {
      reader.addUnheldRecord(stored);
    }
    GenericRecord generic = createGenericRecord(reader, resolved, entries, extensions);
    if (type != null) {
      generic.setDeclaredClass(type.constructor.getDeclaringClass());
    }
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
    return GenericRecordClasses.getPrototype(stored, reader::findClass)
        .createCopy(stored, new PersistentArrayMap(entries), extensions, null);
  }

  /** As {@link #createRecord}, and registers the stored version if the result differs from it. */
  private static @Nullable Object convertRecord(
      RecordType type,
      ValueReader reader,
      RecordDescriptor stored,
      @Nullable Object[] entries,
      @Nullable IPersistentMap extensions) {
    @Nullable Object[] arguments = new Object[type.constructor.getParameterCount()];
    Map<Object, Object> versions = reader.isInSortedKey ? null : reader.findStoredVersions();
    CodeResolver resolver = reader.codeResolver;
    boolean runsConstructor = versions != null && type.isJavaRecord;
    long previousReadCount = runsConstructor ? resolver.countClockAndRandomReads() : 0;
    Object record = createRecord(type, reader, stored, entries, extensions, arguments);
    if (record == null
        || (versions == null && !reader.isInSortedKey)
        || hasStoredFields(type, record, entries)) {
      return record;
    }
    reader.convertedRecordCount++;
    if (versions != null) {
      boolean usedClockOrRandom =
          runsConstructor && resolver.countClockAndRandomReads() != previousReadCount;
      StoredVersion version =
          StoredVersion.captureVersion(
              reader,
              record,
              entries,
              () -> createStoredVersion(reader, stored, entries, extensions),
              usedClockOrRandom ? UnrepeatableDefaults.findDefaults(record, arguments) : null);
      if (version != null) {
        versions.put(record, version);
      }
    }
    return record;
  }

  /** Returns false if a field of {@code record} was added, omitted or changed in any way. */
  private static boolean hasStoredFields(
      RecordType type, Object record, @Nullable Object[] entries) {
    boolean isSame = type.layout.hasSameKeysAndTypes(entries);
    for (int index = 0; type.isJavaRecord && isSame && index < type.keys.length; index++) {
      Object storedValue = entries[2 * index + 1];
      Object value = Reflection.getValue(type.fields[index], record);
      isSame =
          type.layout.defaultValues[index] != null
              ? Objects.equals(value, storedValue)
              : FieldComparison.WITHOUT_LISTENER.isCopy(storedValue, value);
    }
    return isSame;
  }

  /**
   * Returns null if this version of the class cannot hold the entries. Fills {@code arguments} with
   * those of the constructor.
   */
  private static @Nullable Object createRecord(
      RecordType type,
      ValueReader reader,
      RecordDescriptor stored,
      @Nullable Object[] entries,
      @Nullable IPersistentMap extensions,
      @Nullable Object[] arguments) {
    if (type.layout.hasSameKeys(entries)) {
      for (int index = 0; index < type.keys.length; index++) {
        arguments[index] = entries[2 * index + 1];
      }
    } else {
      RecordLayout.Content content = type.layout.assignByKey(stored, entries, extensions);
      System.arraycopy(content.fieldValues(), 0, arguments, 0, type.keys.length);
      extensions = content.extensions();
      if (content.hasUnheldField()) {
        reader.addUnheldRecord(stored);
      }
    }
    if (!type.isJavaRecord) {
      arguments[type.keys.length + 1] = extensions;
    } else if (extensions != null) {
      return null;
    } else {
      type.layout.narrowFields(stored, arguments);
    }
    try {
      return type.isJavaRecord
          ? createJavaRecord(type, reader, stored, entries, arguments)
          : type.constructor.newInstance(arguments);
    } catch (IllegalArgumentException e) {
      return null;
    } catch (InvocationTargetException e) {
      rethrowError(e);
      if (IntStream.range(0, type.keys.length)
          .allMatch(index -> type.layout.isFieldStored(index, entries))) {
        return null;
      }
      throw new MalformedDataException(
          "the constructor of "
              + type.constructor.getName()
              + " refused the stored fields of another version; make it accept null or zero for each added field",
          e);
    } catch (ReflectiveOperationException e) {
      throw Util.sneakyThrow(e);
    }
  }

  static void rethrowError(InvocationTargetException failure) {
    if (failure.getCause() instanceof Error error && !(error instanceof AssertionError)) {
      throw error;
    }
  }

  /**
   * A record that no writer has checked may have a constructor that changes it in each decoding.
   * Returns null for such a record, so that its reader gets the stored fields as a generic one.
   */
  private static @Nullable Object createJavaRecord(
      RecordType type,
      ValueReader reader,
      RecordDescriptor stored,
      @Nullable Object[] entries,
      @Nullable Object[] arguments)
      throws ReflectiveOperationException {
    if (reader.holdsCode() && type.allocator != null) {
      return type.allocator.newInstance(Arrays.copyOf(arguments, arguments.length + 1));
    } else if (reader.deferredTables != null) {
      reader.deferredTables.fillTables();
    }
    if (reader.holdsCode() || stored.hasFlag(RecordDescriptor.CHECKED)) {
      return type.constructor.newInstance(arguments);
    } else if (reader.keepsUncheckedRecordsGeneric) {
      return null;
    }
    reader.startSnapshots();
    Record record = (Record) type.constructor.newInstance(arguments);
    FieldComparison comparison = FieldComparison.WITHOUT_LISTENER;
    @Nullable Object[] values = RecordType.getFieldValues(record);
    boolean isChanged = false;
    boolean fillsField = false;
    for (int index = 0; index < values.length; index++) {
      Object argument = arguments[index];
      if (!comparison.isCopy(argument, values[index])
          && !comparison.isCopy(
              Reflection.convertValue(type.fields[index].getType(), argument), values[index])) {
        isChanged = true;
        fillsField |= argument == null || !type.layout.isFieldStored(index, entries);
      }
    }
    if (!isChanged || !fillsField) {
      return isChanged ? null : record;
    }
    // Filling a field may convert the others from an older version, which is not repeated.
    try {
      Record repeated = (Record) type.constructor.newInstance(values);
      return comparison.findChangedIndex(values, RecordType.getFieldValues(repeated)) < 0
          ? record
          : null;
    } catch (InvocationTargetException e) {
      rethrowError(e);
      return null;
    }
  }
}
