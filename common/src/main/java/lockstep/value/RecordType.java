package lockstep.value;

import clojure.lang.IHashEq;
import clojure.lang.IKeywordLookup;
import clojure.lang.ILookup;
import clojure.lang.IObj;
import clojure.lang.IPersistentMap;
import clojure.lang.IRecord;
import clojure.lang.Keyword;
import clojure.lang.Symbol;
import java.io.Serializable;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The fields and constructors of a Clojure or Java record class. */
final class RecordType {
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

  final boolean isJavaRecord;
  final RecordLayout layout;
  final Keyword[] keys;
  final Constructor<?> constructor;

  final RecordDescriptor checkedDescriptor;

  /**
   * Only a shipped Java record has one. It runs no application code, and its last parameter is
   * unused.
   */
  final @Nullable Constructor<?> allocator;

  /** The components of a Java record, or only the extension map of a Clojure record. */
  final Field[] fields;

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

  static RecordType of(Class<?> type) {
    return TYPES.get(type);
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
}
