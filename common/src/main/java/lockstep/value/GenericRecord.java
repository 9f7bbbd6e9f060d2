package lockstep.value;

import clojure.lang.APersistentMap;
import clojure.lang.IFn;
import clojure.lang.IHashEq;
import clojure.lang.IKeywordLookup;
import clojure.lang.ILookupThunk;
import clojure.lang.IMapEntry;
import clojure.lang.IObj;
import clojure.lang.IPersistentCollection;
import clojure.lang.IPersistentMap;
import clojure.lang.IRecord;
import clojure.lang.ISeq;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashSet;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Util;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A record whose class this process does not have. It behaves, hashes and re-encodes as that record
 * does, and throws {@link MissingClassError} where only the class knows the result. {@link
 * GenericRecordClasses} gives it a subclass with the record's name and interfaces.
 */
@SuppressWarnings({"rawtypes", "unchecked", "serial"})
public abstract class GenericRecord
    implements IRecord,
        IPersistentMap,
        IObj,
        IHashEq,
        IKeywordLookup,
        Map<Object, Object>,
        Serializable,
        Cloneable {
  /** The function with which every record implements {@code conj}. */
  private static final IFn CONJ_ENTRIES = RT.var("clojure.core", "imap-cons");

  private RecordDescriptor descriptor = new RecordDescriptor("", 0, List.of(), List.of());
  private IPersistentMap fields = PersistentArrayMap.EMPTY;
  private @Nullable IPersistentMap extensions;
  private @Nullable IPersistentMap metadata;

  /** The record that this one was converted from, until a field or an extension changes. */
  private @Nullable GenericRecord storedVersion;

  /** Whether this is in a key of an {@link UnusableTable}, which a shared object can expose. */
  private boolean isUnusableKey;

  /** The reader's version of the class, if it has one, which cannot hold the entries. */
  private transient @Nullable Class<?> declaredClass;

  protected GenericRecord() {}

  /** Returns a record of the same class with the given content. */
  final GenericRecord createCopy(
      RecordDescriptor newDescriptor,
      IPersistentMap newFields,
      @Nullable IPersistentMap newExtensions,
      @Nullable IPersistentMap newMetadata) {
    try {
      GenericRecord copy = (GenericRecord) clone();
      copy.descriptor = newDescriptor;
      copy.fields = newFields;
      copy.extensions = RT.count(newExtensions) == 0 ? null : newExtensions;
      copy.metadata = newMetadata;
      copy.storedVersion = null;
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  /** Returns a copy that is encoded with the content of {@code version}, unless that is null. */
  final GenericRecord withStoredVersion(@Nullable GenericRecord version) {
    GenericRecord copy = createCopy(descriptor, fields, extensions, metadata);
    copy.storedVersion = version;
    return copy;
  }

  final @Nullable Class<?> getDeclaredClass() {
    return declaredClass;
  }

  final void setDeclaredClass(Class<?> type) {
    declaredClass = type;
  }

  final GenericRecord markUnusableKey() {
    isUnusableKey = true;
    return this;
  }

  private void requireUsableKey() {
    if (isUnusableKey) {
      throw IncompatibleRecordException.forUnusableKey();
    }
  }

  final GenericRecord getStoredVersion() {
    return storedVersion == null ? this : storedVersion;
  }

  final RecordDescriptor getDescriptor() {
    return descriptor;
  }

  final boolean isJavaRecord() {
    return descriptor.hasFlag(RecordDescriptor.JAVA_RECORD);
  }

  /** The generated methods call this too. */
  protected final Error createMissingClassError(String operation) {
    return new MissingClassError(descriptor.name(), operation);
  }

  final IPersistentMap getFields() {
    return fields;
  }

  final @Nullable IPersistentMap getExtensions() {
    return extensions;
  }

  final void forEachField(BiConsumer<Object, Object> action) {
    for (Object entry : fields) {
      action.accept(((IMapEntry) entry).key(), ((IMapEntry) entry).val());
    }
  }

  private List<Map.Entry<Object, Object>> listEntries() {
    List<Map.Entry<Object, Object>> entries = new ArrayList<>(count());
    fields.forEach(entry -> entries.add((Map.Entry) entry));
    if (extensions != null) {
      extensions.forEach(entry -> entries.add((Map.Entry) entry));
    }
    return entries;
  }

  @Override
  public IPersistentMap assoc(Object key, Object value) {
    boolean isTyped = (key != null && descriptor.typedKeys().contains(key)) || isJavaRecord();
    if (isTyped && !isSameClass(fields.valAt(key), value)) {
      throw createMissingClassError("converting a value to the type of the field " + key);
    }
    return fields.containsKey(key)
        ? createCopy(descriptor, fields.assoc(key, value), extensions, metadata)
        : createCopy(
            descriptor, fields, (IPersistentMap) RT.assoc(extensions, key, value), metadata);
  }

  private static boolean isSameClass(@Nullable Object first, @Nullable Object second) {
    return first != null && second != null && first.getClass() == second.getClass();
  }

  @Override
  public IPersistentMap assocEx(Object key, Object value) {
    if (containsKey(key)) {
      throw Util.runtimeException("Key already present");
    }
    return assoc(key, value);
  }

  @Override
  public IPersistentMap without(Object key) {
    if (!fields.containsKey(key)) {
      return createCopy(descriptor, fields, (IPersistentMap) RT.dissoc(extensions, key), metadata);
    }
    IObj plainMap = (IObj) PersistentArrayMap.EMPTY.cons(seq());
    return ((IPersistentMap) plainMap.withMeta(metadata)).without(key);
  }

  @Override
  public IPersistentCollection cons(Object entries) {
    return (IPersistentCollection) CONJ_ENTRIES.invoke(this, entries);
  }

  @Override
  public IPersistentCollection empty() {
    throw new UnsupportedOperationException("Can't create empty: " + descriptor.name());
  }

  @Override
  public boolean containsKey(Object key) {
    return entryAt(key) != null;
  }

  @Override
  public @Nullable IMapEntry entryAt(Object key) {
    IMapEntry entry = fields.entryAt(key);
    return entry != null || extensions == null ? entry : extensions.entryAt(key);
  }

  @Override
  public @Nullable Object valAt(Object key) {
    return valAt(key, null);
  }

  @Override
  public @Nullable Object valAt(Object key, @Nullable Object notFound) {
    IMapEntry entry = entryAt(key);
    return entry == null ? notFound : entry.val();
  }

  @Override
  public @Nullable Object get(Object key) {
    return valAt(key);
  }

  @Override
  public int count() {
    return fields.count() + RT.count(extensions);
  }

  @Override
  public int size() {
    return count();
  }

  @Override
  public ISeq seq() {
    return RT.seq(listEntries().toArray());
  }

  @Override
  public Iterator iterator() {
    return listEntries().iterator();
  }

  @Override
  public Set<Map.Entry<Object, Object>> entrySet() {
    return PersistentHashSet.create(listEntries());
  }

  @Override
  public Set<Object> keySet() {
    return PersistentHashSet.create(RT.keys(this));
  }

  @Override
  public Collection<Object> values() {
    return (Collection<Object>) RT.vals(this);
  }

  @Override
  public boolean isEmpty() {
    return count() == 0;
  }

  @Override
  public boolean containsValue(Object value) {
    return listEntries().stream().anyMatch(entry -> Util.equiv(entry.getValue(), value));
  }

  @Override
  public Object put(Object key, Object value) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Object remove(Object key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void putAll(Map<?, ?> entries) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void clear() {
    throw new UnsupportedOperationException();
  }

  /** Returns null, which makes a keyword call site use {@link #valAt}. */
  @Override
  public @Nullable ILookupThunk getLookupThunk(Keyword key) {
    return null;
  }

  @Override
  public @Nullable IPersistentMap meta() {
    return metadata;
  }

  @Override
  public IObj withMeta(IPersistentMap newMetadata) {
    return createCopy(descriptor, fields, extensions, newMetadata).withStoredVersion(storedVersion);
  }

  @Override
  public boolean equiv(Object other) {
    requireUsableKey();
    if (isJavaRecord()) {
      return equals(other);
    }
    return other instanceof GenericRecord record
        && descriptor.name().equals(record.descriptor.name())
        && fields.equiv(record.fields)
        && Util.equiv(extensions, record.extensions);
  }

  @Override
  public int hasheq() {
    requireUsableKey();
    return Symbol.intern(null, descriptor.name()).hasheq() ^ APersistentMap.mapHasheq(this);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    requireUsableKey();
    // Only a Clojure record equals a map of another class.
    boolean isComparable =
        other instanceof GenericRecord record
            ? !(isJavaRecord() || record.isJavaRecord())
                || descriptor.name().equals(record.descriptor.name())
            : !isJavaRecord();
    return isComparable && APersistentMap.mapEquals(this, other);
  }

  @Override
  public int hashCode() {
    requireUsableKey();
    return APersistentMap.mapHash(this) ^ (isJavaRecord() ? descriptor.name().hashCode() : 0);
  }

  @Override
  public String toString() {
    if (descriptor.hasFlag(RecordDescriptor.OVERRIDES_TO_STRING)) {
      throw createMissingClassError("calling toString");
    }
    boolean printsHash = !isUnusableKey && !isJavaRecord();
    return descriptor.name() + (printsHash ? "@" + Integer.toHexString(hashCode()) : fields);
  }
}
