package lockstep.value;

import clojure.lang.ILookup;
import clojure.lang.IPersistentMap;
import clojure.lang.IRecord;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Util;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a Clojure or Java record as its type name, its declared fields and its other entries, so
 * that it decodes with any version of its class, or with none.
 */
final class RecordType {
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
  private final boolean overridesToString;
  private final Keyword[] keys;
  private final Constructor<?> constructor;

  /** The components of a Java record, or only the extension map of a Clojure record. */
  private final Field[] fields;

  private RecordType(Class<?> type) throws ReflectiveOperationException {
    isJavaRecord = type.isRecord();
    overridesToString =
        !isJavaRecord && type.getMethod("toString").getDeclaringClass() != Object.class;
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
    Field.setAccessible(fields, true);
  }

  static boolean isRecord(Class<?> type) {
    return IRecord.class.isAssignableFrom(type)
        || (type.isRecord() && type.getClassLoader() != null);
  }

  static void writeRecord(ValueWriter writer, Object record) {
    writer.writeMetadata(RT.meta(record));
    writer.output.writeByte(Tags.RECORD);
    if (record instanceof GenericRecord generic) {
      writer.output.writeString(generic.getDescriptor().name());
      writer.writeValue(generic.getDescriptor().overridesToString());
      writer.output.writeVarLong(generic.getFields().count());
      generic.forEachField(writer::writeEntry);
      writer.writeValue(generic.getExtensions());
      return;
    }
    writer.onNamedType(record.getClass());
    writer.output.writeString(record.getClass().getName());
    try {
      TYPES.get(record.getClass()).writeContent(writer, record);
    } catch (IllegalAccessException e) {
      throw new LinkageError("the fields of " + record.getClass() + " are accessible", e);
    }
  }

  private void writeContent(ValueWriter writer, Object record) throws IllegalAccessException {
    writer.writeValue(overridesToString);
    writer.output.writeVarLong(keys.length);
    for (int index = 0; index < keys.length; index++) {
      writer.writeEntry(
          keys[index],
          isJavaRecord ? fields[index].get(record) : ((ILookup) record).valAt(keys[index]));
    }
    writer.writeValue(isJavaRecord ? null : fields[0].get(record));
  }

  static Object readRecord(ValueReader reader) {
    String typeName = reader.readString();
    boolean overridesToString = reader.readValue(Boolean.class);
    @Nullable Object[] entries = reader.readValues(reader.readCount(2));
    for (int index = 0; index < entries.length; index += 2) {
      ValueReader.requireType(entries[index], Keyword.class);
    }
    Object encodedExtensions = reader.readValue();
    IPersistentMap extensions =
        encodedExtensions == null
            ? null
            : ValueReader.requireType(encodedExtensions, IPersistentMap.class);
    Class<?> type = reader.findClass(typeName);
    Object record = null;
    if (type != null && isRecord(type) && !Modifier.isAbstract(type.getModifiers())) {
      record = TYPES.get(type).createRecord(entries, extensions);
    }
    return record != null
        ? record
        : GenericRecordClasses.createRecord(
            new GenericRecord.Descriptor(typeName, overridesToString),
            new PersistentArrayMap(entries),
            extensions);
  }

  /** Returns null if this version of the class cannot hold the entries. */
  private @Nullable Object createRecord(
      @Nullable Object[] entries, @Nullable IPersistentMap extensions) {
    @Nullable Object[] arguments = new Object[constructor.getParameterCount()];
    if (hasSameKeys(entries)) {
      for (int index = 0; index < keys.length; index++) {
        arguments[index] = entries[2 * index + 1];
      }
    } else {
      extensions = assignByKey(entries, extensions, arguments);
    }
    if (!isJavaRecord) {
      arguments[keys.length + 1] = extensions;
    } else if (extensions != null) {
      return null;
    }
    try {
      return constructor.newInstance(arguments);
    } catch (IllegalArgumentException e) {
      return null;
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new MalformedDataException(
          "the constructor of " + constructor.getName() + " refused the stored fields", e);
    } catch (ReflectiveOperationException e) {
      throw Util.sneakyThrow(e);
    }
  }

  private boolean hasSameKeys(@Nullable Object[] entries) {
    boolean isSame = entries.length == 2 * keys.length;
    for (int index = 0; isSame && index < keys.length; index++) {
      isSame = entries[2 * index] == keys[index];
    }
    return isSame;
  }

  /** Fills {@code arguments} from another version's entries, and returns the entries left over. */
  private @Nullable IPersistentMap assignByKey(
      @Nullable Object[] entries,
      @Nullable IPersistentMap extensions,
      @Nullable Object[] arguments) {
    IPersistentMap remaining =
        (IPersistentMap) new PersistentArrayMap(entries).cons(RT.seq(extensions));
    Class<?>[] types = constructor.getParameterTypes();
    for (int index = 0; index < keys.length; index++) {
      Object defaultValue = Array.get(Array.newInstance(types[index], 1), 0);
      arguments[index] = remaining.valAt(keys[index], defaultValue);
      remaining = remaining.without(keys[index]);
    }
    return remaining.count() == 0 ? null : remaining;
  }
}
