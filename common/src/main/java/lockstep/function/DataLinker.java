package lockstep.function;

import clojure.lang.MultiFn;
import clojure.lang.Var;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.value.DeferredTables;
import lockstep.value.RebuiltComparators;
import lockstep.value.Reflection;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the data of one bundle: its units, which are the definitions and the constants. No
 * shipped code runs until all are assigned, so their order affects no value. Thread-safe once
 * {@link #linkData} returns.
 *
 * <p>A unit refers only to the objects of units that were written before it. Enum constants,
 * multimethods and protocol methods can form cycles, so they exist before their content is read.
 */
final class DataLinker {
  private static final int MAX_LINK_DEPTH = 32;

  final DeferredTables deferredTables = new DeferredTables();
  final List<Runnable> deferredActions = new ArrayList<>();
  final List<Record> unsortedRecords = new ArrayList<>();
  final List<Object> mutableValues = new ArrayList<>();
  final List<MarkedValue> markedValues = new ArrayList<>();

  private final LinkedCode code;
  private final List<Bundle.Definition> definitions;
  private final List<Bundle.Constant> constants;
  private final Set<Integer> startedUnits = new HashSet<>();
  private final Map<Integer, List<Object>> objectsByUnit = new HashMap<>();
  private volatile @Nullable IdentityHashMap<Object, ObjectLocation> locations;
  private int nextDefinitionIndex;
  private int nextConstantIndex;
  private int linkDepth;

  DataLinker(LinkedCode code, Bundle bundle) {
    this.code = code;
    this.definitions = bundle.definitions();
    this.constants = bundle.constants();
  }

  /** Returns the mutable objects in the data. */
  MutableData linkData() {
    allocateEnumConstants();
    linkConstantsThrough(constants.size() - 1);
    for (int index = 0; index < definitions.size(); index++) {
      linkDefinition(index);
    }
    deferredActions.forEach(Runnable::run);
    deferredActions.clear();
    deferredTables.fillTables();
    unsortedRecords.forEach(RebuiltComparators::restoreComparators);
    unsortedRecords.clear();
    MutableData mutableData = MutableData.NONE;
    for (Object value : mutableValues) {
      mutableData = mutableData.add(value);
    }
    mutableValues.clear();
    return mutableData;
  }

  /** Also assigns the array behind each enum's {@code values}, which an {@code EnumSet} reads. */
  private void allocateEnumConstants() {
    for (Bundle.Constant constant : constants) {
      if (hasTag(constant.value(), CodeTags.ENUM_CONSTANT)) {
        Instantiator.setField(
            getField(constant),
            null,
            new FunctionReader(constant.value(), code, true).allocateEnumConstant());
      }
    }
    for (int index = 0; index < constants.size(); index++) {
      Field field = getField(constants.get(index));
      if (field.isSynthetic() && field.getType().getComponentType() == field.getDeclaringClass()) {
        linkConstant(index);
      }
    }
  }

  private static boolean hasTag(byte @Nullable [] value, int tag) {
    return value != null && value.length > 0 && value[0] == tag;
  }

  private Field getField(Bundle.Constant constant) {
    Field field = code.findStaticField(constant.className(), constant.fieldName());
    if (field == null) {
      throw new MalformedDataException(
          "the bundle has no static field " + constant.className() + "." + constant.fieldName());
    }
    return field;
  }

  private void linkConstantsThrough(int lastIndex) {
    while (nextConstantIndex <= lastIndex) {
      linkConstant(nextConstantIndex++);
    }
  }

  /**
   * Linking in the order of writing keeps the recursion shallow. The registry of specs is written
   * last.
   */
  private void linkDefinitionsThrough(int lastIndex) {
    while (nextDefinitionIndex <= lastIndex) {
      int index = nextDefinitionIndex++;
      if (!(definitions.get(index) instanceof Bundle.VarDefinition var
          && hasTag(var.root(), CodeTags.SUBSTITUTE))) {
        linkDefinition(index);
      }
    }
  }

  private void linkConstant(int index) {
    if (startedUnits.add(~index)) {
      Bundle.Constant constant = constants.get(index);
      Field field = getField(constant);
      Instantiator.setField(
          field, null, decodeUnit(~index, constant.value(), Reflection.getValue(field, null)));
    }
  }

  private void linkDefinition(int index) {
    Object object = code.getDefinition(index);
    Bundle.Definition definition = definitions.get(index);
    if (!startedUnits.add(index)) {
      return;
    }
    byte[] root = definition instanceof Bundle.VarDefinition var ? var.root() : null;
    if (root != null) {
      ((Var) object).bindRoot(decodeUnit(index, root, null));
    } else if (definition instanceof Bundle.ObjectDefinition data
        && (object instanceof MultiFn || object instanceof ProtocolMethod)) {
      decodeUnit(index, data.value(), object);
    }
  }

  /**
   * Returns the object of the definition {@code index}, which is empty if {@link #linkDefinition}
   * fills it.
   */
  @Nullable Object createObject(int index, byte[] value) {
    if (hasTag(value, CodeTags.MULTIMETHOD)) {
      return new MultiFn(null, null, null, null);
    }
    return hasTag(value, CodeTags.PROTOCOL_METHOD)
        ? new ProtocolMethod()
        : decodeUnit(index, value, null);
  }

  private @Nullable Object decodeUnit(int unit, byte[] bytes, @Nullable Object allocated) {
    if (++linkDepth > MAX_LINK_DEPTH) {
      throw new MalformedDataException("the data of the bundle refers to itself");
    }
    FunctionReader reader = new FunctionReader(bytes, code, true);
    Object value = reader.readUnit(allocated);
    code.genericLayouts.putAll(reader.getGenericLayouts());
    // A stored comparator embeds the bundle without its collections.
    if (unit < 0 || !(definitions.get(unit) instanceof Bundle.CollectionDefinition)) {
      objectsByUnit.put(unit, reader.getInstances());
    }
    linkDepth--;
    return value;
  }

  Object getObject(ObjectLocation location) {
    int unit = location.unit();
    if (linkDepth > 0 && !objectsByUnit.containsKey(unit)) {
      if (unit < 0) {
        linkConstantsThrough(Math.min(~unit, constants.size() - 1));
      } else {
        linkDefinitionsThrough(Math.min(unit, definitions.size() - 1));
      }
    }
    List<Object> objects = objectsByUnit.getOrDefault(unit, List.of());
    if (location.number() < 0 || location.number() >= objects.size()) {
      throw new MalformedDataException("the bundle has no object at " + location);
    }
    return objects.get(location.number());
  }

  @Nullable ObjectLocation findLocation(Object object) {
    IdentityHashMap<Object, ObjectLocation> known = locations;
    if (known == null) {
      known = new IdentityHashMap<>();
      for (Map.Entry<Integer, List<Object>> unit : objectsByUnit.entrySet()) {
        for (int number = 0; number < unit.getValue().size(); number++) {
          known.put(unit.getValue().get(number), new ObjectLocation(unit.getKey(), number));
        }
      }
      locations = known;
    }
    return known.get(object);
  }
}
