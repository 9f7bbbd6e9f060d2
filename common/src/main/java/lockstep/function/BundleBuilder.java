package lockstep.function;

import clojure.lang.AFunction;
import clojure.lang.Atom;
import clojure.lang.Compiler;
import clojure.lang.IDeref;
import clojure.lang.IPersistentMap;
import clojure.lang.IRecord;
import clojure.lang.IType;
import clojure.lang.Keyword;
import clojure.lang.MethodImplCache;
import clojure.lang.MultiFn;
import clojure.lang.Namespace;
import clojure.lang.PersistentVector;
import clojure.lang.RT;
import clojure.lang.Ref;
import clojure.lang.Var;
import clojure.lang.Volatile;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import lockstep.protocol.BundleId;
import lockstep.protocol.Limits;
import lockstep.value.CodeResolver;
import lockstep.value.Handle;
import lockstep.value.MissingClassError;
import lockstep.value.MutableSnapshot;
import lockstep.value.Reflection;
import lockstep.value.StoreMarker;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueLimitException;
import lockstep.value.ValueOutput;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.FieldNode;

/** Builds one bundle: the transitive closure of the code and data that a call's roots reach. */
final class BundleBuilder implements Reachability.Listener {
  private static final int MAX_DEFINITION_COUNT = 16_384;
  private static final Field MULTIMETHOD_NAME = Reflection.getField(MultiFn.class, "name");

  private final CodeResolver codeResolver;
  private final Function<String, @Nullable Class<?>> shippableClassFinder;
  private final WorkQueue queue = new WorkQueue();
  private final Reachability reachability = new Reachability(queue, this);
  private final IdentityHashMap<Object, Integer> definitionIndexes = new IdentityHashMap<>();
  private final Map<Integer, Bundle.Definition> definitions = new TreeMap<>();
  private final List<Bundle.Constant> constants = new ArrayList<>();
  private final IdentityHashMap<Object, ObjectLocation> objectLocations = new IdentityHashMap<>();

  /** The definition indexes of the redefined classes that data holds, such as a hierarchy. */
  private final Map<Class<?>, Integer> redefinedClasses = new LinkedHashMap<>();

  /** The values without an encoding that {@link #isLocalBody} has passed; null outside it. */
  private @Nullable Set<Object> skippedValues;

  private final Map<String, Bundle.BuiltInVar> builtInVars = new LinkedHashMap<>();
  private final Map<Var, Object> roots = new LinkedHashMap<>();
  private final List<BooleanSupplier> assumptions = new ArrayList<>();
  private final List<Var> dynamicVars = new ArrayList<>();
  private final List<Object> markedValues = new ArrayList<>();
  private final List<Handle> handles = new ArrayList<>();
  private final List<Handle> unlistedHandles = new ArrayList<>();
  private final List<StoreMarker> stores = new ArrayList<>();
  private final Map<Var, List<StoreMarker>> dynamicRootStores = new LinkedHashMap<>();

  /** The values of {@link #dynamicRootStores}, by the unit of {@link ObjectLocation}. */
  private final Map<Integer, List<StoreMarker>> storesByRootUnit = new LinkedHashMap<>();

  /** Once {@link #listStores} has used these up, a reference reaches all clients of its root. */
  private long remainingScanBytes = 1 << 20;

  private final IdentityHashMap<Object, List<StoreMarker>> storesByObject = new IdentityHashMap<>();
  private @Nullable List<Class<?>> recordClasses;
  private long dataBytes;
  private final Set<String> keywordNamespaces = new HashSet<>();
  private @Nullable Var specRegistry;
  private boolean keepsExtensionOrder;

  /** Checks the records that unhinted interop may use. With null, none of them is shipped. */
  private @Nullable CodeVerifier guessVerifier;

  BundleBuilder(
      CodeResolver codeResolver, Function<String, @Nullable Class<?>> shippableClassFinder) {
    this.shippableClassFinder = shippableClassFinder;
    this.codeResolver = codeResolver;
  }

  /** Returns the bundle whose first definitions are {@code callRoots}, in that order. */
  CapturedBundle buildBundle(List<Object> callRoots, CodeVerifier verifier) {
    guessVerifier = verifier;
    return assembleBundle(callRoots, verifier);
  }

