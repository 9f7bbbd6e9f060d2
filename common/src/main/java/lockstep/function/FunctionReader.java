package lockstep.function;

import clojure.lang.AFn;
import clojure.lang.AFunction;
import clojure.lang.Associative;
import clojure.lang.Delay;
import clojure.lang.IFn;
import clojure.lang.ILookupThunk;
import clojure.lang.IPersistentMap;
import clojure.lang.IPersistentSet;
import clojure.lang.ISeq;
import clojure.lang.Keyword;
import clojure.lang.MultiFn;
import clojure.lang.RT;
import clojure.lang.RestFn;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.handle.DeliveryHandle;
import lockstep.value.RebuiltComparators;
import lockstep.value.RecordLayout;
import lockstep.value.Reflection;
import lockstep.value.ValueReader;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link FunctionWriter} wrote, against a linked bundle. */
final class FunctionReader extends ValueReader {
  private final LinkedCode code;
  private final boolean isBundleData;
  private List<Object> instances = List.of();

  private List<MarkedValue> markedValues = List.of();
  private MutableData capturedData = MutableData.NONE;
  private @Nullable Associative bindings;
  private List<Var> settableVars = List.of();
  private boolean hasStatefulFunction;
  private @Nullable Object allocatedObject;

  FunctionReader(byte[] bytes, LinkedCode code, boolean isBundleData) {
    super(bytes, code.handleResolver, code);
    this.code = code;
    this.isBundleData = isBundleData;
    deferredTables = isBundleData ? code.data.deferredTables : null;
  }

  /**
   * Reads one unit of a bundle. If that is an enum constant, a multimethod or a protocol method, it
   * fills {@code allocated}.
   */
  @Nullable Object readUnit(@Nullable Object allocated) {
    allocatedObject = allocated;
    return readLastValue();
  }

  /**
   * Reads the start of a unit that is an enum constant, and returns the constant without its
   * fields.
   */
  Object allocateEnumConstant() {
    input.readByte();
    return code.getInstantiator(input.readVarInt())
        .allocateEnumConstant(readString(), input.readVarInt());
  }

  /** Returns the objects with identity read so far, by their back reference numbers. */
  List<Object> getInstances() {
    return instances;
  }

  DecodedCall readCall() {
    @Nullable Object[] values = readElements();
    readBindings(this);
    // Each CallEncoder.addRequestedClasses appends the bindings that the further classes read.
    while (input.hasRemaining()) {
      FunctionReader extension = new FunctionReader(input.readBytes(), code, isBundleData);

      extension.capturedData = capturedData;
      extension.markedValues = markedValues;
      readBindings(extension);
      extension.requireEnd();
      capturedData = extension.capturedData;
      markedValues = extension.markedValues;
    }
    requireEnd();
    return new DecodedCall(
        values,
        bindings,
        settableVars,
        capturedData,
        collectGenericLayouts(),
        markedValues,
        code.data.markedValues);
  }

  private void readBindings(FunctionReader source) {
    for (Object key = source.readValue(); key != null; key = source.readValue()) {
      boolean isSettable = key.equals(true);
      Var var = resolveBoundVar(isSettable ? source.readValue(Var.class) : key);
      bindings = RT.assoc(bindings, var, source.readValue());
      if (isSettable) {
        settableVars = appendElement(settableVars, var);
      }
    }
  }

  /** Returns whether what was read has no state of its own, so that many runs can share it. */
  boolean isShareable() {
    return hasOnlyPlainValues() && instances.isEmpty() && !hasStatefulFunction;
  }

  private static Var resolveBoundVar(Object key) {
    if (key.equals(BuiltIns.OMITTED_BINDINGS_KEY)) {
      return BuiltIns.OMITTED_BINDINGS;
    } else if (key instanceof Long index) {
      return getElement(BuiltIns.SETTINGS, index).var();
    } else if (key instanceof Var var && var.isDynamic()) {
      return var;
    }
    throw new MalformedDataException("a binding does not name a dynamic Var");
  }

  /** Replaces an empty {@code elements}, which is immutable because most calls never add to it. */
  private static <T> List<T> appendElement(List<T> elements, T element) {
    List<T> extended = elements.isEmpty() ? new ArrayList<>() : elements;
    extended.add(element);
    return extended;
  }

