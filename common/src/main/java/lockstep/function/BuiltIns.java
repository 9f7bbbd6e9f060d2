package lockstep.function;

import clojure.lang.Compiler;
import clojure.lang.Fn;
import clojure.lang.Keyword;
import clojure.lang.Namespace;
import clojure.lang.PersistentList;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lockstep.value.Reflection;
import org.jspecify.annotations.Nullable;

/** Tells the code that every server has, which travels by name, from the code that is shipped. */
final class BuiltIns {
  /** A built-in dynamic Var that changes the results of allowed functions. */
  record Setting(Var var, @Nullable Object defaultValue) {}

  /** Bound during a call to the Var that holds its table; see {@link ExtensionTables}. */
  static final Var EXTENSION_TABLE = Var.create(null).setDynamic();

  static final long EXTENSION_TABLE_SETTING_INDEX = 0;

  /**
   * In a sandbox, holds {@link OmittedBindings#listDigests} of the running call. It is never
   * stored.
   */
  static final Var OMITTED_BINDINGS = Var.create(List.of()).setDynamic();

  /** Stands for {@link #OMITTED_BINDINGS} among the bindings of a payload. */
  static final Long OMITTED_BINDINGS_KEY = -1L;

  /** Gives a thread's bindings without {@link Var#getThreadBindings}, which builds a map. */
  static final Field FRAME_BINDINGS =
      Reflection.getField(Var.getThreadBindingFrame().getClass(), "bindings");

  /** A call carries the settings that differ from their default. The indexes are in the format. */
  static final List<Setting> SETTINGS =
      List.of(
          new Setting(EXTENSION_TABLE, null),
          new Setting(getCoreVar("*math-context*"), null),
          new Setting(getCoreVar("*print-dup*"), false),
          new Setting(getCoreVar("*print-length*"), null),
          new Setting(getCoreVar("*print-level*"), null),
          new Setting(getCoreVar("*print-meta*"), false),
          new Setting(getCoreVar("*print-namespace-maps*"), false),
          new Setting(getCoreVar("*print-readably*"), true),
          new Setting(getCoreVar("*assert*"), true),
          new Setting(getCoreVar("*flush-on-newline*"), true));

  /** These read the global hierarchy, so they travel together with the client's. */
  static final List<Var> HIERARCHY_VARS =
      List.of(
          getCoreVar("isa?"),
          getCoreVar("parents"),
          getCoreVar("ancestors"),
          getCoreVar("descendants"));

  private static final Set<String> NAMESPACES =
      Set.of(
          "clojure.core",
          "clojure.core.protocols",
          "clojure.math",
          "clojure.set",
          "clojure.string",
          "clojure.walk");

  /** These hold plain data, which travels by value because its redefinition cannot be detected. */
  private static final Set<String> DATA_VAR_NAMES =
      Set.of("E", "PI", "char-escape-string", "char-name-string");

  private static final Keyword PARAMETER_LISTS_KEY = Keyword.intern("arglists");

  private static final Set<String> CLOJURE_PACKAGES =
      Set.of("clojure.lang", "clojure.core", "clojure.core.protocols");

  /** Excludes the client's classes, which have the same code source as these in an uberjar. */
  private static final Pattern SERVER_CLASS_NAME =
      Pattern.compile("lockstep\\.(function|handle|protocol|sandbox|value|wire)\\.");

  private static final Pattern FUNCTION_CLASS_NAME =
      Pattern.compile("([^$]+)\\$([^$]+?)(__\\d+)?(\\$.*)?");

  /** The Var of a built-in function. Its {@code name} is a keyword, which encodes quickly. */
  record BuiltInFunction(Var var, Keyword name) {
    boolean readsHierarchy() {
      return HIERARCHY_VARS.contains(var);
    }
  }

