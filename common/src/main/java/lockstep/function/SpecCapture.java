package lockstep.function;

import clojure.lang.Delay;
import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import clojure.lang.PersistentTreeMap;
import clojure.lang.PersistentVector;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import lockstep.value.Reflection;
import lockstep.value.UnencodableValueException;
import org.jspecify.annotations.Nullable;

/**
 * Selects the specs of one bundle. The code of clojure.spec travels like the application's, with a
 * copy of its registry and without generators.
 */
final class SpecCapture {
  /** A definition that holds the specs of one namespace. */
  record Group(IPersistentMap specs) {}

  /**
   * A registry up to this size travels whole, because {@code s/keys} also checks the keys that it
   * does not name, and a stored validator cannot request their specs.
   */
  private static final int MAX_WHOLE_REGISTRY_SIZE = 512;

  private static final String NAMESPACE = "clojure.spec.alpha";
  private static final Keyword OPERATOR_KEY = Keyword.intern(NAMESPACE, "op");
  private static final Keyword GENERATOR_KEY = Keyword.intern(NAMESPACE, "gfn");
  private static final Keyword ID_KEY = Keyword.intern("id");
  private static final Field DELAY_FUNCTION = Reflection.getField(Delay.class, "fn");
  private static final Substitute GENERATOR =
      Substitute.of(
          Substitute.Kind.REFUSING_FUNCTION,
          "A generator of clojure.spec is refused because it loads test.check. Generate the values in the client.");

  private final Function<Group, @Nullable String> refusalFinder;
  private final Map<String, IPersistentMap> unselectedSpecs = new TreeMap<>();
  private final boolean isWhole;
  private IPersistentMap omissions = PersistentTreeMap.EMPTY;

  /** {@code refusalFinder} returns why a group cannot be shipped, or null. */
  SpecCapture(Map<?, ?> registry, Function<Group, @Nullable String> refusalFinder) {
    this.refusalFinder = refusalFinder;
    int applicationSpecCount = 0;
    for (Map.Entry<?, ?> entry : registry.entrySet()) {
      String reason = "it describes a function. Check that in the client.";
      if (entry.getKey() instanceof Keyword name) {
        reason = null;
        String namespace = name.getNamespace();
        applicationSpecCount += isApplicationNamespace(namespace) ? 1 : 0;
        unselectedSpecs.put(
            namespace,
            unselectedSpecs
                .getOrDefault(namespace, PersistentTreeMap.EMPTY)
                .assoc(name, entry.getValue()));
      }
      omissions = omissions.assoc(entry.getKey().toString(), reason);
    }
    isWhole = applicationSpecCount <= MAX_WHOLE_REGISTRY_SIZE;
  }

  private static boolean isApplicationNamespace(String namespace) {
    return !namespace.startsWith("clojure.");
  }

  /** Returns the further groups for code whose keywords have {@code keywordNamespaces}. */
  List<Group> selectGroups(Set<String> keywordNamespaces) {
    List<Group> groups = new ArrayList<>();
    for (Map.Entry<String, IPersistentMap> entry : new TreeMap<>(unselectedSpecs).entrySet()) {
      String namespace = entry.getKey();
      if (keywordNamespaces.contains(namespace) || (isWhole && isApplicationNamespace(namespace))) {
        unselectedSpecs.remove(namespace);
        groups.add(selectShippableSpecs(entry.getValue()));
      }
    }
    return groups;
  }

  /** A spec that cannot be shipped fails only the calls that use it. */
  private Group selectShippableSpecs(IPersistentMap specs) {
    boolean areAllShippable = refusalFinder.apply(new Group(specs)) == null;
    IPersistentMap selected = specs;
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) specs).entrySet()) {
      Object name = entry.getKey();
      String refusal =
          areAllShippable
              ? null
              : refusalFinder.apply(
                  new Group(PersistentTreeMap.EMPTY.assoc(name, entry.getValue())));
      if (refusal == null) {
        omissions = omissions.without(name.toString());
      } else {
        omissions = omissions.assoc(name.toString(), refusal);
        selected = selected.without(name);
      }
    }
    return new Group(selected);
  }

  Substitute createRegistry(List<Group> groups) {
    return Substitute.of(Substitute.Kind.SPEC_REGISTRY, PersistentVector.create(groups), omissions);
  }

  static boolean isRegistryVar(Var var) {
    return var.toString().equals("#'" + NAMESPACE + "/registry-ref");
  }

  static @Nullable Substitute findSubstitute(String printedVar) {
    return printedVar.startsWith("#'clojure.spec.gen.alpha/") ? GENERATOR : null;
  }

  /**
   * Replaces {@code res}, which resolves symbols, with the rest of what it does. Outside macros it
   * gets only qualified symbols and {@code fn}. Returns null for any other Var.
   */
  static @Nullable Object findReplacementRoot(Var var) {
    if (!var.toString().equals("#'" + NAMESPACE + "/res")) {
      return null;
    }
    Object qualifier =
        BuiltIns.getCoreVar("partial")
            .invoke(
                RT.var("clojure.walk", "postwalk-replace"),
                RT.map(Symbol.intern("fn"), Symbol.intern("clojure.core/fn")));
    return BuiltIns.getCoreVar("comp").invoke(qualifier, RT.var(NAMESPACE, "unfn"));
  }

  static boolean isSpecClass(Class<?> type) {
    return type.getName().startsWith(NAMESPACE + "$");
  }

  /** Returns what travels for a field of a spec. The random {@code id} serves only generators. */
  static @Nullable Object convertField(String name, @Nullable Object value) {
    if (name.equals("gfn") || name.equals("id")) {
      return null;
    }
    return value instanceof Delay delay ? copyDelay(delay) : value;
  }

  /** As {@link #convertField}, for the maps that represent regex specs. */
  static Object convertRegexSpec(Object value) {
    return (value instanceof PersistentArrayMap || value instanceof PersistentHashMap)
            && ((IPersistentMap) value).containsKey(OPERATOR_KEY)
        ? ((IPersistentMap) value).without(GENERATOR_KEY).without(ID_KEY)
        : value;
  }

  /**
   * A spec resolves the specs that it names in a delay. Realizing the original before they are all
   * defined would make it fail for good.
   */
  private static Delay copyDelay(Delay delay) {
    Object function = Reflection.getValue(DELAY_FUNCTION, delay);
    if (function == null) {
      return delay;
    }
    Object[] locals =
        ClassLayout.listDeclaredFields(function.getClass()).stream()
            .map(
                field ->
                    Reflection.getValue(
                        Reflection.getField(function.getClass(), field.getName()), function))
            .toArray();
    if (Arrays.asList(locals).contains(null)) {
      // The function clears its locals while another thread runs it.
      return delay;
    }
    try {
      Delay copy = new Delay((IFn) function.getClass().getConstructors()[0].newInstance(locals));
      copy.deref();
      return copy;
    } catch (Exception e) {
      throw new UnencodableValueException(String.valueOf(e.getMessage()), e);
    }
  }
}
