package lockstep.function;

import clojure.lang.AFunction;
import clojure.lang.Delay;
import clojure.lang.IObj;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.Var;
import java.lang.reflect.Field;
import java.time.Clock;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import lockstep.value.CodeResolver;
import lockstep.value.Reflection;
import lockstep.value.StoreMarker;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueOutput;
import lockstep.value.ValueWriter;
import org.jspecify.annotations.Nullable;

/** Encodes values that may hold code. A subclass decides how code is identified. */
abstract class FunctionWriter extends ValueWriter {
  /** The class that {@code with-meta} wraps a function in, and its field for that function. */
  private static final Class<?> METADATA_WRAPPER;

  private static final Field WRAPPED_FUNCTION;

  static {
    IObj wrapper = new AFunction() {}.withMeta(PersistentArrayMap.EMPTY);
    METADATA_WRAPPER = wrapper.getClass();
    WRAPPED_FUNCTION = Reflection.getField(METADATA_WRAPPER, "this$0");
  }

  /** The objects with identity written so far, with their back reference numbers. */
  private @Nullable IdentityHashMap<Object, Integer> instanceNumbers;

  private int instanceCount;
  private int instanceDepth;

  FunctionWriter(ValueOutput output, CodeResolver codeResolver) {
    super(output, codeResolver);
  }

  /** Writes a function, a Var, a class or an instance of an application class. */
  abstract void writeCode(Object value);

  void onStore(StoreMarker store) {}

  /** Is called for each value that only a call can hold. */
  void onExtension() {}

  /** Returns whether the current value is reached through a field, such as a captured local. */
  final boolean isInInstance() {
    return instanceDepth > 0;
  }

  /** Returns where the bundle has {@code value}, or null if it must be written here. */
  abstract @Nullable ObjectLocation findLocation(Object value);

  /** Is called after a reference to {@code value}, which the bundle has, is written. */
  void onBundleReference(Object value) {}

  /** Is called for each further occurrence of an object with identity. */
  void onBackReference(Object value) {}

  /** Returns the objects with identity written so far, with their back reference numbers. */
  final Map<Object, Integer> getInstanceNumbers() {
    return instanceNumbers == null ? Collections.emptyMap() : instanceNumbers;
  }

  /** Returns false, having written nothing, unless the bundle or this output has {@code value}. */
  final boolean writeReference(Object value) {
    Integer number = getInstanceNumbers().get(value);
    if (number != null) {
      output.writeHeader(CodeTags.BACK_REFERENCE, number);
      onBackReference(value);
      return true;
    }
    ObjectLocation location = findLocation(value);
    if (location != null) {
      output.writeByte(CodeTags.BUNDLE_OBJECT);
      output.writeBytes(location.toBytes());
      onBundleReference(value);
    }
    return location != null;
  }

  final void assignNumber(Object value) {
    if (instanceNumbers == null) {
      instanceNumbers = new IdentityHashMap<>(4);
    }
    instanceNumbers.put(value, instanceCount++);
  }

  private void writeNumberedObject(Object value, Runnable contentWriter) {
    if (!writeReference(value)) {
      output.writeByte(CodeTags.NUMBERED_OBJECT);
      contentWriter.run();
      assignNumber(value);
    }
  }

  @Override
  protected void writeComposite(Object value) {
    if (hasStateIdentity(value)) {
      writeNumberedObject(value, () -> super.writeComposite(value));
    } else {
      super.writeComposite(value);
    }
  }

  @Override
  protected final void writeExtension(Object value) {
    onExtension();
    if (value.getClass() == METADATA_WRAPPER) {
      writeNumberedObject(value, () -> writeWrapper((IObj) value));
    } else if (value instanceof AFunction) {
      writeFunction(value);
    } else if (value instanceof Var) {
      writeCode(value);
    } else if (value instanceof StoreMarker store) {
      onStore(store);
      output.writeByte(CodeTags.STORE);
    } else if (value instanceof Delay delay) {
      writeNumberedObject(value, () -> writeTaggedValue(CodeTags.DELAY, delay.deref()));
    } else if (value instanceof DateTimeFormatter formatter) {
      writeNumberedObject(value, () -> writeSubstitute(Formatters.getSubstitute(formatter)));
    } else if (value instanceof Clock clock) {
      writeClock(clock);
    } else {
      writeCode(value);
    }
  }