  private static <T> T getElement(List<T> elements, long index) {
    if (index < 0 || index >= elements.size()) {
      throw new MalformedDataException("index " + index + " is not below " + elements.size());
    }
    return elements.get((int) index);
  }

  @Override
  protected @Nullable Object readExtension(int tag) {
    hasStatefulFunction |=
        tag == CodeTags.DELAY || tag == CodeTags.COMBINATOR || tag == CodeTags.MEMOIZED_FUNCTION;
    return switch (tag) {
      case CodeTags.INSTANCE, CodeTags.DISTINCT_INSTANCE -> readInstance(tag);
      case CodeTags.NUMBERED_OBJECT -> {
        Object object = readPrefixedValue(tag);
        instances = appendElement(instances, object);
        yield object;
      }
      case CodeTags.BUNDLE_OBJECT ->
          code.data.getObject(ObjectLocation.fromBytes(input.readBytes()));
      case CodeTags.DEFINITION -> code.getDefinition(input.readVarInt());
      case CodeTags.BACK_REFERENCE -> getElement(instances, input.readVarInt());

      case CodeTags.MARKED_VALUE -> readMarkedValue(input.readVarInt());
      case CodeTags.BUILT_IN_FUNCTION -> code.resolveVar(readValue(Keyword.class)).getRawRoot();
      case CodeTags.BUILT_IN_VAR -> code.resolveVar(readValue(Keyword.class));
      case CodeTags.BUILT_IN_CLASS -> code.policy.resolveClass(readString());
      case CodeTags.STORE -> handleResolver.getStore();
      case CodeTags.DELAY -> createDelay(readValue());
      case CodeTags.COMBINATOR ->
          Combinators.createClosure(new Combinators.Application(readString(), readElements()));
      case CodeTags.MEMOIZED_FUNCTION -> new MemoizedFunction(readValue(IFn.class));
      case CodeTags.SUBSTITUTE -> readSubstitute();
      default -> isBundleData ? readBundleData(tag) : super.readExtension(tag);
    };
  }

  private @Nullable Object readBundleData(int tag) {
    return switch (tag) {
      case CodeTags.KEYWORD_LOOKUP -> new KeywordLookup(readValue(Keyword.class));
      case CodeTags.SENTINEL -> new Object();
      case CodeTags.PROTOCOL_METHOD -> readProtocolMethod();
      case CodeTags.MULTIMETHOD -> readMultimethod();
      case CodeTags.HIERARCHY_FUNCTION ->
          createHierarchyFunction(
              getElement(BuiltIns.HIERARCHY_VARS, input.readVarInt()), readValue(Var.class));
      case CodeTags.ENUM_CONSTANT -> {
        Instantiator instantiator = code.getInstantiator(input.readVarInt());
        // The name and the ordinal have been read by allocateEnumConstant.
        readString();
        input.readVarInt();
        Object constant = requireType(allocatedObject, Enum.class);
        instantiator.readFields(this, constant);
        yield constant;
      }
      default -> super.readExtension(tag);
    };
  }

  private Map<String, RecordLayout> collectGenericLayouts() {
    if (getGenericLayouts().isEmpty()) {
      return code.genericLayouts;
    }
    Map<String, RecordLayout> layouts = new HashMap<>(code.genericLayouts);
    layouts.putAll(getGenericLayouts());
    return layouts;
  }

  @Override
  protected boolean holdsCode() {
    return true;
  }

  /** A call or a bundle already has the classes that its client could ship with its values. */
  @Override
  protected void requestClass(String name) {}

  @Override
  protected void onJavaRecord(String name, @Nullable Object[] entries, @Nullable Object record) {
    if (record instanceof Record instance && RebuiltComparators.isCandidate(instance)) {
      if (isBundleData) {
        code.data.unsortedRecords.add(instance);
      } else {
        RebuiltComparators.restoreComparators(instance);
      }
    }
  }

  @Override
  protected void onMutableValue(Object value) {
    if (isBundleData) {
      code.data.mutableValues.add(value);
    } else {
      capturedData = capturedData.add(value);
    }
  }

