package lockstep.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import clojure.lang.Namespace;
import clojure.lang.Var;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.value.Reflection;
import org.jspecify.annotations.Nullable;

/** Finds the dynamic Vars of a linked bundle that one of its functions may read. Thread-safe. */
final class ReachableVars {
  private final LinkedCode code;

  /** Each class file as text, which contains the names of the classes that it uses. */
  private final Map<Class<?>, String> classFiles = new HashMap<>();

  /** The results for classes and Vars, which may hold large tables. */
  private final Map<Object, Set<Var>> varsByDefinition = new ConcurrentHashMap<>();

  ReachableVars(LinkedCode code, List<Bundle.ShippedClass> classes) {
    this.code = code;
    classes.forEach(
        type -> classFiles.put(code.findClass(type.name()), new String(type.bytes(), UTF_8)));
  }

  /** Includes the Vars that this thread's bindings reach, and the methods of its arguments. */
  Set<Var> findDynamicVars(Object function) {
    List<@Nullable Object> roots = new ArrayList<>(List.of(function));
    classFiles.keySet().stream().filter(LinkedCode::isRecordClass).forEach(roots::add);
    return searchGraph(roots, /* isCall= */ true);
  }

  private Set<Var> searchGraph(List<@Nullable Object> roots, boolean isCall) {
    Set<Var> vars = new HashSet<>();
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    List<@Nullable Object> pending = new ArrayList<>(roots);
    while (!pending.isEmpty()) {
      Object value = pending.remove(pending.size() - 1);
      if (value == null || !visited.add(value)) {
        continue;
      }
      if (isCall && (value instanceof Var || value instanceof Class<?>)) {
        if (code.hasDefinition(value) || classFiles.containsKey(value)) {
          for (Var var :
              varsByDefinition.computeIfAbsent(value, root -> searchGraph(List.of(root), false))) {
            if (vars.add(var) && var.getThreadBinding() != null) {
              pending.add(var.deref());
            }
          }
        }
      } else if (value instanceof Var var) {
        if (code.hasDefinition(var)) {
          pending.add(var.getRawRoot());
          if (var.isDynamic()) {
            vars.add(var);
          }
        }
      } else {
        addReferences(value, pending);
      }
    }
    return vars;
  }

  private void addReferences(Object value, List<@Nullable Object> pending) {
    if (value instanceof Class<?> type) {
      String classFile = classFiles.get(type);
      if (classFile != null) {
        addFields(type, null, pending);
        classFiles.keySet().stream()
            .filter(other -> classFile.contains(other.getName().replace('.', '/')))
            .forEach(pending::add);
      }
    } else if (value instanceof Object[] elements) {
      pending.addAll(Arrays.asList(elements));
    } else if (!value.getClass().getModule().isNamed()) {
      if (!(value instanceof Namespace || value instanceof LinkedCode)) {
        pending.add(value.getClass());
        for (Class<?> type = value.getClass();
            !type.getModule().isNamed();
            type = type.getSuperclass()) {
          addFields(type, value, pending);
        }
      }
    } else if (value instanceof Collection<?> elements) {
      pending.addAll(elements);
    } else if (value instanceof Map<?, ?> map) {
      pending.addAll(map.keySet());
      pending.addAll(map.values());
    } else if (value instanceof Optional<?> optional) {
      pending.add(optional.orElse(null));
    }
  }

  /**
   * Adds the static fields of {@code type} if {@code instance} is null, and otherwise the others.
   */
  private static void addFields(
      Class<?> type, @Nullable Object instance, List<@Nullable Object> pending) {
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) == (instance == null)
          && !field.getType().isPrimitive()
          && field.trySetAccessible()) {
        pending.add(Reflection.getValue(field, instance));
      }
    }
  }
}
