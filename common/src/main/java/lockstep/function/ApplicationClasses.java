package lockstep.function;

import clojure.lang.DynamicClassLoader;
import clojure.lang.IPersistentMap;
import clojure.lang.IRecord;
import clojure.lang.Namespace;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.value.Reflection;
import org.jspecify.annotations.Nullable;

/** Finds the classes of the application that this process runs. */
final class ApplicationClasses {
  private static final Set<String> STANDARD_RECORD_INTERFACES =
      Set.of(
          "clojure.lang.IHashEq",
          "clojure.lang.IKeywordLookup",
          "clojure.lang.ILookup",
          "clojure.lang.IObj",
          "clojure.lang.IPersistentMap",
          "clojure.lang.IRecord",
          "java.io.Serializable",
          "java.util.Map");

  private static final ClassValue<Boolean> HAS_BEHAVIOR =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return !BuiltIns.isBuiltInClass(type)
              && (!IRecord.class.isAssignableFrom(type)
                  || Arrays.stream(type.getInterfaces())
                      .anyMatch(parent -> !STANDARD_RECORD_INTERFACES.contains(parent.getName()))
                  || Arrays.stream(type.getDeclaredMethods())
                      .anyMatch(method -> method.getName().equals("toString")));
        }
      };

  /** Sees the latest definition of each class that the Clojure compiler generated. */
  private static final ClassLoader LOADER = new DynamicClassLoader(RT.baseLoader());

  private static volatile List<WeakReference<ClassLoader>> callerLoaders = List.of();

  private static final Map<?, ?> NAMESPACES =
      (Map<?, ?>)
          Reflection.getRequiredValue(Reflection.getField(Namespace.class, "namespaces"), null);

  /** The mappings of each namespace, and the record classes that they name. */
  private record Scan(
      int varRevision, List<IPersistentMap> mappings, List<Class<?>> recordClasses) {}

  private static volatile Scan lastScan = new Scan(Var.rev - 1, List.of(), List.of());

  /** Exceeds the increments of {@link Var#rev} that concurrent definitions can have lost. */
  private static final int REVISION_GAP = (1 << 20) + 1;

  private static final String FACTORY_PREFIX = "map->";

  /** The latest class of each record that a scan has found. Guarded by the class's monitor. */
  private static final Map<Namespace, Map<String, Class<?>>> RECORDS_BY_NAMESPACE = new HashMap<>();

  private ApplicationClasses() {}

  /**
   * Makes {@link #findClass} also search the loaders of the code on this thread's stack. That of a
   * program which runs from its source file, or of a plugin, is not the context class loader.
   */
  static synchronized void addCallerLoaders() {
    Set<ClassLoader> loaders = new LinkedHashSet<>();
    StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .forEach(frame -> loaders.add(frame.getDeclaringClass().getClassLoader()));
    loaders.add(Thread.currentThread().getContextClassLoader());
    callerLoaders.forEach(reference -> loaders.add(reference.get()));
    for (ClassLoader searched = LOADER; searched != null; searched = searched.getParent()) {
      loaders.remove(searched);
    }
    loaders.removeIf(loader -> loader == null || loader instanceof DynamicClassLoader);
    callerLoaders = loaders.stream().map(WeakReference::new).toList();
  }

  /** Returns the latest application class {@code name} without initializing it, or null. */
  static @Nullable Class<?> findClass(String name) {
    Class<?> type = findClass(name, LOADER);
    for (WeakReference<ClassLoader> reference : callerLoaders) {
      ClassLoader loader = reference.get();
      type = type == null && loader != null ? findClass(name, loader) : type;
    }
    return type;
  }

  private static @Nullable Class<?> findClass(String name, ClassLoader loader) {
    try {
      Class<?> type = loader.loadClass(name);
      return BuiltIns.isBuiltInClass(type) && !Throwable.class.isAssignableFrom(type) ? null : type;
    } catch (ClassNotFoundException | LinkageError | SecurityException e) {
      return null;
    }
  }

  /** Returns whether loading a namespace again has replaced {@code type}. */
  static boolean isRedefined(Class<?> type) {
    Class<?> latest =
        type.getClassLoader() instanceof DynamicClassLoader || IRecord.class.isAssignableFrom(type)
            ? findClass(type.getName())
            : null;
    return latest != null && latest != type;
  }

  /**
   * Returns the class to ship with an instance of the record, enum or array {@code type}, or null
   * if a server treats the instance correctly without it.
   */
  static @Nullable Class<?> findClassWithBehavior(Class<?> type) {
    boolean isArray = type.isArray();
    while (type.isArray()) {
      type = type.getComponentType();
    }
    if (isArray ? BuiltIns.isBuiltInClass(type) || type.isHidden() : !HAS_BEHAVIOR.get(type)) {
      return null;
    }
    Class<?> latest =
        type.getClassLoader() instanceof DynamicClassLoader ? findClass(type.getName()) : null;
    return latest == null ? type : latest;
  }

  /**
   * Returns the Clojure record classes that any namespace defines, sorted by name. The result is
   * the same list object until they change.
   *
   * <p>{@code defrecord} defines the factory functions after its class, also in compiled code, and
   * each definition of a Var increments {@link Var#rev}. No other event adds to the result, since a
   * record stays in it, whatever {@code ns-unmap} and {@code import} do, while its namespace
   * exists.
   */
  static List<Class<?>> listRecordClasses() {
    Scan scan = lastScan;
    return scan.varRevision() == Var.rev && scan.mappings().size() == NAMESPACES.size()
        ? scan.recordClasses()
        : updateScan();
  }

  /**
   * Clojure increments {@link Var#rev} without a lock, so a racing definition can set it back to
   * any value that follows one that it has had. This skips to a value whose predecessor it has
   * never had, to which it therefore cannot return. Clojure itself never reads it otherwise.
   */
  private static int reserveRevision() {
    int previous = lastScan.varRevision();
    int reserved = previous + Math.max(0, Var.rev - previous) + REVISION_GAP;
    Var.rev = reserved;
    return reserved;
  }

  private static synchronized List<Class<?>> updateScan() {
    int varRevision = reserveRevision();
    List<IPersistentMap> allMappings = new ArrayList<>();
    List<Namespace> namespaces = NAMESPACES.values().stream().map(Namespace.class::cast).toList();
    Scan previous = lastScan;
    boolean isChanged = namespaces.size() != previous.mappings().size();
    for (Namespace namespace : namespaces) {
      IPersistentMap mappings = namespace.getMappings();
      isChanged = isChanged || mappings != previous.mappings().get(allMappings.size());
      allMappings.add(mappings);
    }
    List<Class<?>> recordClasses =
        isChanged ? scanNamespaces(namespaces) : previous.recordClasses();
    lastScan =
        new Scan(
            varRevision,
            allMappings,
            recordClasses.equals(previous.recordClasses())
                ? previous.recordClasses()
                : recordClasses);
    return lastScan.recordClasses();
  }

  private static List<Class<?>> scanNamespaces(List<Namespace> namespaces) {
    RECORDS_BY_NAMESPACE.keySet().retainAll(Set.copyOf(namespaces));
    List<Class<?>> recordClasses = new ArrayList<>();
    for (Namespace namespace : namespaces) {
      Map<String, Class<?>> records =
          RECORDS_BY_NAMESPACE.computeIfAbsent(namespace, unused -> new HashMap<>());
      addRecordClasses(namespace, records);
      recordClasses.addAll(records.values());
    }
    recordClasses.sort(Comparator.comparing(Class::getName));
    return recordClasses;
  }

  /** Finds a record by its class or, if {@code ns-unmap} has removed that, by its factory. */
  private static void addRecordClasses(Namespace namespace, Map<String, Class<?>> records) {
    String packageName = namespace.name.getName().replace('-', '_');
    for (Object entry : namespace.getMappings()) {
      Object value = ((Map.Entry<?, ?>) entry).getValue();
      if (value instanceof Var var
          && namespace.equals(var.ns)
          && var.sym.getName().startsWith(FACTORY_PREFIX)) {
        String simpleName = var.sym.getName().substring(FACTORY_PREFIX.length());
        boolean isImported = namespace.getMapping(Symbol.intern(simpleName)) instanceof Class;
        value = isImported ? null : findClass(packageName + "." + simpleName);
      }
      if (value instanceof Class<?> type
          && type.getPackageName().equals(packageName)
          && IRecord.class.isAssignableFrom(type)) {
        records.put(type.getName(), type);
      }
    }
  }
}
