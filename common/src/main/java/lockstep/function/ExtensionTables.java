package lockstep.function;

import clojure.lang.IPersistentMap;
import clojure.lang.IRecord;
import clojure.lang.Keyword;
import clojure.lang.MultiFn;
import clojure.lang.PersistentTreeMap;
import clojure.lang.RT;
import clojure.lang.Var;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * What the application has added to the {@link ExtensionPoints}, as of one moment. Each table is
 * the root of an anonymous Var, so it travels once, in the bundle.
 */
final class ExtensionTables {
  private static final Keyword IMPLEMENTATIONS_KEY = Keyword.intern("impls");

  /** The top-level anonymous functions of Clojure's own namespaces. */
  private static final Pattern CLOJURE_METHOD_CLASS =
      Pattern.compile("clojure\\.[\\w.]+\\$(eval\\d+\\$)?(fn__\\d+|print_\\w+)");

  /** The built-in functions that can print a value that they are given. */
  private static final Set<String> PRINTING_FUNCTIONS =
      Set.of(
          "clojure.core/format",
          "clojure.core/pr",
          "clojure.core/pr-str",
          "clojure.core/print",
          "clojure.core/print-ctor",
          "clojure.core/print-dup",
          "clojure.core/print-method",
          "clojure.core/print-simple",
          "clojure.core/print-str",
          "clojure.core/printf",
          "clojure.core/println",
          "clojure.core/println-str",
          "clojure.core/prn",
          "clojure.core/prn-str",
          "clojure.core/str",
          "clojure.string/escape",
          "clojure.string/join");

  private static final String PROTOCOL_REASON =
      "extend-type on a built-in protocol is not shipped. Implement the protocol inside the"
          + " defrecord, or convert the value in the client";
  private static final String UNREACHED_REASON =
      "it is shipped only with code that names str or a printing function. Use str or pr-str";
  private static final String AMBIGUITY_REASON =
      "several methods match. Choose one with prefer-method";
  private static final String DEFTYPE_REASON =
      "methods for a deftype or a Java class are not shipped. Print the value in the client";

  private static final Var HIERARCHY = BuiltIns.getCoreVar("global-hierarchy");

  private final Object[] sources = readSources();
  private final Object hierarchy = HIERARCHY.getRawRoot();
  private final Consumer<Object> checkShippable;

  /** The records that an extension of an interface can apply to; null if there is no such one. */
  private @Nullable List<Class<?>> recordClasses;

  private final boolean hasProtocolExtension;

  /** Holds only reasons, for calls that are not expected to print. Null if it would be empty. */
  private final @Nullable Var refusingTable;

  private volatile @Nullable Var printingTable;

  /** {@code checkShippable} throws if the function that it is given cannot be shipped. */
  ExtensionTables(Consumer<Object> checkShippable) {
    this.checkShippable = checkShippable;
    IPersistentMap table = buildTable(false);
    refusingTable = table.count() == 0 ? null : Var.create(table);
    hasProtocolExtension =
        ExtensionPoints.PROTOCOLS.stream().anyMatch(var -> table.containsKey(var.sym.getName()));
  }

  static boolean isPrintingFunction(String qualifiedName) {
    return PRINTING_FUNCTIONS.contains(qualifiedName);
  }

  private static Object[] readSources() {
    Object[] sources =
        new Object[2 * ExtensionPoints.MULTIMETHODS.size() + ExtensionPoints.PROTOCOLS.size()];
    Arrays.setAll(sources, ExtensionTables::readSource);
    return sources;
  }

  /** Returns an immutable object that an extension replaces: a protocol or a table. */
  private static Object readSource(int index) {
    int tableCount = 2 * ExtensionPoints.MULTIMETHODS.size();
    return index < tableCount
        ? readTable((MultiFn) ExtensionPoints.MULTIMETHODS.get(index / 2).getRawRoot(), index % 2)
        : ExtensionPoints.PROTOCOLS.get(index - tableCount).getRawRoot();
  }

