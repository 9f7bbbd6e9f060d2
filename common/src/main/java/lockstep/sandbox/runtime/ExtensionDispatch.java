package lockstep.sandbox.runtime;

import clojure.lang.AFunction;
import clojure.lang.IFn;
import clojure.lang.ILookup;
import clojure.lang.ISeq;
import clojure.lang.Keyword;
import clojure.lang.MethodImplCache;
import clojure.lang.MultiFn;
import clojure.lang.PersistentArrayMap;
import clojure.lang.RT;
import clojure.lang.Seqable;
import clojure.lang.Var;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lockstep.function.ExtensionPoints;
import lockstep.handle.HandlePrinter;
import lockstep.sandbox.guard.Guard;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link ExtensionPoints} of the isolated Clojure consult the running call's extensions,
 * so that a value which the application has extended never gets the built-in behaviour silently.
 */
final class ExtensionDispatch {
  private static final Keyword IMPLEMENTATIONS_KEY = Keyword.intern("impls");
  private static final IFn SUPERS = RT.var("clojure.core", "supers");

  private final List<MultiFn> multimethods = new ArrayList<>();
  private final List<AFunction> protocolFunctions = new ArrayList<>();

  /** Replaces the roots of the extension points. */
  ExtensionDispatch() {
    for (Var point : ExtensionPoints.MULTIMETHODS) {
      MultiFn multimethod = new Multimethod(point, (MultiFn) point.getRawRoot());
      multimethods.add(multimethod);
      point.bindRoot(multimethod);
    }
    for (Var point : ExtensionPoints.PROTOCOLS) {
      Map<?, ?> builders =
          (Map<?, ?>) RT.get(point.getRawRoot(), Keyword.intern("method-builders"));
      for (Object key : builders.keySet()) {
        Var method = (Var) key;
        AFunction original = (AFunction) method.getRawRoot();
        protocolFunctions.add(original);
        method.bindRoot(new ProtocolFunction(point, original));
      }
      Object protocol = point.getRawRoot();
      Object builtIns = RT.get(protocol, IMPLEMENTATIONS_KEY);
      point.bindRoot(RT.assoc(protocol, IMPLEMENTATIONS_KEY, new Implementations(point, builtIns)));
    }
  }

  /** Empties the dispatch caches that are keyed by class, which keep unloaded bundles alive. */
  void clearCaches() {
    // Removing a method that does not exist only resets the cache.
    multimethods.forEach(multimethod -> multimethod.removeMethod(new Object()));
    for (AFunction function : protocolFunctions) {
      MethodImplCache cache = function.__methodImplCache;
      function.__methodImplCache = new MethodImplCache(cache.sym, cache.protocol, cache.methodk);
    }
  }

  /**
   * Returns the application's function for {@code dispatchValue}, or null if the built-in one
   * applies. Refuses the call if the function was not shipped, or if only the client knows which of
   * the two applies.
   */
  private static @Nullable IFn findExtension(
      Var point, @Nullable Object dispatchValue, Map<?, ?> extensions, @Nullable Object builtIns) {
    String name = ExtensionPoints.getDispatchName(dispatchValue);
    Object extension = extensions.get(name);
    if (extension instanceof IFn function) {
      return function;
    } else if (extension != null) {
      throw createRefusal(point, name, extension);
    } else if (RT.get(builtIns, dispatchValue) == null && dispatchValue instanceof Class<?>) {
      for (Object supertype : RT.toArray(SUPERS.invoke(dispatchValue))) {
        String supertypeName = ExtensionPoints.getDispatchName(supertype);
        if (extensions.containsKey(supertypeName)) {
          throw createRefusal(
              point,
              supertypeName,
              "the value is a "
                  + name
                  + ", which only inherits it. Extend that class itself, or"
                  + " convert the value in the client");
        }
      }
    }
    return null;
  }

  private static Error createRefusal(Var point, String dispatchName, Object reason) {
    return Guard.refuse(
        "The application's extension of %s for %s is refused because %s."
            .formatted(point.sym, dispatchName, reason));
  }

  private static final class Multimethod extends MultiFn {
    private final Var point;

    Multimethod(Var point, MultiFn original) {
      super(
          point.sym.getName(),
          original.dispatchFn,
          original.defaultDispatchVal,
          original.hierarchy);
      this.point = point;
      ((Map<?, ?>) original.getMethodTable())
          .forEach((key, method) -> addMethod(key, (IFn) method));
      ((Map<?, ?>) original.getPreferTable())
          .forEach(
              (key, others) -> ((Iterable<?>) others).forEach(other -> preferMethod(key, other)));
    }

    @Override
    public @Nullable IFn getMethod(@Nullable Object dispatchValue) {
      if (dispatchValue instanceof Class<?> type && Handle.class.isAssignableFrom(type)) {
        return HandlePrinter.INSTANCE;
      }
      Map<?, ?> extensions = ExtensionPoints.findExtensions(point);
      IFn extension =
          extensions == null
              ? null
              : findExtension(point, dispatchValue, extensions, getMethodTable());
      return extension != null ? extension : super.getMethod(dispatchValue);
    }
  }

  /** What {@code satisfies?}, {@code extends?} and {@code extenders} see of a protocol. */
  private record Implementations(Var point, Object builtIns) implements ILookup, Seqable {
    @Override
    public @Nullable Object valAt(@Nullable Object type) {
      return valAt(type, null);
    }

    @Override
    public @Nullable Object valAt(@Nullable Object type, @Nullable Object notFound) {
      Map<?, ?> extensions = ExtensionPoints.findExtensions(point);
      return extensions != null && extensions.containsKey(ExtensionPoints.getDispatchName(type))
          ? PersistentArrayMap.EMPTY
          : RT.get(builtIns, type, notFound);
    }

    @Override
    public ISeq seq() {
      if (ExtensionPoints.findExtensions(point) != null) {
        throw createRefusal(point, "extenders", "only the client has the classes. List them there");
      }
      return RT.seq(builtIns);
    }
  }

  /** The built-in protocols have methods of one to three parameters. */
  @SuppressWarnings("serial")
  private static final class ProtocolFunction extends AFunction {
    private final Var point;
    private final AFunction original;
    private final Class<?> protocolInterface;

    ProtocolFunction(Var point, AFunction original) {
      this.point = point;
      this.original = original;
      this.protocolInterface =
          (Class<?>) RT.get(point.getRawRoot(), Keyword.intern("on-interface"));
    }

    private IFn selectFunction(@Nullable Object target) {
      Map<?, ?> extensions = ExtensionPoints.findExtensions(point);
      IFn extension =
          extensions == null || protocolInterface.isInstance(target)
              ? null
              : findExtension(
                  point,
                  target == null ? null : target.getClass(),
                  extensions,
                  RT.get(original.__methodImplCache.protocol, IMPLEMENTATIONS_KEY));
      return extension != null ? extension : original;
    }

    @Override
    public Object invoke(Object target) {
      return selectFunction(target).invoke(target);
    }

    @Override
    public Object invoke(Object target, Object first) {
      return selectFunction(target).invoke(target, first);
    }

    @Override
    public Object invoke(Object target, Object first, Object second) {
      return selectFunction(target).invoke(target, first, second);
    }
  }
}
