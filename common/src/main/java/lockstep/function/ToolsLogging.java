package lockstep.function;

import clojure.lang.Keyword;
import clojure.lang.Namespace;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the part of {@code clojure.tools.logging} that its macros expand to. A server collects
 * the entries, and the caller writes them. The library is optional, so it is used by name.
 */
final class ToolsLogging {
  private static final String API = "clojure.tools.logging";
  private static final String IMPLEMENTATION = API + ".impl";
  private static final String FACTORY = "*logger-factory*";
  private static final List<Keyword> LEVELS =
      Stream.of("trace", "debug", "info", "warn", "error", "fatal").map(Keyword::intern).toList();
  private static final Map<String, Substitute.Kind> FUNCTIONS =
      Map.of(
          "#'" + API + "/log*", Substitute.Kind.WRITE_LOG,
          "#'" + IMPLEMENTATION + "/write!", Substitute.Kind.WRITE_LOG,
          "#'" + IMPLEMENTATION + "/enabled?", Substitute.Kind.IS_LOG_ENABLED,
          "#'" + IMPLEMENTATION + "/get-logger", Substitute.Kind.GET_LOGGER);

  /** A namespace and its logger on a server. It is no record, because it must not be stored. */
  static final class Logger {
    private final String name;
    private final List<?> disabledLevels;

    Logger(String name, List<?> disabledLevels) {
      this.name = name;
      this.disabledLevels = disabledLevels;
    }

    boolean isEnabled(Object level) {
      return !disabledLevels.contains(level);
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private ToolsLogging() {}

  static boolean isLoaded() {
    Namespace api = Namespace.find(Symbol.intern(API));
    Var factory = api == null ? null : api.findInternedVar(Symbol.intern(FACTORY));
    return factory != null && factory.hasRoot();
  }

  static boolean isFactoryVar(Var var) {
    return var.toString().equals("#'" + API + "/" + FACTORY);
  }

  static @Nullable Substitute findSubstitute(String printedVar) {
    Substitute.Kind kind = FUNCTIONS.get(printedVar);
    return kind == null ? null : Substitute.of(kind);
  }

  /**
   * Returns a function that reads the levels which this thread's logger of {@code namespace} omits.
   */
  static Supplier<List<Keyword>> createDisabledLevelReader(Object namespace) {
    Var factory = RT.var(API, FACTORY);
    Var getLogger = RT.var(IMPLEMENTATION, "get-logger");
    Var isEnabled = RT.var(IMPLEMENTATION, "enabled?");
    return () -> {
      Object logger = getLogger.invoke(factory.deref(), namespace);
      return LEVELS.stream()
          .filter(level -> !RT.booleanCast(isEnabled.invoke(logger, level)))
          .toList();
    };
  }

  /** Runs on a server, where the default factory is nil. */
  static Logger getLogger(LinkPolicy policy, @Nullable Object factory, Object name) {
    if (factory != null) {
      throw policy.refuseCall(
          "A logger factory other than the caller's *logger-factory* is refused. Bind that Var around the call.");
    }
    return name instanceof Logger logger ? logger : new Logger(String.valueOf(name), List.of());
  }

  static void writeEntry(
      Object name, Object level, @Nullable Throwable exception, @Nullable Object message) {
    if (isLoaded()) {
      Namespace namespace = Namespace.find(Symbol.intern(name.toString()));
      Object logger =
          RT.var(IMPLEMENTATION, "get-logger")
              .invoke(RT.var(API, FACTORY).deref(), namespace == null ? name : namespace);
      if (RT.booleanCast(RT.var(IMPLEMENTATION, "enabled?").invoke(logger, level))) {
        RT.var(API, "log*").invoke(logger, level, exception, message);
      }
    }
  }
}
