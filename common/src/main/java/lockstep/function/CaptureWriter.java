package lockstep.function;

import clojure.lang.AFunction;
import clojure.lang.IRecord;
import clojure.lang.Keyword;
import clojure.lang.MultiFn;
import clojure.lang.PersistentHashMap;
import clojure.lang.Var;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lockstep.handle.DeliveryHandle;
import lockstep.value.CodeResolver;
import lockstep.value.Handle;
import lockstep.value.PlainEncoding;
import lockstep.value.Refusals;
import lockstep.value.StoreMarker;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueOutput;
import org.jspecify.annotations.Nullable;

/** Encodes the application's own code on a client, and collects the handles that it meets. */
abstract class CaptureWriter extends FunctionWriter {
  static final int MAX_LISTED_HANDLES_PER_COLLECTION = 16;

  /** Why the instances of an application class cannot be shipped, if they cannot. */
  private static final ClassValue<Optional<String>> REFUSALS =
      new ClassValue<>() {
        @Override
        protected Optional<String> computeValue(Class<?> type) {
          return Optional.ofNullable(findRefusal(type));
        }
      };

  final List<Handle> handles = new ArrayList<>();
  final List<Handle> unlistedHandles = new ArrayList<>();
  final List<StoreMarker> stores = new ArrayList<>();
  boolean hasClojureRecord;

  CaptureWriter(ValueOutput output, CodeResolver codeResolver) {
    super(output, codeResolver);
  }

  /** Returns the index of {@code definition}: a class, a Var or another object with identity. */
  abstract int getDefinitionIndex(Object definition);

  abstract void onBuiltInVar(Var var, Keyword name);

  /** Receives each occurrence of an object that {@link #identifiesDelivery}. */
  boolean shouldMark(Object value) {
    return true;
  }

  /** Returns whether this writer need not see the parts of a taken value with {@code encoding}. */
  boolean canCopyEncoding(PlainEncoding encoding) {
    return false;
  }

  /** Returns the {@link MarkedValue#index} of {@code value}. */
  abstract int addMarkedValue(Object value);

  /** Returns whether {@code value} is a {@link DeliveryHandle} or in {@link DeliveredValues}. */
  static boolean identifiesDelivery(Object value) {
    return DeliveredValues.findEntry(value) != null || value instanceof DeliveryHandle;
  }

  /** Makes {@link #writeComposite} receive a marked number or string too. */
  private record MarkedOccurrence(Object value, @Nullable PlainEncoding encoding) {}

  @Override
  public final void writeValue(@Nullable Object value) {
    if (value == null || value instanceof Keyword) {
      super.writeValue(value);
      return;
    }
    DeliveredValues.Entry entry = DeliveredValues.findEntry(value);
    if ((entry != null || value instanceof DeliveryHandle) && shouldMark(value)) {
      super.writeValue(new MarkedOccurrence(value, entry == null ? null : entry.encoding));
    } else {
      super.writeValue(
          value instanceof PersistentHashMap map ? ClientVars.removeBindings(map) : value);
    }
  }

  /** All occurrences decode as one object, because only identity tells equal deliveries apart. */
  private void writeMarkedValue(Object value, @Nullable PlainEncoding encoding) {
    if (writeReference(value)) {
      return;
    }
    long header = 2L * addMarkedValue(value);
    if (value instanceof DeliveryHandle<?> delivery) {
      output.writeHeader(CodeTags.MARKED_VALUE, header + 1);
      writeValue(delivery.getValue());
    } else {
      output.writeHeader(CodeTags.MARKED_VALUE, header);
      if (encoding == null || !canCopyEncoding(encoding) || !tryCopyEncoding(encoding)) {
        super.writeValue(value);
      }
    }
    assignNumber(value);
  }

