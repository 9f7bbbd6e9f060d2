package lockstep.sandbox.guard;

import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Finds the guards of a call, for {@link Instrumenter} and for reflective calls. Owners are
 * internal class names, and the operands of an instance method start with its receiver.
 */
public final class GuardTable {
  /** A guard to call with consecutive operands, of which the first has {@code operandIndex}. */
  public record Check(Method guard, int operandIndex) {}

  private static final Set<String> BIG_NUMBER_CLASSES =
      Set.of("java/math/BigDecimal", "java/math/BigInteger");

  private static final List<String> COLLECTION_CLASSES =
      List.of(
          "java.util.ArrayDeque",
          "java.util.ArrayList",
          "java.util.Collection",
          "java.util.Deque",
          "java.util.EnumMap",
          "java.util.EnumSet",
          "java.util.HashMap",
          "java.util.HashSet",
          "java.util.LinkedHashMap",
          "java.util.LinkedHashSet",
          "java.util.LinkedList",
          "java.util.List",
          "java.util.Map",
          "java.util.NavigableMap",
          "java.util.NavigableSet",
          "java.util.Queue",
          "java.util.Set",
          "java.util.SortedMap",
          "java.util.SortedSet",
          "java.util.TreeMap",
          "java.util.TreeSet");

  /** Methods of big numbers whose time is at most linear in the size of their operands. */
  private static final Set<String> LINEAR_NUMBER_METHODS =
      Set.of("bitLength", "equals", "hashCode", "scale", "signum", "toByteArray", "unscaledValue");

  private static final Map<String, Map<String, List<Method>>> PRECHECKS = new HashMap<>();
  private static final Map<String, Method> NUMBER_CHECKS = new HashMap<>();
  private static final Map<String, Map<String, Method>> REPLACEMENTS = new HashMap<>();

  static {
    for (Class<?> guards :
        List.of(
            CollectionGuards.class,
            IdentityGuards.class,
            NumberGuards.class,
            SharedDataGuards.class,
            StringGuards.class,
            VarGuards.class,
            ZoneReplacements.class)) {
      for (Method guard : guards.getMethods()) {
        addPrecheck(guard);
      }
    }
    for (Method guard : NumberGuards.class.getMethods()) {
      if (guard.getName().equals("checkOperand")) {
        NUMBER_CHECKS.put(Type.getInternalName(guard.getParameterTypes()[0]), guard);
      }
    }
    for (Method replacement : MeteredRegex.class.getMethods()) {
      if (Modifier.isStatic(replacement.getModifiers())) {
        addReplacement(MeteredRegex.OWNERS, replacement.getName(), replacement);
      }
    }
    for (Class<?> replacements :
        List.of(
            LocaleReplacements.class,
            RepeatableIdentity.class,
            RepeatableRandom.class,
            RepeatableTime.class,
            StringGuards.class,
            ZoneReplacements.class)) {
      for (Method method : replacements.getMethods()) {
        Replacement replacement = method.getAnnotation(Replacement.class);
        if (replacement != null) {
          addReplacement(List.of(replacement.owners()), replacement.method(), method);
        }
      }
    }
  }

  private GuardTable() {}

  private static void addReplacement(List<String> owners, String name, Method replacement) {
    String descriptor = Type.getMethodDescriptor(replacement);
    String parameters = descriptor.substring(0, descriptor.indexOf(')'));
    for (String owner : owners) {
      REPLACEMENTS
          .computeIfAbsent(owner.replace('.', '/'), key -> new HashMap<>())
          .put(name.concat(parameters), replacement);
    }
  }