  Set<Class<?>> getReachedClasses() {
    return reachability.classes.keySet();
  }

  /** A record that cannot be shipped fails only the calls that do use its members. */
  @Override
  public boolean acceptsGuessedRecord(Class<?> record, Set<String> calledNames) {
    if (guessVerifier == null) {
      return false;
    }
    BundleBuilder trial = new BundleBuilder(codeResolver, shippableClassFinder);
    calledNames.forEach(trial.reachability::reachCalledName);
    try {
      trial.assembleBundle(List.of(record), guessVerifier);
      return true;
    } catch (RuntimeException refusal) {
      return false;
    }
  }

  private CapturedBundle assembleBundle(List<Object> callRoots, CodeVerifier verifier) {
    keepsExtensionOrder =
        callRoots.stream().anyMatch(new RequestedClass(MissingClassError.EXTENSION_ORDER)::equals);
    callRoots.forEach(this::addDefinition);
    queue.runAll();
    if (specRegistry != null) {
      // No trial selects specs, whose own trials would make guesses again.
      boolean isSpecTrial = callRoots.get(0) instanceof SpecCapture.Group || guessVerifier == null;
      captureSpecRegistry(specRegistry, isSpecTrial, verifier);
    }
    resolveRedefinedClasses();
    List<Bundle.ShippedClass> classes = new ArrayList<>();
    for (ReachedClass reached : reachability.classes.values()) {
      byte[] classFile = new ClassEmitter(reachability.classes, reached).emitClass();
      classes.add(new Bundle.ShippedClass(reached.name, reached.path, classFile));
    }
    Bundle bundle =
        new Bundle(
            classes,
            List.copyOf(definitions.values()),
            constants,
            List.copyOf(builtInVars.values()));
    byte[] bytes = Bundle.CODEC.encode(bundle);
    checkBundleSize(bytes.length);
    verifier.verifyBundle(bundle);
    return new CapturedBundle(
        BundleId.compute(bytes),
        bytes,
        objectLocations,
        roots.keySet().toArray(new Var[0]),
        roots.values().toArray(),
        assumptions.toArray(new BooleanSupplier[0]),
        dynamicVars.toArray(new Var[0]),
        builtInVars.keySet().stream().anyMatch(ExtensionTables::isPrintingFunction),
        markedValues,
        handles,
        unlistedHandles,
        stores,
        reachability.readsVarRoots ? Map.of() : dynamicRootStores);
  }

  /**
   * A redefined class stays a sentinel if the bundle has another class of its name, which its
   * instances then have.
   */
  private void resolveRedefinedClasses() {
    for (int index = 0; index < redefinedClasses.size(); index++) {
      Map.Entry<Class<?>, Integer> entry = List.copyOf(redefinedClasses.entrySet()).get(index);
      if (!reachability.hasOtherDefinition(entry.getKey())) {
        int classIndex = addDefinition(entry.getKey());
        queue.runAll();
        definitions.put(
            entry.getValue(),
            new Bundle.ObjectDefinition(
                encodeData(null, writer -> writer.writeDefinition(classIndex))));
      }
    }
  }

  /**
   * See {@link CallEncoder#isLocalBody}. It visits what a bundle would hold, and continues after
   * refusals.
   */
  boolean isLocalBody(Object body) {
    Set<Object> skipped = Collections.newSetFromMap(new IdentityHashMap<>());
    skippedValues = skipped;
    addDefinition(Var.create(body));
    boolean isComplete = queue.runAllDespiteFailures();
    for (int index = 0; index < dynamicVars.size(); index++) {
      Var bound = Var.create(dynamicVars.get(index).deref());
      queue.add("", () -> addDefinition(bound));
      isComplete &= queue.runAllDespiteFailures();
    }
    return skipped.stream().anyMatch(Ref.class::isInstance)
        || (isComplete && stores.isEmpty() && handles.isEmpty() && unlistedHandles.isEmpty());
  }

