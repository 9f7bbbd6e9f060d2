package lockstep.function;

import clojure.lang.AFunction;
import clojure.lang.Delay;
import clojure.lang.IObj;
import clojure.lang.IPersistentMap;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.Var;
import java.lang.reflect.Field;
import java.time.Clock;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.IdentityHashMap;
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

  /** The instances with fields written so far, with their back reference numbers. */
  private @Nullable IdentityHashMap<Object, Integer> instanceNumbers;

  private int instanceDepth;

  FunctionWriter(ValueOutput output, CodeResolver codeResolver) {
    super(output, codeResolver);
  }

  /** Writes a function, a Var, a class or an instance of an application class. */
  abstract void writeCode(Object value);

  void onStore(StoreMarker store) {}

  /** Receives each non-null field of an instance, once it is written. */
  void onCapturedValue(Object value) {}

  /** Is called for each value that only a call can hold. */
  void onExtension() {}

  /** Returns whether the current value is reached through a field, such as a captured local. */
  final boolean isInInstance() {
    return instanceDepth > 0;
  }

  @Override
  protected final void writeExtension(Object value) {
    onExtension();
    if (value.getClass() == METADATA_WRAPPER) {
      IPersistentMap metadata = ((IObj) value).meta();
      writeMetadata(metadata);
      writeExtension(Reflection.getRequiredValue(WRAPPED_FUNCTION, value));
    } else if (value instanceof AFunction) {
      writeFunction(value);
    } else if (value instanceof Var) {
      writeCode(value);
    } else if (value instanceof StoreMarker store) {
      onStore(store);
      output.writeByte(CodeTags.STORE);
    } else if (value instanceof Delay delay) {
      output.writeByte(CodeTags.DELAY);
      writeValue(delay.deref());
    } else if (value instanceof DateTimeFormatter formatter) {
      writeSubstitute(Formatters.getSubstitute(formatter));
    } else if (value instanceof Clock clock) {
      writeClock(clock);
    } else {
      writeCode(value);
    }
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
      output.writeByte(CodeTags.MEMOIZED_FUNCTION);
      writeValue(wrapped);
    }
  }

  @Override
  protected final void writeCustomComparator(Comparator<?> comparator) {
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
    if (layout.fields.length > 0) {
      if (instanceNumbers == null) {
        instanceNumbers = new IdentityHashMap<>(4);
      }
      Integer number = instanceNumbers.putIfAbsent(instance, instanceNumbers.size());
      if (number != null) {
        output.writeHeader(CodeTags.BACK_REFERENCE, number);
        return;
      }
    }
    output.writeHeader(CodeTags.INSTANCE, classIndex);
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
      if (value != null) {
        onCapturedValue(value);
      }
    }
    instanceDepth--;
  }

  /** Writes the values of a call. Its dynamic bindings follow, and nil ends them. */
  final void writeCallValues(@Nullable Object[] values) {
    output.writeVarLong(values.length);
    for (Object value : values) {
      writeCallValue(value);
    }
  }

  void writeCallValue(@Nullable Object value) {
    writeValue(value);
  }
}