  private static Object readTable(MultiFn multimethod, int tableIndex) {
    return tableIndex == 0 ? multimethod.getMethodTable() : multimethod.getPreferTable();
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent() {
    for (int index = 0; index < sources.length; index++) {
      if (readSource(index) != sources[index]) {
        return false;
      }
    }
    return hierarchy == HIERARCHY.getRawRoot()
        && (recordClasses == null || recordClasses == ApplicationClasses.listRecordClasses());
  }

  /** Returns the table that a call needs, or null. A call of a few built-ins often needs none. */
  @Nullable Var selectTable(boolean hasBundle, boolean namesPrintingFunction) {
    if (refusingTable == null || !namesPrintingFunction) {
      return hasBundle || hasProtocolExtension ? refusingTable : null;
    }
    if (printingTable == null) {
      printingTable = Var.create(buildTable(true));
    }
    return printingTable;
  }

  private IPersistentMap buildTable(boolean includesFunctions) {
    IPersistentMap table = PersistentTreeMap.EMPTY;
    for (Var point : ExtensionPoints.MULTIMETHODS) {
      MultiFn multimethod = (MultiFn) point.getRawRoot();
      for (Object dispatchValue :
          addDerivedValues(listExtendedValues((Map<?, ?>) multimethod.getMethodTable()))) {
        Object method = findMethod(multimethod, dispatchValue);
        if (method == null) {
          table = addEntry(table, point, dispatchValue, AMBIGUITY_REASON);
        } else if (isApplicationFunction(method)) {
          Object entry =
              includesFunctions ? captureMethod(dispatchValue, method) : UNREACHED_REASON;
          table = addEntry(table, point, dispatchValue, entry);
        }
      }
    }
    for (Var point : ExtensionPoints.PROTOCOLS) {
      if (RT.get(point.getRawRoot(), IMPLEMENTATIONS_KEY) instanceof Map<?, ?> implementations) {
        for (Object type : listExtendedValues(implementations)) {
          table = addEntry(table, point, type, PROTOCOL_REASON);
        }
      }
    }
    return table;
  }

  private static @Nullable Object findMethod(MultiFn multimethod, @Nullable Object dispatchValue) {
    try {
      return multimethod.getMethod(dispatchValue);
    } catch (IllegalArgumentException ambiguousDispatch) {
      return null;
    }
  }

  /**
   * Returns the dispatch values that have a function of the application, and the records that
   * inherit from them. A server may lack a record's interfaces.
   */
  private List<@Nullable Object> listExtendedValues(Map<?, ?> methodTable) {
    List<@Nullable Object> values = new ArrayList<>();
    methodTable.forEach(
        (dispatchValue, implementation) -> {
          if (isApplicationFunction(implementation)) {
            addDispatchValue(values, dispatchValue);
          }
        });
    return values;
  }

  /**
   * Adds the tags and classes that {@code derive} has made descendants of {@code dispatchValues}.
   */
  private List<@Nullable Object> addDerivedValues(List<@Nullable Object> dispatchValues) {
    List<@Nullable Object> values = new ArrayList<>(dispatchValues);
    Object descendants = RT.get(hierarchy, Keyword.intern("descendants"));
    for (Object parent : dispatchValues) {
      for (Object child : RT.toArray(RT.get(descendants, parent))) {
        addDispatchValue(values, child);
      }
    }
    return values;
  }

  private void addDispatchValue(List<@Nullable Object> values, @Nullable Object dispatchValue) {
    if (!(dispatchValue instanceof Class<?> type)) {
      values.add(dispatchValue);
    } else if (!Handle.class.isAssignableFrom(type) && !ApplicationClasses.isRedefined(type)) {
      values.add(type);
      if (!Modifier.isFinal(type.getModifiers())) {
        List<Class<?>> records = ApplicationClasses.listRecordClasses();
        recordClasses = records;
        records.stream().filter(type::isAssignableFrom).forEach(values::add);
      }
    }
  }

  /** {@code implementation} is a function, or the method map of a protocol. */
  private static boolean isApplicationFunction(Object implementation) {
    return implementation instanceof Map<?, ?> methods
        ? methods.values().stream().anyMatch(ExtensionTables::isApplicationFunction)
        : !CLOJURE_METHOD_CLASS.matcher(implementation.getClass().getName()).matches();
  }

  /** Returns {@code method}, or why it is not shipped. One that is never called must do no harm. */
  private Object captureMethod(@Nullable Object dispatchValue, Object method) {
    if (dispatchValue instanceof Class<?> type
        && !(IRecord.class.isAssignableFrom(type) || type.isRecord() || type.isEnum())
        && !BuiltIns.isBuiltInClass(type)) {
      return DEFTYPE_REASON;
    }
    try {
      checkShippable.accept(method);
      return method;
    } catch (RuntimeException e) {
      return "it cannot be shipped: " + e.getMessage();
    }
  }

  private static IPersistentMap addEntry(
      IPersistentMap table, Var point, @Nullable Object dispatchValue, Object entry) {
    String pointName = point.sym.getName();
    IPersistentMap extensions = (IPersistentMap) table.valAt(pointName, PersistentTreeMap.EMPTY);
    return table.assoc(
        pointName, extensions.assoc(ExtensionPoints.getDispatchName(dispatchValue), entry));
  }
}
