package lockstep.function;

import clojure.lang.Associative;
import clojure.lang.IPersistentMap;
import clojure.lang.IRecord;
import clojure.lang.Keyword;
import clojure.lang.Namespace;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Clock;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.protocol.CallerLocale;
import lockstep.protocol.Limits;
import lockstep.value.CodeResolver;
import lockstep.value.HandleResolver;
import lockstep.value.MissingClassError;
import lockstep.value.RecordLayout;
import lockstep.value.RecordReader;
import lockstep.value.Reflection;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueCodec;
import lockstep.value.ValueOutput;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The classes and definitions of a linked bundle. Thread-safe once {@link #linkData} returns. */
final class LinkedCode implements CodeResolver {

  private static final Constructor<Namespace> NEW_NAMESPACE =
      Reflection.getConstructor(Namespace.class, Symbol.class);
  private static final Constructor<Var> NEW_VAR =
      Reflection.getConstructor(Var.class, Namespace.class, Symbol.class);

  final LinkPolicy policy;
  final HandleResolver handleResolver;
  final int collectionBytes;
  final DataLinker data;
  MutableData mutableData = MutableData.NONE;
  @Nullable CallerLocale locale;

  /** The layouts of the generic records in this bundle's data, by class name. */
  final Map<String, RecordLayout> genericLayouts = new HashMap<>();

  private final byte @Nullable [] encodedBundle;
  private final List<Bundle.Definition> definitions;
  private final @Nullable Object[] objects;
  private final @Nullable Instantiator[] instantiators;
  private final IdentityHashMap<Object, Integer> definitionIndexes = new IdentityHashMap<>();
  private final Map<String, Class<?>> classes = new HashMap<>();

  private final Map<Keyword, Var> builtInVars = new ConcurrentHashMap<>();
  private final Set<String> requestedClassNames = new HashSet<>();
  private final Map<String, byte[]> encodedLayouts = new HashMap<>();
  private final Map<String, RecordLayout> recordLayouts = new ConcurrentHashMap<>();
  private volatile byte @Nullable [] embeddedBundle;
  private volatile @Nullable ReachableVars reachableVars;

  LinkedCode(
      byte @Nullable [] encodedBundle,
      Bundle bundle,
      ClassLoader loader,
      LinkPolicy policy,
      HandleResolver handleResolver) {
    collectionBytes = bundle.countCollectionBytes();
    this.encodedBundle = encodedBundle;
    this.policy = policy;
    this.handleResolver = handleResolver;
    definitions = bundle.definitions();
    objects = new Object[definitions.size()];
    instantiators = new Instantiator[definitions.size()];
    bundle.classes().forEach(shipped -> classes.put(shipped.name(), loadClass(shipped, loader)));
    for (Bundle.Definition definition : definitions) {
      if (definition instanceof Bundle.RequestedClassDefinition requested) {
        requestedClassNames.add(requested.name());
      } else if (definition instanceof Bundle.RecordLayoutsDefinition table) {
        table.layouts().forEach(entry -> encodedLayouts.put(entry.className(), entry.layout()));
      } else if (definition instanceof Bundle.LocaleDefinition defaults && locale == null) {
        locale = defaults.parseLocale();
      }
    }
    data = new DataLinker(this, bundle);
  }

  private static Class<?> loadClass(Bundle.ShippedClass shipped, ClassLoader loader) {
    try {
      Class<?> type = Class.forName(shipped.name(), false, loader);
      if (type.getClassLoader() != loader) {
        throw new MalformedDataException("a bundle cannot replace the class " + shipped.name());
      }
      return type;
    } catch (ClassNotFoundException e) {
      throw new MalformedDataException("cannot load the shipped class " + shipped.name(), e);
    }
  }

  void linkData() {
    CallerLocale previousLocale = policy.replaceLocale(locale);
    try {
      mutableData = data.linkData();
    } finally {
      policy.replaceLocale(previousLocale);
    }
    for (int index = 0; index < objects.length; index++) {
      // The definition of a redefined class is an alias of that of the class itself.
      if (!(objects[index] instanceof Class)
          || definitions.get(index) instanceof Bundle.ClassDefinition) {
        definitionIndexes.put(objects[index], index);
      }
    }
  }

  @Nullable Field findStaticField(String className, String fieldName) {
    Class<?> type = classes.get(className);
    try {
      Field field = type == null ? null : type.getDeclaredField(fieldName);
      return field != null && Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()
          ? field
          : null;
    } catch (NoSuchFieldException e) {
      return null;
    }
  }

  Object getDefinition(int index) {
    if (index < 0 || index >= objects.length) {
      throw new MalformedDataException("the bundle has no definition " + index);
    }
    Object object = objects[index];
    if (object == null) {
      object = createDefinition(index);
      if (object == null) {
        throw new MalformedDataException("the definition " + index + " has no value");
      }
      objects[index] = object;
    }
    return object;
  }

  private @Nullable Object createDefinition(int index) {
    Bundle.Definition definition = definitions.get(index);
    if (definition instanceof Bundle.ClassDefinition type) {
      return classes.get(type.name());
    } else if (definition instanceof Bundle.VarDefinition var) {
      return createVar(var.name()).setDynamic(var.isDynamic());
    } else if (definition instanceof Bundle.CollectionDefinition collection) {
      return data.createObject(index, collection.value());
    } else if (definition instanceof Bundle.RequestedClassDefinition
        || definition instanceof Bundle.RecordLayoutsDefinition
        || definition instanceof Bundle.LocaleDefinition) {
      return definition;
    }
    return data.createObject(index, ((Bundle.ObjectDefinition) definition).value());
  }

  /** Returns a Var that prints as {@code name} and is in no namespace's mappings. */
  private static Var createVar(String name) {
    Symbol symbol = Symbol.intern(name);
    if (symbol.getNamespace() == null) {
      return Var.create();
    }
    try {
      Namespace namespace = NEW_NAMESPACE.newInstance(Symbol.intern(symbol.getNamespace()));
      return NEW_VAR.newInstance(namespace, Symbol.intern(null, symbol.getName()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create the Var " + name, e);
    }
  }

  Instantiator getInstantiator(int index) {
    Object definition = getDefinition(index);
    Instantiator instantiator = instantiators[index];
    if (instantiator == null) {
      if (!(definitions.get(index) instanceof Bundle.ClassDefinition)
          || ((Class<?>) definition).isInterface()) {
        throw new MalformedDataException("the definition " + index + " is not a class");
      }
      instantiator = new Instantiator((Class<?>) definition);
      instantiators[index] = instantiator;
    }
    return instantiator;
  }

  boolean hasDynamicVars() {
    return definitions.stream()
        .anyMatch(definition -> definition instanceof Bundle.VarDefinition var && var.isDynamic());
  }

  boolean hasRecordClasses() {
    return classes.values().stream().anyMatch(LinkedCode::isRecordClass);
  }

  boolean hasClasses() {
    return !classes.isEmpty();
  }

  /** Returns whether a value can be an instance of one of the classes. */
  boolean hasValueTypes() {
    return hasRecordClasses()
        || classes.values().stream()
            .anyMatch(type -> type.isInterface() || Throwable.class.isAssignableFrom(type));
  }

  static boolean isRecordClass(Class<?> type) {
    return IRecord.class.isAssignableFrom(type) || type.isRecord() || type.isEnum();
  }

  ReachableVars getReachableVars() {
    ReachableVars found = reachableVars;
    if (found == null) {
      found =
          new ReachableVars(
              this,
              encodedBundle == null ? List.of() : Bundle.CODEC.decode(encodedBundle).classes());
      reachableVars = found;
    }
    return found;
  }

  Var resolveVar(Keyword name) {
    Var var = builtInVars.get(name);
    if (var == null) {
      var = policy.resolveVar(name.sym.toString());
      builtInVars.put(name, var);
    }
    return var;
  }

  @Override
  public @Nullable Class<?> findClass(String name) {
    return classes.get(name);
  }

  @Override
  public @Nullable Class<?> selectForeignClass(Class<?> sourceType, ValueCodec source) {
    return ForeignClasses.selectClass(this, sourceType, source);
  }

  @Override
  public @Nullable RecordLayout findRecordLayout(String name) {
    byte[] encoded = encodedLayouts.get(name);
    return encoded == null
        ? null
        : recordLayouts.computeIfAbsent(
            name, unused -> RecordReader.readLayout(new FunctionReader(encoded, this, false)));
  }

  @Override
  public void requestClass(String name) {
    // A record, an enum or an exception that is shipped only for its static members extends Object.
    Class<?> type = classes.get(name);
    if (!requestedClassNames.contains(name)
        && (type == null || type.getSuperclass() == Object.class)) {
      throw new MissingClassError(name, "decoding a stored value");
    }
  }

  @Override
  public @Nullable Object findEnumConstant(String typeName, String name) {
    Field field = findStaticField(typeName, name);
    return field != null && field.isEnumConstant() ? Reflection.getValue(field, null) : null;
  }

  @Override
  public @Nullable Map<Object, Object> findStoredVersions() {
    return policy.findStoredVersions();
  }

  @Override
  public long countClockAndRandomReads() {
    return policy.countClockAndRandomReads();
  }

  @Override
  public byte[] encodeComparator(Comparator<?> comparator, Iterable<?> keys) {
    List<Var> boundVars = new ArrayList<>();
    for (Object var : RT.toArray(RT.keys(Var.getThreadBindings()))) {
      if (hasDefinition(var)) {
        boundVars.add((Var) var);
      }
    }
    boundVars.sort(Comparator.comparing(definitionIndexes::get));
    IPersistentMap bindings = ComparatorBindings.selectBindings(comparator, keys, boundVars);
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      LinkedWriter writer = new LinkedWriter(output);
      writer.writeCall(
          bindings.count() == 0 ? new Object[] {comparator} : new Object[] {comparator, bindings},
          null);
      return StoredComparator.CODEC.encode(
          new StoredComparator(
              writer.usesBundle ? getEmbeddedBundle() : null, output.toByteArray()));
    }
  }

  private byte @Nullable [] getEmbeddedBundle() {
    if (embeddedBundle == null && encodedBundle != null) {
      embeddedBundle = Bundle.CODEC.encode(Bundle.CODEC.decode(encodedBundle).removeCollections());
    }
    return embeddedBundle;
  }

  @Override
  public Comparator<?> decodeComparator(byte[] encoded, HandleResolver resolver) {
    return StoredComparator.CODEC.decode(encoded).load(policy, resolver, this);
  }

  boolean hasDefinition(Object value) {
    return definitionIndexes.containsKey(value);
  }

  byte[] encodeCall(@Nullable Object[] values, @Nullable Associative bindings) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
      new LinkedWriter(output).writeCall(values, bindings);
      return output.toByteArray();
    }
  }

  /** Encodes the functions that this bundle's code holds or creates. */
  private final class LinkedWriter extends FunctionWriter {
    boolean usesBundle;

    LinkedWriter(ValueOutput output) {
      super(output, LinkedCode.this);
    }

    @Override
    @Nullable ObjectLocation findLocation(Object value) {
      ObjectLocation location = data.findLocation(value);
      usesBundle |= location != null;
      return location;
    }

    @Override
    Clock createSystemClock(ZoneId zone) {
      return policy.createSystemClock(zone);
    }

    void writeCall(@Nullable Object[] values, @Nullable Associative bindings) {
      writeCallValues(values);
      StoredBindings.writeBindings(this, bindings);
    }

    @Override
    void writeCode(Object value) {
      Integer index = definitionIndexes.get(value);
      Integer classIndex = definitionIndexes.get(value.getClass());
      usesBundle |= index != null || classIndex != null;
      if (index != null) {
        writeDefinition(index);
      } else if (classIndex != null) {
        writeInstance(value, classIndex);
      } else if (value instanceof Class<?> type) {
        writeBuiltInClass(type);
      } else {
        writeBuiltInCode(value);
      }
    }

    private void writeBuiltInCode(Object value) {
      // A wrapper of a Clojure sorted collection is encoded with it, even if no code names it.
      Var compare = BuiltIns.getCoreVar("compare");
      if (value == compare.getRawRoot()) {
        writeBuiltIn(CodeTags.BUILT_IN_FUNCTION, BuiltIns.getName(compare));
        return;
      }
      for (Map.Entry<Keyword, Var> entry : builtInVars.entrySet()) {
        if (value == entry.getValue() || value == entry.getValue().getRawRoot()) {
          writeBuiltIn(
              value instanceof Var ? CodeTags.BUILT_IN_VAR : CodeTags.BUILT_IN_FUNCTION,
              entry.getKey());
          return;
        }
      }
      Combinators.Application application = Combinators.findApplication(value);
      if (application != null) {
        output.writeByte(CodeTags.COMBINATOR);
        output.writeString(application.name());
        writeCallValues(application.arguments());
        return;
      }
      throw new UnencodableValueException(
          "cannot store "
              + value.getClass().getName()
              + ", which library code created on the server; write the function as a fn, or create"
              + " it outside the shipped function");
    }
  }
}
