package lockstep.sandbox.runtime;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import lockstep.function.verifier.MemberAllowlist;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.GuardTable;
import lockstep.sandbox.guard.IdentityGuards;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Replaces the reflective operations of {@code clojure.lang.Reflector}, so that interop without
 * type hints has the allowlist and the guards of interop with them.
 */
public final class ReflectionGuard {
  private ReflectionGuard() {}

  public static @Nullable Object invoke(Method method, @Nullable Object target, Object[] arguments)
      throws ReflectiveOperationException {
    boolean isStatic = Modifier.isStatic(method.getModifiers()) || target == null;
    Class<?> type = isStatic || target == null ? method.getDeclaringClass() : target.getClass();
    List<Class<?>> owners = findAllowedOwners(type, method);
    if (owners.isEmpty()) {
      throw Guard.refuse(MemberAllowlist.describeRefusal(type.getName(), method.getName()));
    }
    List<@Nullable Object> operandList = new ArrayList<>(Arrays.asList(orEmpty(arguments)));
    if (!isStatic) {
      operandList.add(0, target);
    }
    Object[] operands = operandList.toArray();
    for (Class<?> owner : owners) {
      Type[] operandTypes = getOperandTypes(isStatic ? null : owner, method);
      runChecks(owner, method.getName(), operandTypes, operands);
      Method replacement =
          GuardTable.findReplacement(Type.getInternalName(owner), method.getName(), operandTypes);
      if (replacement != null) {
        return replacement.invoke(null, operands);
      }
    }
    if (target instanceof Class<?> tested && method.getName().matches("isInstance|cast")) {
      ValueGuards.checkTypeTest(arguments[0], tested);
    } else if (target != null
        && method.getDeclaringClass() == Object.class
        && method.getName().equals("getClass")) {
      return ValueGuards.getClass(target);
    }
    Object result = method.invoke(target, arguments);
    if (IdentityGuards.isTableFactory(Type.getInternalName(type), method.getName())) {
      IdentityGuards.checkCreatedTable(result);
    }
    return result;
  }

  public static Object newInstance(Constructor<?> constructor, Object[] arguments)
      throws ReflectiveOperationException {
    Class<?> type = constructor.getDeclaringClass();
    if (!isShipped(type) && !MemberAllowlist.isMethodAllowed(type.getName(), "<init>")) {
      throw Guard.refuse(MemberAllowlist.describeRefusal(type.getName(), "<init>"));
    }
    runChecks(type, "<init>", getOperandTypes(null, constructor), orEmpty(arguments));
    Method argumentSource =
        GuardTable.findReplacement(
            Type.getInternalName(type), "<init>", getOperandTypes(null, constructor));
    return argumentSource == null
        ? constructor.newInstance(arguments)
        : type.getConstructor(argumentSource.getReturnType())
            .newInstance(argumentSource.invoke(null));
  }

  public static @Nullable Object get(Field field, @Nullable Object target)
      throws IllegalAccessException {
    Class<?> type = field.getDeclaringClass();
    if (!isShipped(type) && !MemberAllowlist.isFieldAllowed(type.getName(), field.getName())) {
      throw Guard.refuse(MemberAllowlist.describeRefusal(type.getName(), field.getName()));
    }
    return field.get(target);
  }

  @SuppressWarnings("DoNotCallSuggester")
  public static void set(Field field, @Nullable Object target, @Nullable Object value) {
    throw Guard.refuse(
        MemberAllowlist.describeRefusal(field.getDeclaringClass().getName(), field.getName()));
  }

  /** Returns the types through which a call with a type hint could call {@code method}. */
  private static List<Class<?>> findAllowedOwners(Class<?> type, Method method) {
    Set<Class<?>> supertypes = new LinkedHashSet<>();
    addSupertypes(type, supertypes);
    List<Class<?>> owners = new ArrayList<>();
    for (Class<?> supertype : supertypes) {
      boolean isAllowed =
          isShipped(supertype)
              ? supertype == method.getDeclaringClass()
              : MemberAllowlist.isMethodAllowed(supertype.getName(), method.getName());
      if (isAllowed && hasMethod(supertype, method)) {
        owners.add(supertype);
      }
    }
    return owners;
  }

  private static void addSupertypes(@Nullable Class<?> type, Set<Class<?>> supertypes) {
    if (type != null && supertypes.add(type)) {
      addSupertypes(type.getSuperclass(), supertypes);
      for (Class<?> implemented : type.getInterfaces()) {
        addSupertypes(implemented, supertypes);
      }
    }
  }

  private static boolean hasMethod(Class<?> type, Method method) {
    if (method.getDeclaringClass().isAssignableFrom(type)) {
      return true;
    }
    for (Method candidate : type.getMethods()) {
      if (candidate.getName().equals(method.getName())
          && Arrays.equals(candidate.getParameterTypes(), method.getParameterTypes())) {
        return true;
      }
    }
    return false;
  }

  private static void runChecks(Class<?> owner, String name, Type[] types, Object[] operands)
      throws ReflectiveOperationException {
    for (GuardTable.Check check : GuardTable.findChecks(Type.getInternalName(owner), name, types)) {
      int end = check.operandIndex() + check.guard().getParameterCount();
      check.guard().invoke(null, Arrays.copyOfRange(operands, check.operandIndex(), end));
    }
  }

  private static Type[] getOperandTypes(@Nullable Class<?> receiver, Executable executable) {
    List<Type> types = new ArrayList<>();
    if (receiver != null) {
      types.add(Type.getType(receiver));
    }
    for (Class<?> parameter : executable.getParameterTypes()) {
      types.add(Type.getType(parameter));
    }
    return types.toArray(new Type[0]);
  }

  private static Object[] orEmpty(Object @Nullable [] arguments) {
    return arguments == null ? new Object[0] : arguments;
  }

  private static boolean isShipped(Class<?> type) {
    return type.getClassLoader() instanceof BundleClassLoader;
  }
}