  /** Runs last, because the keywords of all other code and data select the specs. */
  private void captureSpecRegistry(Var var, boolean isSpecTrial, CodeVerifier verifier) {
    IDeref reference = (IDeref) var.getRawRoot();
    Map<?, ?> registry = (Map<?, ?>) reference.deref();
    assumptions.add(() -> isSameObject(reference.deref(), registry));
    SpecCapture capture =
        new SpecCapture(isSpecTrial ? Map.of() : registry, group -> findRefusal(group, verifier));
    List<SpecCapture.Group> groups = new ArrayList<>();
    while (groups.addAll(capture.selectGroups(keywordNamespaces))) {
      groups.forEach(this::addDefinition);
      queue.runAll();
    }
    byte[] root = encodeData(null, writer -> writer.writeValue(capture.createRegistry(groups)));
    definitions.put(
        addDefinition(var), new Bundle.VarDefinition(var.toSymbol().toString(), false, root));
  }

  private @Nullable String findRefusal(SpecCapture.Group group, CodeVerifier verifier) {
    try {
      new BundleBuilder(codeResolver, shippableClassFinder).buildBundle(List.of(group), verifier);
      return null;
    } catch (Exception refusal) {
      return String.valueOf(refusal.getMessage());
    }
  }

  private static void checkBundleSize(long size) {
    if (size > Limits.MAX_BUNDLE_BYTES) {
      throw new ValueLimitException(
          "the code and the Var values that the function reaches exceed the limit of "
              + Limits.MAX_BUNDLE_BYTES
              + " bytes; pass only the data that it needs");
    }
  }

  private int addDefinition(Object definition) {
    Integer known = definitionIndexes.get(definition);
    if (known != null) {
      return known;
    }
    int index = definitionIndexes.size();
    if (index == MAX_DEFINITION_COUNT) {
      throw new ValueLimitException(
          "the function reaches more than " + MAX_DEFINITION_COUNT + " classes and Vars");
    }
    definitionIndexes.put(definition, index);
    String path = queue.getPath();
    queue.add(
        definition instanceof Var var ? WorkQueue.extendPath(path, var.toString()) : path,
        () -> definitions.put(index, captureDefinition(definition)));
    return index;
  }

  private Bundle.Definition captureDefinition(Object definition) {
    if (definition instanceof Class<?> type) {
      reachability.reachType(type);
      if (!type.isInterface()) {
        reachability.reachInstance(type);
      }
      return new Bundle.ClassDefinition(reachability.reachClass(type).name);
    } else if (definition instanceof Var var) {
      return captureVar(var);
    } else if (definition instanceof RequestedClass requested
        && requested.name().startsWith(MissingClassError.SPEC_PREFIX)) {
      keywordNamespaces.add(requested.name().substring(MissingClassError.SPEC_PREFIX.length()));
      return new Bundle.RequestedClassDefinition(requested.name());
    } else if (definition instanceof RequestedClass requested) {
      // Defining or redefining a record changes this list, and so invalidates the bundle.
      var unused = listRecordClasses();
      String[] names = requested.name().split(MissingClassError.METHOD_SEPARATOR, 2);
      Class<?> type = shippableClassFinder.apply(names[0]);
      if (type != null && !BuiltIns.isBuiltInClass(type)) {
        if (names.length == 1) {
          addDefinition(type);
        } else if (acceptsGuessedRecord(type, Set.of(names[1]))) {
          reachability.reachCalledName(names[1]);
        }
      }
      return new Bundle.RequestedClassDefinition(requested.name());
    } else if (definition instanceof RecordLayouts layouts) {
      return layouts.definition;
    } else if (definition instanceof LocaleRoot root) {
      return root.createDefinition();
    } else if (definition instanceof CapturedCollection captured) {
      return new Bundle.CollectionDefinition(
          encodeData(null, writer -> writer.writeValue(captured.collection())));
    }
    return new Bundle.ObjectDefinition(
        encodeData(addDefinition(definition), writer -> writer.writeObject(definition)));
  }