  private void writeWrapper(IObj wrapper) {
    writeMetadata(wrapper.meta());
    writeExtension(Reflection.getRequiredValue(WRAPPED_FUNCTION, wrapper));
  }

  private void writeTaggedValue(int tag, @Nullable Object value) {
    output.writeByte(tag);
    writeValue(value);
  }

  private void writeClock(Clock clock) {
    ZoneId zone = clock.getZone();
    if (clock.getClass() == createSystemClock(zone).getClass()) {
      writeSubstitute(Substitute.of(Substitute.Kind.SYSTEM_CLOCK, zone));
    } else if (Clock.fixed(clock.instant(), zone).equals(clock)) {
      writeSubstitute(Substitute.of(Substitute.Kind.FIXED_CLOCK, clock.instant(), zone));
    } else {
      writeCode(clock);
    }
  }

  Clock createSystemClock(ZoneId zone) {
    return Clock.system(zone);
  }

  @SuppressWarnings("EnumOrdinal")
  final void writeSubstitute(Substitute substitute) {
    output.writeHeader(CodeTags.SUBSTITUTE, substitute.kind().ordinal());
    output.writeVarLong(substitute.arguments().size());
    substitute.arguments().forEach(this::writeValue);
  }

  private void writeFunction(Object function) {
    Object wrapped = MemoizedFunction.findWrappedFunction(function);
    if (wrapped == null) {
      writeCode(function);
    } else {
      writeNumberedObject(function, () -> writeTaggedValue(CodeTags.MEMOIZED_FUNCTION, wrapped));
    }
  }

  @Override
  protected final void writeCustomComparator(Comparator<?> comparator, Object collection) {
    writeValue(comparator);
  }

  final void writeDefinition(int index) {
    output.writeHeader(CodeTags.DEFINITION, index);
  }

  final void writeBuiltIn(int tag, Keyword name) {
    output.writeByte(tag);
    writeValue(name);
  }

  final void writeBuiltInClass(Class<?> type) {
    output.writeByte(CodeTags.BUILT_IN_CLASS);
    output.writeString(type.getName());
  }

  /** Writes an instance of the class that is definition number {@code classIndex}. */
  final void writeInstance(Object instance, int classIndex) {
    ClassLayout layout = ClassLayout.of(instance.getClass());
    // A function that captures nothing decodes as the one instance of its class.
    boolean isDistinct =
        layout.fields.length == 0 && !layout.isClosure && !instance.getClass().isHidden();
    if (layout.fields.length > 0 || isDistinct) {
      if (writeReference(instance)) {
        return;
      }
      assignNumber(instance);
    }
    output.writeHeader(isDistinct ? CodeTags.DISTINCT_INSTANCE : CodeTags.INSTANCE, classIndex);
    writeFields(instance, layout);
  }

  final void writeFields(Object instance, ClassLayout layout) {
    instanceDepth++;
    for (Field field : layout.fields) {
      Object value = Reflection.getValue(field, instance);
      if (layout.isSpec) {
        value = SpecCapture.convertField(field.getName(), value);
      }
      try {
        writeValue(value);
      } catch (UnencodableValueException e) {
        throw e.prependPath(layout.describeField(field));
      }
    }
    instanceDepth--;
  }

  /** Writes the values of a call. Its dynamic bindings follow, and nil ends them. */
  final void writeCallValues(@Nullable Object[] values) {

    output.writeVarLong(values.length);
    for (Object value : values) {
      writeValue(value);
    }
  }
}
