package lockstep.value;

import java.lang.reflect.Field;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the object that a view, an iterator or a map entry of the JDK writes to. */
public final class CollectionViews {
  /** The names that the JDK gives to the field that holds the source, in order of preference. */
  private static final List<String> SOURCE_FIELD_NAMES =
      List.of("root", "m", "c", "a", "map", "base", "list", "this$0", "this$1", "it", "entrySet");

  private static final Class<?> TREE_SET_ITERATOR = new TreeSet<>().iterator().getClass();

  private static final ClassValue<Map<String, JdkField>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Map<String, JdkField> computeValue(Class<?> type) {
          Class<?> parent = type.getSuperclass();
          Map<String, JdkField> fields = new HashMap<>(parent == null ? Map.of() : get(parent));
          for (Field field : type.getDeclaredFields()) {
            fields.put(field.getName(), new JdkField(field));
          }
          return fields;
        }
      };

  private static final ClassValue<Optional<JdkField>> SOURCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<JdkField> computeValue(Class<?> type) {
          String name = type.getName();
          if (!name.startsWith("java.util.") || name.contains("$Unmodifiable")) {
            return Optional.empty();
          }
          return SOURCE_FIELD_NAMES.stream()
              // In a map, that field is the cache of its own view.
              .filter(
                  fieldName -> !(fieldName.equals("entrySet") && Map.class.isAssignableFrom(type)))
              .flatMap(fieldName -> Stream.ofNullable(findField(type, fieldName)))
              .filter(field -> canBeSource(field.getType()))
              .findFirst();
        }
      };

  private CollectionViews() {}

  private static boolean canBeSource(Class<?> type) {
    return Stream.of(Collection.class, Map.class, Iterator.class, Object[].class)
        .anyMatch(source -> source.isAssignableFrom(type));
  }

  /** Returns the field {@code name} of {@code type} or of a superclass, or null. */
  private static @Nullable JdkField findField(Class<?> type, String name) {
    return FIELDS.get(type).get(name);
  }

  /** Returns whether a write to {@code object} changes another object. Reads no private field. */
  public static boolean isView(Object object) {
    Class<?> type = object.getClass();
    if (type == TreeSet.class) {
      return ((TreeSet<?>) object).iterator().getClass() != TREE_SET_ITERATOR;
    }
    return SOURCE_FIELDS.get(type).isPresent() && type.getName().indexOf('$') >= 0;
  }

  /**
   * Returns the collection or array behind a chain of views, or {@code object} if it is no view.
   */
  static Object findRoot(Object object) {
    Object source = isView(object) ? findSource(object) : null;
    return source == null ? object : findRoot(source);
  }

  /**
   * Returns the object to which {@code object} delegates, or null. That is the source of a view,
   * which may itself be a view, or the internal map of a set.
   */
  public static @Nullable Object findSource(Object object) {
    return SOURCE_FIELDS.get(object.getClass()).map(field -> field.getValue(object)).orElse(null);
  }
}
