package lockstep.function;

import clojure.lang.Util;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import lockstep.value.MissingClassError;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * Selects the class of a value that passes to a bundle which lacks that class. If the bundle has a
 * copy of one of its interfaces, the value must be an instance of that copy. A Java record or enum
 * then gets a {@link ProxyClassEmitter proxy class}, and a Clojure record becomes a generic one. An
 * exception becomes an instance of the nearest superclass that the bundle has.
 */
final class ForeignClasses {
  /** The references are weak, so that neither bundle keeps the other loaded. */
  private static final ClassValue<Map<LinkedCode, WeakReference<Class<?>>>> PROXY_CLASSES =
      new ClassValue<>() {
        @Override
        protected Map<LinkedCode, WeakReference<Class<?>>> computeValue(Class<?> sourceType) {
          return new WeakHashMap<>();
        }
      };

  private ForeignClasses() {}

  /** See {@link lockstep.value.CodeResolver#selectForeignClass}. */
  static @Nullable Class<?> selectClass(LinkedCode target, Class<?> sourceType, ValueCodec source) {
    Set<Class<?>> interfaces = new LinkedHashSet<>();
    collectInterfaces(target, sourceType, interfaces);
    Class<?> ownInterface =
        interfaces.stream().filter(type -> isOwnClass(target, type)).findFirst().orElse(null);
    if (Throwable.class.isAssignableFrom(sourceType)) {
      return selectExceptionClass(target, sourceType, ownInterface != null);
    } else if (ownInterface == null || !LinkedCode.isRecordClass(sourceType)) {
      return sourceType;
    } else if (!sourceType.isRecord() && !sourceType.isEnum()) {
      return null;
    }
    Map<LinkedCode, WeakReference<Class<?>>> proxyClasses = PROXY_CLASSES.get(sourceType);
    synchronized (proxyClasses) {
      WeakReference<Class<?>> reference = proxyClasses.get(target);
      Class<?> proxyClass = reference == null ? null : reference.get();
      if (proxyClass == null) {
        proxyClass =
            new ProxyClassEmitter(sourceType, List.copyOf(interfaces))
                .defineClass(ownInterface.getClassLoader(), new Delegate(target, source));
        proxyClasses.put(target, new WeakReference<>(proxyClass));
      }
      return proxyClass;
    }
  }

  /** Returns null if the exception must decode as a superclass that {@code target} has. */
  private static @Nullable Class<?> selectExceptionClass(
      LinkedCode target, Class<?> sourceType, boolean hasOwnInterface) {
    Class<?> ownParent = null;
    for (Class<?> type = sourceType;
        type != null && ownParent == null;
        type = type.getSuperclass()) {
      Class<?> own = target.findClass(type.getName());
      ownParent = own != null && Throwable.class.isAssignableFrom(own) ? own : null;
    }
    if (ownParent == null ? hasOwnInterface : Modifier.isAbstract(ownParent.getModifiers())) {
      throw new MissingClassError(sourceType.getName(), "testing the type of an exception");
    }
    return ownParent == null ? sourceType : null;
  }

  private static boolean isOwnClass(LinkedCode target, Class<?> type) {
    return type.equals(target.findClass(type.getName()));
  }

  /** Adds the JDK interfaces of {@code type}, and the copies of the others in {@code target}. */
  private static void collectInterfaces(LinkedCode target, Class<?> type, Set<Class<?>> result) {
    for (Class<?> parent : type.getInterfaces()) {
      Class<?> visible = isForeignClass(parent, type) ? target.findClass(parent.getName()) : parent;
      if (visible != null && visible.isInterface()) {
        result.add(visible);
      }
      if (isForeignClass(parent, type)) {
        collectInterfaces(target, parent, result);
      }
    }
  }

  /** Returns whether {@code type} belongs to the bundle of {@code sourceType}. */
  static boolean isForeignClass(Class<?> type, Class<?> sourceType) {
    return Objects.equals(type.getClassLoader(), sourceType.getClassLoader());
  }

  /** Runs a method of a proxy in the bundle of its class, on copies of all values. */
  private record Delegate(LinkedCode target, ValueCodec source) implements InvocationHandler {
    @Override
    public @Nullable Object invoke(Object proxy, Method method, @Nullable Object[] arguments) {
      ValueCodec codec = new ValueCodec(target.handleResolver, target);
      Object receiver = Objects.requireNonNull(source.convertValue(proxy, codec, Map.of()));
      Object[] copies = (Object[]) copyArguments(arguments, method, codec);
      byte[] encodedCopies = source.encode(copies);
      StoredCode runningCode = target.policy.replaceStoredCode(null);
      try {
        Object result = findImplementation(receiver, method).invoke(receiver, copies);
        if (!Arrays.equals(encodedCopies, source.encode(copies))) {
          throw refuseCall(method, "modifies an argument");
        }
        return codec.convertValue(result, source, target.genericLayouts);
      } catch (InvocationTargetException e) {
        Throwable thrown = Objects.requireNonNull(e.getCause());
        throw Util.sneakyThrow(
            thrown instanceof Error
                ? thrown
                : (Throwable) codec.convertEncodableParts(thrown, source, target.genericLayouts));
      } catch (IllegalAccessException | IllegalArgumentException | UnencodableValueException e) {
        throw refuseCall(method, "has an argument or a result that cannot be copied (" + e + ")");
      } finally {
        target.policy.replaceStoredCode(runningCode);
      }
    }

    private Object copyArguments(@Nullable Object[] arguments, Method method, ValueCodec codec) {
      try {
        return Objects.requireNonNull(source.convertValue(arguments, codec, Map.of()));
      } catch (UnencodableValueException e) {
        throw refuseCall(method, "has an argument that cannot be copied (" + e + ")");
      }
    }

    private Error refuseCall(Method method, String cause) {
      return target.policy.refuseCall(
          "A stored validator or comparator calls "
              + method.getDeclaringClass().getName()
              + "."
              + method.getName()
              + " on a record or an enum whose class was not stored with it, and that method "
              + cause
              + ". Make the interface sealed, and store the validator or the comparator again.");
    }

    /** A bundle has either all implementations of the methods of one name, or none. */
    private static Method findImplementation(Object receiver, Method method) {
      List<String> parameterNames = listParameterTypeNames(method);
      for (Method candidate : receiver.getClass().getMethods()) {
        if (candidate.getName().equals(method.getName())
            && !Modifier.isAbstract(candidate.getModifiers())
            && listParameterTypeNames(candidate).equals(parameterNames)
            && candidate.getReturnType().getName().equals(method.getReturnType().getName())) {
          var unused = candidate.trySetAccessible();
          return candidate;
        }
      }
      Class<?> type =
          receiver instanceof Enum<?> constant ? constant.getDeclaringClass() : receiver.getClass();
      throw MissingClassError.forMethod(type.getName(), method.getName());
    }

    private static List<String> listParameterTypeNames(Method method) {
      return Arrays.stream(method.getParameterTypes()).map(Class::getName).toList();
    }
  }
}
