package lockstep.function;

import clojure.lang.ArityException;
import clojure.lang.Compiler;
import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.ISeq;
import clojure.lang.Keyword;
import clojure.lang.RT;
import clojure.lang.RestFn;
import clojure.lang.Symbol;
import clojure.lang.Util;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.value.MissingClassError;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** A shipped protocol method. It tries the interface, then metadata, then the extensions. */
@SuppressWarnings("NullAway.Init")
final class ProtocolMethod extends RestFn {
  private static final long serialVersionUID = 1;
  private static final int MAX_CACHED_CLASS_COUNT = 256;

  private transient LinkedCode code;
  private transient IPersistentMap protocol;
  private String protocolName;
  private Symbol name;
  private boolean isExtensibleByMetadata;
  private Class<?> protocolInterface;
  private transient Method[] interfaceMethods;
  private final transient Map<Class<?>, IFn> extensions = new ConcurrentHashMap<>();

  /**
   * Runs once, while the bundle is linked. An extension in {@code protocol} may already refer to
   * this method.
   */
  ProtocolMethod initialize(
      LinkedCode code,
      IPersistentMap protocol,
      Class<?> protocolInterface,
      String protocolName,
      Symbol name,
      boolean isExtensibleByMetadata) {
    this.code = code;
    this.protocol = protocol;
    this.protocolInterface = protocolInterface;
    this.protocolName = protocolName;
    this.name = name;
    this.isExtensibleByMetadata = isExtensibleByMetadata;
    if (!protocolInterface.isInterface()) {
      throw new MalformedDataException(protocolInterface + " is not an interface");
    }
    String methodName = Compiler.munge(name.getName());
    interfaceMethods =
        Arrays.stream(protocolInterface.getDeclaredMethods())
            .filter(method -> method.getName().equals(methodName))
            .toArray(Method[]::new);
    return this;
  }

  @Override
  public int getRequiredArity() {
    return 1;
  }

  @Override
  protected @Nullable Object doInvoke(@Nullable Object target, @Nullable Object rest) {
    Method method = findInterfaceMethod(RT.count(rest));
    if (protocolInterface.isInstance(target)) {
      try {
        return method.invoke(target, RT.seqToArray((ISeq) rest));
      } catch (InvocationTargetException e) {
        throw Util.sneakyThrow(e.getCause());
      } catch (IllegalAccessException e) {
        throw Util.sneakyThrow(e);
      }
    }
    Object fromMetadata = isExtensibleByMetadata ? RT.get(RT.meta(target), name) : null;
    IFn function = fromMetadata != null ? (IFn) fromMetadata : findExtension(target);
    return function.applyTo(RT.cons(target, rest));
  }

  private Method findInterfaceMethod(int parameterCount) {
    for (Method method : interfaceMethods) {
      if (method.getParameterCount() == parameterCount) {
        return method;
      }
    }
    throw new ArityException(parameterCount + 1, name.toString());
  }

  private IFn findExtension(@Nullable Object target) {
    Class<?> type = target == null ? Void.class : target.getClass();
    IFn function = extensions.get(type);
    if (function == null) {
      Keyword key = Keyword.intern(null, name.getName());
      List<Class<?>> interfaces = DispatchTables.listExtendedInterfaces(protocol, type);
      function =
          (IFn)
              (interfaces.isEmpty()
                  ? BuiltIns.getCoreVar("find-protocol-method").invoke(protocol, key, target)
                  : DispatchTables.findExtension(protocol, selectInterface(interfaces), key));
      if (function == null) {
        throw new IllegalArgumentException(
            "No implementation of method: %s of protocol: %s found for class: %s"
                .formatted(key, protocolName, target == null ? "nil" : type.getName()));
      } else if (extensions.size() < MAX_CACHED_CLASS_COUNT) {
        extensions.put(type, function);
      }
    }
    return function;
  }

  /**
   * Selects as Clojure does. Among unrelated interfaces that depends on the caller's order, which a
   * call requests. Stored code cannot, and uses the order that it has.
   */
  private Class<?> selectInterface(List<Class<?>> interfaces) {
    Class<?> selected =
        interfaces.stream()
            .reduce((first, second) -> first.isAssignableFrom(second) ? second : first)
            .orElseThrow();
    if (!interfaces.stream().allMatch(other -> other.isAssignableFrom(selected))
        && !code.policy.isInStoredCode()) {
      code.requestClass(MissingClassError.EXTENSION_ORDER);
    }
    return selected;
  }
}