  private Object readMarkedValue(int header) {
    Object value = readValue(Object.class);
    MarkedValue marked =
        new MarkedValue(
            header / 2,
            header % 2 == 1 ? new ShippedDelivery(value) : DeliveredValues.copyCachedNumber(value));
    if (isBundleData) {
      code.data.markedValues.add(marked);
    } else {
      markedValues = appendElement(markedValues, marked);
    }
    instances = appendElement(instances, marked.object());
    return marked.object();
  }

  private Object readSubstitute() {
    Substitute.Kind kind = getElement(List.of(Substitute.Kind.values()), input.readVarInt());
    Substitute substitute = new Substitute(kind, Arrays.asList(readElements()));
    try {
      return substitute.createEquivalent(code.policy);
    } catch (RuntimeException e) {
      throw new MalformedDataException("invalid arguments of a " + kind, e);
    }
  }

  private Object readInstance(int tag) {
    Instantiator instantiator = code.getInstantiator(input.readVarInt());
    if (!instantiator.hasFields() && tag == CodeTags.INSTANCE) {
      return instantiator.getSingleton();
    }
    Object instance = instantiator.allocateInstance();
    instances = appendElement(instances, instance);
    instantiator.readFields(this, instance);
    return instance;
  }

  private ProtocolMethod readProtocolMethod() {
    IPersistentMap protocol = readValue(IPersistentMap.class);
    Class<?> type = requireType(protocol.valAt(Keyword.intern("on-interface")), Class.class);
    // The method is called reflectively, so it must not be one that the verifier never saw.
    if (code.findClass(type.getName()) != type && !isBuiltInProtocol(type)) {
      throw new MalformedDataException(type + " is not the interface of a shipped protocol");
    }
    return requireType(allocatedObject, ProtocolMethod.class)
        .initialize(
            code, protocol, type, readString(), readValue(Symbol.class), readValue(Boolean.class));
  }

  private static boolean isBuiltInProtocol(Class<?> type) {
    return type.getPackageName().equals("clojure.core.protocols");
  }

  private MultiFn readMultimethod() {
    MultiFn multimethod = requireType(allocatedObject, MultiFn.class);
    for (String fieldName : List.of("name", "dispatchFn", "defaultDispatchVal")) {
      Instantiator.setField(
          Reflection.getField(MultiFn.class, fieldName), multimethod, readValue());
    }
    Instantiator.setField(
        Reflection.getField(MultiFn.class, "hierarchy"), multimethod, readValue(Var.class));
    // Adding to the tables hashes the dispatch values.
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      Object dispatchValue = readValue();
      IFn method = readValue(IFn.class);
      code.data.deferredActions.add(() -> multimethod.addMethod(dispatchValue, method));
    }
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      Object preferred = readValue();
      for (Object other : RT.toArray(readValue(IPersistentSet.class))) {
        code.data.deferredActions.add(() -> multimethod.preferMethod(preferred, other));
      }
    }
    return multimethod;
  }

  private static Delay createDelay(@Nullable Object value) {
    Delay delay =
        new Delay(
            new AFn() {
              @Override
              public @Nullable Object invoke() {
                return value;
              }
            });
    delay.deref();
    return delay;
  }

  /** Returns {@code function} with the client's global hierarchy as its default first argument. */
  private static AFunction createHierarchyFunction(Var function, Var hierarchy) {
    int defaultingArity = function.sym.getName().equals("isa?") ? 2 : 1;
    return new RestFn() {
      @Override
      public int getRequiredArity() {
        return 0;
      }

      @Override
      protected @Nullable Object doInvoke(@Nullable Object arguments) {
        boolean usesDefault = RT.count(arguments) == defaultingArity;
        return function.applyTo(
            usesDefault ? RT.cons(hierarchy.deref(), arguments) : (ISeq) arguments);
      }
    };
  }

  private static final class ShippedDelivery implements DeliveryHandle<Object> {
    private final Object value;

    ShippedDelivery(Object value) {
      this.value = value;
    }

    @Override
    public Object getValue() {
      return value;
    }
  }

  /** A keyword call site without a cache. Returning itself would signal a cache miss. */
  private record KeywordLookup(Keyword keyword) implements ILookupThunk {
    @Override
    public Object get(Object target) {
      return keyword.invoke(target);
    }
  }
}