  @Override
  final void writeCode(Object value) {
    if (value instanceof Var var) {
      writeVar(var);
      return;
    } else if (value instanceof Class<?> type) {
      writeClass(type);
      return;
    }
    Class<?> type = value.getClass();
    BuiltIns.BuiltInFunction function = BuiltIns.findFunction(type);
    if (function != null && !function.readsHierarchy()) {
      writeBuiltInFunction(function);
    } else if (function != null || hasIdentity(value)) {
      writeDefinition(getDefinitionIndex(value));
    } else if ((BuiltIns.isBuiltInClass(type) && !type.isHidden())
        || Refusals.isLocalChannel(value)) {
      onUnencodableValue(value, Refusals.refuseValue(value));
    } else {
      Optional<String> refusal = REFUSALS.get(type);
      if (refusal.isPresent()) {
        onUnencodableValue(
            value,
            new UnencodableValueException(
                "cannot encode " + type.getName() + ": " + refusal.get()));
        return;
      }
      if (type.isHidden()) {
        LambdaClasses.registerLambda(value);
      }
      writeInstance(value, getDefinitionIndex(type));
    }
  }

  void onUnencodableValue(Object value, UnencodableValueException refusal) {
    throw refusal;
  }

  private static boolean hasIdentity(Object value) {
    return value instanceof AFunction function
        ? function.__methodImplCache != null
        : value instanceof MultiFn || value.getClass() == Object.class;
  }

  private static @Nullable String findRefusal(Class<?> type) {
    if (type.isHidden()) {
      return LambdaClasses.findRefusal(type);
    } else if (ClassLayout.isClosure(type)) {
      return null;
    } else if (!ClassEmitter.canAllocate(type)) {
      return "its built-in superclass holds state; convert it to plain data";
    }
    return Arrays.stream(ClassLayout.of(type).fields)
        .filter(field -> !Modifier.isFinal(field.getModifiers()))
        .findFirst()
        .map(Field::getName)
        .map(
            name ->
                "its field "
                    + name
                    + " is mutable, and a server would see only a copy; capture the values that"
                    + " the function needs in locals")
        .orElse(null);
  }

  final void writeBuiltInFunction(BuiltIns.BuiltInFunction function) {
    onBuiltInVar(function.var(), function.name());
    writeBuiltIn(CodeTags.BUILT_IN_FUNCTION, function.name());
  }

  void writeVar(Var var) {
    if (BuiltIns.isBuiltInVar(var)) {
      Keyword name = BuiltIns.getName(var);
      onBuiltInVar(var, name);
      writeBuiltIn(CodeTags.BUILT_IN_VAR, name);
    } else {
      writeDefinition(getDefinitionIndex(var));
    }
  }

  private void writeClass(Class<?> type) {
    if (BuiltIns.isBuiltInClass(type)) {
      writeBuiltInClass(type);
    } else if (type.isArray() || type.isHidden()) {
      throw Refusals.refuseValue(type);
    } else {
      writeDefinition(getDefinitionIndex(type));
    }
  }

  @Override
  protected void writeComposite(Object value) {
    if (value instanceof MarkedOccurrence occurrence) {
      writeMarkedValue(occurrence.value(), occurrence.encoding());
      return;
    }
    int start = handles.size();
    super.writeComposite(value);
    if (handles.size() - start > MAX_LISTED_HANDLES_PER_COLLECTION
        && (value instanceof Collection || value instanceof Map || value instanceof Object[])) {
      unlistedHandles.add(handles.get(start));
      List<Handle> omittedHandles = handles.subList(start, handles.size());
      addStoresOf(omittedHandles);
      omittedHandles.clear();
    }
  }

  final void addStoresOf(List<Handle> writtenHandles) {
    for (Handle handle : writtenHandles) {
      StoreMarker store = handle.getStore();
      if (store != null) {
        onStore(store);
      }
    }
  }

  @Override
  protected final void onHandle(Handle handle) {
    handles.add(handle);
  }

  @Override
  protected final void onNamedType(Class<?> type) {
    hasClojureRecord |= IRecord.class.isAssignableFrom(type);
    Class<?> shippedType = ApplicationClasses.findClassWithBehavior(type);
    if (shippedType != null) {
      getDefinitionIndex(shippedType);
    }
  }

  @Override
  final void onStore(StoreMarker encountered) {
    if (!stores.contains(encountered)) {
      stores.add(encountered);
    }
  }
}