  private static void addPrecheck(Method guard) {
    Precheck precheck = guard.getAnnotation(Precheck.class);
    if (precheck == null) {
      return;
    }
    List<String> owners = new ArrayList<>(List.of(precheck.owners()));
    if (owners.remove(Precheck.ANY_COLLECTION)) {
      owners.addAll(COLLECTION_CLASSES);
    }
    for (String owner : owners) {
      for (String method : precheck.methods()) {
        PRECHECKS
            .computeIfAbsent(owner.replace('.', '/'), key -> new HashMap<>())
            .computeIfAbsent(method, key -> new ArrayList<>())
            .add(guard);
      }
    }
  }

  /** Returns false if no call of a method of {@code owner} has a check or a replacement. */
  static boolean hasGuards(String owner) {
    return PRECHECKS.containsKey(owner) || REPLACEMENTS.containsKey(owner);
  }

  public static List<Check> findChecks(String owner, String name, Type[] operands) {
    List<Check> checks = new ArrayList<>();
    if (BIG_NUMBER_CLASSES.contains(owner) && !LINEAR_NUMBER_METHODS.contains(name)) {
      for (int index = 0; index < operands.length; index++) {
        Method guard = NUMBER_CHECKS.get(operands[index].getInternalName());
        if (guard != null) {
          checks.add(new Check(guard, index));
        }
      }
    }
    for (Method guard : PRECHECKS.getOrDefault(owner, Map.of()).getOrDefault(name, List.of())) {
      if (startsWithParameters(operands, guard.getParameterTypes())
          && (operands.length == guard.getParameterCount()
              || !guard.getAnnotation(Precheck.class).isExactArity())) {
        checks.add(new Check(guard, 0));
      }
    }
    return checks;
  }

  /**
   * Returns the checks of a string concatenation or of the implicit {@code toString} of a record.
   */
  static List<Check> findPrintingChecks(String bootstrapOwner, String name, Type[] operands) {
    if (bootstrapOwner.equals("java/lang/runtime/ObjectMethods") && name.equals("toString")) {
      return List.of(new Check(findZoneGuard("checkPrintedRecord", Record.class), 0));
    }
    List<Check> checks = new ArrayList<>();
    for (int index = 0; index < operands.length; index++) {
      if (bootstrapOwner.equals("java/lang/invoke/StringConcatFactory")
          && operands[index].getSort() == Type.OBJECT
          && !operands[index].equals(Type.getType(String.class))) {
        checks.add(new Check(findZoneGuard("checkPrinted", Object.class), index));
      }
    }
    return checks;
  }

  private static Method findZoneGuard(String name, Class<?> parameterType) {
    try {
      return ZoneReplacements.class.getMethod(name, parameterType);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("ZoneReplacements lacks the guard " + name, e);
    }
  }

  /** Returns the static method to call instead, as {@link Replacement} describes, or null. */
  public static @Nullable Method findReplacement(String owner, String name, Type[] operands) {
    Map<String, Method> replacements = REPLACEMENTS.get(owner);
    if (replacements == null) {
      return null;
    }
    StringBuilder signature = new StringBuilder(name).append('(');
    for (Type operand : operands) {
      signature.append(operand.getDescriptor());
    }
    return replacements.get(signature.toString());
  }

  private static boolean startsWithParameters(Type[] operands, Class<?>[] parameters) {
    if (operands.length < parameters.length) {
      return false;
    }
    for (int index = 0; index < parameters.length; index++) {
      if (!isAssignable(parameters[index], operands[index])) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAssignable(Class<?> parameter, Type operand) {
    boolean isReference = operand.getSort() >= Type.ARRAY;
    if (parameter.isPrimitive() || !isReference) {
      return Type.getType(parameter).equals(operand);
    }
    if (parameter == Object.class) {
      return true;
    }
    try {
      String descriptor = Type.getMethodDescriptor(operand);
      return parameter.isAssignableFrom(
          MethodType.fromMethodDescriptorString(descriptor, ClassLoader.getPlatformClassLoader())
              .returnType());
    } catch (TypeNotPresentException e) {
      // Guards have parameters of JDK types, and guarded JDK methods have no other operands.
      return false;
    }
  }
}