  private Bundle.VarDefinition captureVar(Var var) {
    if (var.ns != null && var.ns.name.getName().equals("clojure.core.async.impl.protocols")) {
      throw new UnencodableValueException(
          "core.async operations run only in a client; inside ls/dosync, put with lsa/put!");
    }
    if (SpecCapture.isRegistryVar(var)) {
      specRegistry = var;
      return new Bundle.VarDefinition("", false, null);
    } else if (ToolsLogging.isFactoryVar(var)) {
      // The caller's factory, or its binding, applies when the caller writes the entries.
      return new Bundle.VarDefinition(
          var.toSymbol().toString(), true, encodeData(null, writer -> writer.writeValue(null)));
    }
    Substitute substitute = Substitute.findForVar(var.toString());
    Object replacement = substitute != null ? substitute : SpecCapture.findReplacementRoot(var);
    Object root = replacement != null ? replacement : recordRoot(var);
    if (var.isDynamic()) {
      dynamicVars.add(var);
    }
    Object shippedRoot =
        root instanceof IPersistentMap map && DispatchTables.isProtocol(map)
            ? DispatchTables.trimProtocol(map, null, keepsExtensionOrder)
            : root;
    return new Bundle.VarDefinition(
        var.ns == null ? "" : var.toSymbol().toString(),
        var.isDynamic(),
        root instanceof Var.Unbound
            ? null
            : encodeData(addDefinition(var), writer -> writeRoot(writer, var, shippedRoot)));
  }

  private void writeRoot(DataWriter writer, Var var, @Nullable Object root) {
    writer.writeValue(root);
    if (var.isDynamic() && !writer.stores.isEmpty()) {
      dynamicRootStores.put(var, writer.stores);
      storesByRootUnit.put(addDefinition(var), writer.stores);
    }
  }

  /** Returns the clients that {@code object}, which the bundle has, holds at any depth. */
  private List<StoreMarker> listStores(Object object) {
    try (ValueOutput discardedOutput = ValueOutput.open(Limits.MAX_BUNDLE_BYTES)) {
      DataWriter writer =
          new DataWriter(discardedOutput) {
            @Override
            @Nullable ObjectLocation findLocation(Object value) {
              return null;
            }

            @Override
            int addMarkedValue(Object value) {
              return 0;
            }

            /** The encoding of the root has already recorded {@code value}. */
            @Override
            protected void onMutableValue(Object value) {}
          };
      writer.writeValue(object);
      remainingScanBytes -= discardedOutput.getSize();
      writer.addStoresOf(writer.handles);
      return writer.stores;
    }
  }

  /** Makes each Var of {@code earlier} keep the root that it has there. */
  void adoptRoots(CapturedBundle earlier) {
    for (int index = 0; index < earlier.vars().length; index++) {
      roots.put(earlier.vars()[index], earlier.roots()[index]);
    }
  }

  /** Returns the root of {@code var} as this bundle first saw it. */
  private @Nullable Object recordRoot(Var var) {
    if (!roots.containsKey(var)) {
      roots.put(var, var.getRawRoot());
    }
    return roots.get(var);
  }

  @Override
  public void onInstantiated(Class<?> type) {
    // A server encodes the closures that shipped code creates when it stores a validator.
    addDefinition(type);
  }

  @Override
  public void onStaticField(ReachedClass owner, FieldNode field) {
    Class<?> type = owner.model.type;
    if (type.isAnnotationPresent(ClientOnly.class)) {
      queue.add(
          queue.getPath(),
          () -> {
            queue.setLocation(() -> "");
            throw new UnencodableValueException(ClientOnly.REFUSAL);
          });
      return;
    }
    boolean isClojure =
        ClassLayout.isClosure(type)
            || IType.class.isAssignableFrom(type)
            || IRecord.class.isAssignableFrom(type);
    String step = "static field " + type.getName() + "." + field.name;
    queue.add(
        isClojure ? owner.path : WorkQueue.extendPath(queue.getPath(), step),
        () -> {
          byte[] value =
              encodeData(
                  ~constants.size(), writer -> writer.writeConstant(owner.model, field.name));
          constants.add(new Bundle.Constant(owner.name, field.name, value));
        });
  }

  @Override
  public List<Class<?>> listRecordClasses() {
    if (recordClasses == null) {
      List<Class<?>> listed = ApplicationClasses.listRecordClasses();
      assumptions.add(() -> isSameObject(ApplicationClasses.listRecordClasses(), listed));
      recordClasses = listed;
    }
    return recordClasses;
  }

  private static boolean isSameObject(@Nullable Object first, @Nullable Object second) {
    return first == second;
  }

