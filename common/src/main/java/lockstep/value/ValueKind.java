package lockstep.value;

import clojure.lang.APersistentVector;
import clojure.lang.IMapEntry;
import clojure.lang.IPersistentCollection;
import clojure.lang.ISeq;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import clojure.lang.PersistentHashSet;
import clojure.lang.PersistentList;
import clojure.lang.PersistentQueue;
import clojure.lang.PersistentTreeMap;
import clojure.lang.PersistentTreeSet;
import clojure.lang.PersistentVector;
import clojure.lang.Symbol;
import java.util.Optional;
import java.util.regex.Pattern;

/** Selects the encoding of a class. One lookup replaces a chain of slow interface checks. */
enum ValueKind {
  SCALAR,
  PATTERN,
  SYMBOL,
  BYTES,
  HANDLE,
  SORTED_MAP,
  HASH_SET,
  SORTED_SET,
  VECTOR,
  MAP_ENTRY,
  LIST,
  QUEUE,
  SEQ,

  RECORD,
  EXCEPTION,
  ARRAY,
  ENUM,
  JAVA_COLLECTION,
  OPTIONAL,
  UNUSABLE_TABLE,
  OTHER;

  private static final ClassValue<ValueKind> KINDS =
      new ClassValue<>() {
        @Override
        protected ValueKind computeValue(Class<?> type) {
          return classifyType(type);
        }
      };

  static ValueKind of(Class<?> type) {
    return KINDS.get(type);
  }

  /** Returns whether the class of {@code value} has an encoding in the state format. */
  static boolean isSupported(Object value) {
    return of(value.getClass()) != OTHER
        || value instanceof Keyword
        || value instanceof Long
        || value instanceof Double
        || value instanceof String
        || value instanceof Boolean
        || value instanceof PersistentArrayMap
        || value instanceof PersistentHashMap;
  }

  private static ValueKind classifyType(Class<?> type) {
    if (Handle.class.isAssignableFrom(type)) {
      return HANDLE;
    } else if (StoreMarker.class.isAssignableFrom(type)) {
      return OTHER;
    } else if (UnusableTable.Placeholder.class.isAssignableFrom(type)) {
      return UNUSABLE_TABLE;
    } else if (ScalarType.isScalar(type)) {
      return type == Pattern.class ? PATTERN : SCALAR;
    } else if (type == Symbol.class) {
      return SYMBOL;
    } else if (type.isArray()) {
      return type == byte[].class ? BYTES : ARRAY;
    } else if (Enum.class.isAssignableFrom(type) || type == UnresolvedEnum.class) {
      return ENUM;
    } else if (RecordType.isRecord(type)) {
      return RECORD;
    } else if (Throwable.class.isAssignableFrom(type)) {
      return EXCEPTION;
    } else if (type.getName().equals("clojure.core.Vec")) {
      return VECTOR;
    } else if (IPersistentCollection.class.isAssignableFrom(type)) {
      boolean isBuiltIn = type.getPackageName().equals("clojure.lang");
      return isBuiltIn || type.getName().equals("clojure.core.VecSeq")
          ? classifyCollection(type)
          : OTHER;
    } else if (type == Optional.class) {
      return OPTIONAL;
    }
    return CollectionTraits.isSupported(type) ? JAVA_COLLECTION : OTHER;
  }

  private static ValueKind classifyCollection(Class<?> type) {
    if (type == PersistentTreeMap.class) {
      return SORTED_MAP;
    } else if (type == PersistentHashSet.class) {
      return HASH_SET;
    } else if (type == PersistentTreeSet.class) {
      return SORTED_SET;
    } else if (IMapEntry.class.isAssignableFrom(type)) {
      return MAP_ENTRY;
    } else if (type == PersistentVector.class || type == APersistentVector.SubVector.class) {
      return VECTOR;
    } else if (type == PersistentList.class || type.isInstance(PersistentList.EMPTY)) {
      return LIST;
    } else if (type == PersistentQueue.class) {
      return QUEUE;
    }
    return ISeq.class.isAssignableFrom(type) ? SEQ : OTHER;
  }
}
