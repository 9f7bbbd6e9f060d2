package lockstep.sandbox.runtime;

import clojure.lang.AFunction;
import clojure.lang.IFn;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.io.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import lockstep.function.CallerOutputs;
import lockstep.function.verifier.VarAllowlist;
import lockstep.function.verifier.VerificationException;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.RepeatableRandom;
import org.jspecify.annotations.Nullable;

/** The isolated copy of Clojure, which the one instance of this class sets up. */
final class ClojureRuntime {
  private final Map<String, Var> allowedVars = new HashMap<>();
  private final ExtensionDispatch extensionDispatch;

  /**
   * Avoids {@code RT.init}, which would load {@code user.clj} and start socket servers.
   *
   * @param outputSink receives each tap, and returns whether it had room
   */
  ClojureRuntime(Predicate<List<?>> outputSink) {
    IFn require = RT.var("clojure.core", "require");
    for (String name : List.of("clojure.string", "clojure.set", "clojure.walk", "clojure.math")) {
      require.invoke(Symbol.intern(name));
    }
    for (String name : VarAllowlist.getAllowedNames()) {
      Var variable = Var.find(Symbol.intern(name));
      if (variable != null) {
        allowedVars.put(name, variable);
      }
    }
    extensionDispatch = new ExtensionDispatch();
    // The context class loader of an event loop would resolve names outside the sandbox.
    RT.var("clojure.core", "*use-context-classloader*").bindRoot(false);
    RT.var("clojure.core", "gensym").bindRoot(new Gensym());
    RT.var("clojure.core", "tap>").bindRoot(new Tap(outputSink));
    for (String name : List.of("derive", "underive")) {
      Var variable = RT.var("clojure.core", name);
      variable.bindRoot(new HierarchyUpdate(name, (IFn) variable.getRawRoot()));
    }
    RT.OUT.bindRoot(new RefusingWriter());
    RT.ERR.bindRoot(new RefusingWriter());
  }

  Var resolveVar(String name) {
    Var variable = allowedVars.get(name);
    if (variable == null) {
      VarAllowlist.requireAllowed(name, "");
      throw new VerificationException(
          "", name + " is missing from the server's Clojure. Run the server with Clojure 1.12.");
    }
    return variable;
  }

  /** Empties the dispatch caches that are keyed by class, which keep unloaded bundles alive. */
  void clearDispatchCaches() {
    extensionDispatch.clearCaches();
  }

  /** Numbers symbols with 63 bits from the run's random stream, instead of a shared counter. */
  @SuppressWarnings("serial")
  private static final class Gensym extends AFunction {
    @Override
    public Object invoke() {
      return invoke("G__");
    }

    @Override
    public Object invoke(@Nullable Object prefix) {
      long number = RepeatableRandom.getRandom().nextLong(Long.MAX_VALUE);
      return Symbol.intern(Objects.toString(prefix, "") + number);
    }
  }

  @SuppressWarnings("serial")
  private static final class Tap extends AFunction {
    private final Predicate<List<?>> outputSink;

    Tap(Predicate<List<?>> outputSink) {
      this.outputSink = outputSink;
    }

    @Override
    public Object invoke(@Nullable Object value) {
      return outputSink.test(CallerOutputs.createTap(value));
    }
  }

  /** {@code derive} or {@code underive}, without the arity that changes the global hierarchy. */
  @SuppressWarnings("serial")
  private static final class HierarchyUpdate extends AFunction {
    private final String name;
    private final IFn original;

    HierarchyUpdate(String name, IFn original) {
      this.name = name;
      this.original = original;
    }

    @Override
    public Object invoke(Object tag, Object parent) {
      throw Guard.refuse(
          "clojure.core/"
              + name
              + " without a hierarchy is refused because it changes the global hierarchy, which other calls share. Pass a hierarchy, or call it in the client.");
    }

    @Override
    public Object invoke(Object hierarchy, Object tag, Object parent) {
      return original.invoke(hierarchy, tag, parent);
    }
  }

  /** The root of {@code *out*} and {@code *err*}, so that printing works only into a string. */
  private static final class RefusingWriter extends Writer {
    @Override
    public void write(char[] characters, int offset, int length) {
      throw Guard.refuse(
          "Printing is refused because it performs I/O. Return the value and print it in the"
              + " client, or use with-out-str.");
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}