  private static final ClassValue<Optional<BuiltInFunction>> FUNCTIONS =
      new ClassValue<>() {
        @Override
        protected Optional<BuiltInFunction> computeValue(Class<?> type) {
          return Optional.ofNullable(findDefiningVar(type))
              .map(var -> new BuiltInFunction(var, getName(var)));
        }
      };

  private static final ClassValue<Boolean> IS_BUILT_IN =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return computeIsBuiltIn(type);
        }
      };

  private BuiltIns() {}

  static Var getCoreVar(String name) {
    return RT.var("clojure.core", name);
  }

  static Keyword getName(Var var) {
    return Keyword.intern(var.ns.name.getName(), var.sym.getName());
  }

  /** Returns whether servers have {@code type} under the same name. No closure class qualifies. */
  static boolean isBuiltInClass(Class<?> type) {
    return IS_BUILT_IN.get(type);
  }

  private static boolean computeIsBuiltIn(Class<?> type) {
    if (type.isArray()) {
      return isBuiltInClass(type.getComponentType());
    }
    ClassLoader loader = type.getClassLoader();
    if (loader == null || loader == ClassLoader.getPlatformClassLoader()) {
      return true;
    } else if (SERVER_CLASS_NAME.matcher(type.getName()).lookingAt()) {
      // On a server neither class has a code source, and only the loaders differ.
      return loader == BuiltIns.class.getClassLoader()
          && Objects.equals(
              type.getProtectionDomain().getCodeSource(),
              BuiltIns.class.getProtectionDomain().getCodeSource());
    }
    return loader == RT.class.getClassLoader()
        && CLOJURE_PACKAGES.contains(type.getPackageName())
        && !ClassLayout.isClosure(type);
  }

  /** Returns whether {@code var} travels by name: it is public, built in and not redefined. */
  static boolean isBuiltInVar(Var var) {
    if (var.ns == null
        || !NAMESPACES.contains(var.ns.name.getName())
        || !var.isPublic()
        || HIERARCHY_VARS.contains(var)) {
      return false;
    }
    Object root = var.getRawRoot();
    // RT itself implements in-ns and load-file, which are no instances of Fn.
    if (var.isMacro()
        || var.isDynamic()
        || (root != null && root.getClass().getName().startsWith("clojure.lang.RT$"))) {
      return true;
    } else if (!(root instanceof Fn)) {
      // A Var that was defined as a function keeps its parameter lists when it is redefined.
      return RT.get(var.meta(), PARAMETER_LISTS_KEY) == null
          && !DATA_VAR_NAMES.contains(var.sym.getName());
    }
    BuiltInFunction function = findFunction(root.getClass());
    return function != null && function.var() == var;
  }

  /** Returns the public built-in function that {@code type} implements, or null. */
  static @Nullable BuiltInFunction findFunction(Class<?> type) {
    return FUNCTIONS.get(type).orElse(null);
  }

  private static @Nullable Var findDefiningVar(Class<?> type) {
    if (type.isInstance(PersistentList.creator)
        && type.getEnclosingClass() == PersistentList.class) {
      return getCoreVar("list"); // The one function that Clojure implements in Java.
    }
    Matcher matcher = FUNCTION_CLASS_NAME.matcher(type.getName());
    if (!matcher.matches() || !NAMESPACES.contains(matcher.group(1))) {
      return null;
    }
    Namespace namespace = Namespace.findOrCreate(Symbol.intern(matcher.group(1)));
    if (matcher.group(2).equals("fn")) {
      // The function was defined inside another form, so its class is not named after its Var.
      for (Object mapping : RT.seqToArray(RT.vals(namespace.getMappings()))) {
        if (mapping instanceof Var var
            && var.ns == namespace
            && var.isPublic()
            && type.isInstance(var.getRawRoot())) {
          return var;
        }
      }
      return null;
    }
    Var var = namespace.findInternedVar(Symbol.intern(null, Compiler.demunge(matcher.group(2))));
    return matcher.group(4) == null && var != null && var.isPublic() ? var : null;
  }
}