  /**
   * {@code unit} is that of {@link ObjectLocation}, or null if nothing may refer to the objects of
   * {@code content}.
   */
  private byte[] encodeData(@Nullable Integer unit, Consumer<DataWriter> content) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_BUNDLE_BYTES)) {
      DataWriter writer = new DataWriter(output);
      content.accept(writer);
      if (unit != null) {
        writer
            .getInstanceNumbers()
            .forEach(
                (object, number) -> objectLocations.put(object, new ObjectLocation(unit, number)));
      }
      handles.addAll(writer.handles);
      unlistedHandles.addAll(writer.unlistedHandles);
      stores.addAll(writer.stores);
      byte[] bytes = output.toByteArray();
      dataBytes += bytes.length;
      checkBundleSize(dataBytes);
      return bytes;
    }
  }

  /** Writes one constant, Var root or object definition. */
  private class DataWriter extends CaptureWriter {
    DataWriter(ValueOutput output) {
      super(output, codeResolver);
    }

    @Override
    int getDefinitionIndex(Object definition) {
      return addDefinition(definition);
    }

    @Override
    int addMarkedValue(Object value) {
      markedValues.add(value);
      return markedValues.size() - 1;
    }

    @Override
    @Nullable ObjectLocation findLocation(Object value) {
      return objectLocations.get(value);
    }

    /** A reference into the root of a dynamic Var reaches its clients despite a binding. */
    @Override
    void onBundleReference(Object value) {
      List<StoreMarker> rootStores =
          storesByRootUnit.get(Objects.requireNonNull(findLocation(value)).unit());
      if (rootStores != null) {
        storesByObject
            .computeIfAbsent(
                value, unused -> remainingScanBytes > 0 ? listStores(value) : rootStores)
            .forEach(this::onStore);
      }
    }

    @Override
    void onUnencodableValue(Object value, UnencodableValueException refusal) {
      if (skippedValues == null) {
        throw refusal;
      } else if (value instanceof Ref) {
        skippedValues.add(value);
        // This decides the result.
        queue.discardTasks();
        throw refusal;
      } else if (skippedValues.add(value) && (value instanceof Atom || value instanceof Volatile)) {
        writeValue(((IDeref) value).deref());
      }
    }

    @Override
    void onBuiltInVar(Var var, Keyword name) {
      // Code that names a setting may set the caller's binding of it.
      if (BuiltIns.SETTINGS.stream().anyMatch(setting -> setting.var() == var)
          && var != BuiltIns.EXTENSION_TABLE
          && !dynamicVars.contains(var)) {
        dynamicVars.add(var);
      }
      builtInVars.computeIfAbsent(
          name.sym.toString(), text -> new Bundle.BuiltInVar(text, queue.getLocatedPath()));
    }

    @Override
    protected void onQualifiedKeyword(Keyword keyword) {
      keywordNamespaces.add(keyword.getNamespace());
    }

    @Override
    protected void writeComposite(Object value) {
      if (value instanceof Substitute substitute) {
        writeSubstitute(substitute);
      } else if (value instanceof Class<?> type
          && !type.isInterface()
          && ApplicationClasses.isRedefined(type)) {
        writeDefinition(
            redefinedClasses.computeIfAbsent(type, unused -> addDefinition(new Object())));
      } else if (value instanceof SpecCapture.Group) {
        writeDefinition(addDefinition(value));
      } else {
        super.writeComposite(SpecCapture.convertRegexSpec(value));
      }
    }

    /** The macros of tools.logging embed their namespace as a constant, to name the logger. */
    private void writeLogger(Namespace namespace) {
      Supplier<List<Keyword>> reader = ToolsLogging.createDisabledLevelReader(namespace);
      List<Keyword> disabledLevels = reader.get();
      assumptions.add(() -> reader.get().equals(disabledLevels));
      writeSubstitute(
          Substitute.of(
              Substitute.Kind.LOGGER,
              namespace.toString(),
              PersistentVector.create(disabledLevels)));
    }

    @Override
    void writeVar(Var var) {
      // Redefining a built-in Var makes it an application Var, so its root matters too.
      recordRoot(var);
      super.writeVar(var);
    }

    @Override
    protected void onMutableValue(Object value) {
      MutableSnapshot snapshot = new MutableSnapshot(value);
      assumptions.add(() -> !snapshot.isModified());
    }

    void writeConstant(ClassModel model, String fieldName) {
      Object synthetic = model.syntheticConstants.get(fieldName);
      if (synthetic instanceof ClojureNormalizer.KeywordSite site) {
        output.writeByte(CodeTags.KEYWORD_LOOKUP);
        writeValue(site.keyword());
      } else if (synthetic instanceof BuiltIns.BuiltInFunction function) {
        writeBuiltInFunction(function);
      } else if (synthetic instanceof Field field) {
        writeStaticField(field);
      } else if (synthetic != null) {
        writeValue(synthetic);
      } else {
        writeStaticField(Reflection.getField(model.type, fieldName));
      }
    }

    private void writeStaticField(Field field) {
      if (field.getDeclaringClass().isInterface()) {
        throw new UnencodableValueException(
            "an interface can ship only primitive and string constants; move the field to a class");
      }
      assumeUnchanged(field, null);
      Object value = Reflection.getValue(field, null);
      if (field.isEnumConstant() && value instanceof Enum<?> constant) {
        output.writeHeader(CodeTags.ENUM_CONSTANT, addDefinition(value.getClass()));
        output.writeString(constant.name());
        output.writeVarLong(constant.ordinal());
        ClassLayout layout = ClassLayout.of(value.getClass());
        List.of(layout.fields).forEach(member -> assumeUnchanged(member, constant));
        writeFields(constant, layout);
      } else if (value instanceof Namespace namespace && ToolsLogging.isLoaded()) {
        writeLogger(namespace);
      } else {
        writeValue(value);
      }
    }

    /** {@code instance} is null for a static field. */
    private void assumeUnchanged(Field field, @Nullable Object instance) {
      if (!Modifier.isFinal(field.getModifiers())) {
        Object value = Reflection.getValue(field, instance);
        boolean isPrimitive = field.getType().isPrimitive();
        assumptions.add(
            () -> {
              Object current = Reflection.getValue(field, instance);
              return isPrimitive ? Objects.equals(current, value) : isSameObject(current, value);
            });
      }
    }

    void writeObject(Object object) {
      BuiltIns.BuiltInFunction function = BuiltIns.findFunction(object.getClass());
      if (function != null) {
        output.writeHeader(
            CodeTags.HIERARCHY_FUNCTION, BuiltIns.HIERARCHY_VARS.indexOf(function.var()));
        writeValue(BuiltIns.getCoreVar("global-hierarchy"));
      } else if (object instanceof SpecCapture.Group group) {
        writeValue(group.specs());
      } else if (object instanceof MultiFn multimethod) {
        writeMultimethod(multimethod);
      } else if (object instanceof AFunction method) {
        writeProtocolMethod(method.__methodImplCache);
      } else {
        output.writeByte(CodeTags.SENTINEL);
      }
    }

    private void writeMultimethod(MultiFn multimethod) {
      IPersistentMap methods = multimethod.getMethodTable();
      IPersistentMap preferences = multimethod.getPreferTable();
      assumptions.add(
          () ->
              isSameObject(multimethod.getMethodTable(), methods)
                  && isSameObject(multimethod.getPreferTable(), preferences));
      output.writeByte(CodeTags.MULTIMETHOD);
      writeValue(Reflection.getValue(MULTIMETHOD_NAME, multimethod));
      writeValue(multimethod.dispatchFn);
      writeValue(multimethod.defaultDispatchVal);
      writeValue(multimethod.hierarchy);
      for (IPersistentMap table : List.of(methods, preferences)) {
        List<Map.Entry<?, ?>> entries = DispatchTables.sortEntries(table);
        output.writeVarLong(entries.size());
        for (Map.Entry<?, ?> entry : entries) {
          writeValue(entry.getKey());
          writeValue(entry.getValue());
        }
      }
    }

    private void writeProtocolMethod(MethodImplCache cache) {
      String methodName = Compiler.munge(cache.methodk.getName());
      reachability.reachCalledName(methodName);
      output.writeByte(CodeTags.PROTOCOL_METHOD);
      writeValue(DispatchTables.trimProtocol(cache.protocol, cache.methodk, keepsExtensionOrder));
      output.writeString(String.valueOf(cache.protocol.valAt(Keyword.intern("var"))));
      writeValue(cache.sym.withMeta(null));
      writeValue(RT.booleanCast(cache.protocol.valAt(Keyword.intern("extend-via-metadata"))));
    }
  }
}
