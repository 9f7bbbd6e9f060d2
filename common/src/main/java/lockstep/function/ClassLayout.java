package lockstep.function;

import clojure.lang.AFunction;
import clojure.lang.Compiler;
import clojure.lang.RestFn;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The instance fields of a shipped class, in the order in which a value lists them. The original
 * class and its normalized copy give the same order, in every process.
 */
final class ClassLayout {
  static final String METADATA_FIELD = "__meta";

  private static final Pattern REIFY_NAME = Pattern.compile(".*\\$reify__\\d+");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** Orders names so that the numbers of generated symbols matter only relative to each other. */
  private static final Comparator<String> NAME_ORDER =
      Comparator.<String, Boolean>comparing(name -> !name.equals(METADATA_FIELD))
          .thenComparing(name -> DIGITS.matcher(name).replaceAll(""))
          .thenComparing(name -> DIGITS.matcher(name).replaceAll(digits -> pad(digits.group())))
          .thenComparing(Comparator.naturalOrder());

  private static final ClassValue<ClassLayout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected ClassLayout computeValue(Class<?> type) {
          return new ClassLayout(type);
        }
      };

  final Field[] fields;
  final boolean isClosure;
  final boolean isSpec;

  private ClassLayout(Class<?> type) {
    isClosure = isClosure(type);
    isSpec = SpecCapture.isSpecClass(type);
    List<Field> allFields = new ArrayList<>();
    for (Class<?> owner = type; !BuiltIns.isBuiltInClass(owner); owner = owner.getSuperclass()) {
      List<Field> declared = listDeclaredFields(owner);
      declared.sort((first, second) -> NAME_ORDER.compare(first.getName(), second.getName()));
      allFields.addAll(declared);
    }
    fields = allFields.toArray(new Field[0]);
    Field.setAccessible(fields, true);
  }

  static ClassLayout of(Class<?> type) {
    return LAYOUTS.get(type);
  }

  /** Returns whether the Clojure compiler generated {@code type} for a {@code fn} or a reify. */
  static boolean isClosure(Class<?> type) {
    if (type.getSuperclass() == AFunction.class || type.getSuperclass() == RestFn.class) {
      return type.getName().contains("$") && type.getEnclosingClass() == null;
    }
    return type.getName().contains("$reify__") && REIFY_NAME.matcher(type.getName()).matches();
  }

  /** Returns the instance fields that {@code type} itself declares, in class file order. */
  static List<Field> listDeclaredFields(Class<?> type) {
    List<Field> declared = new ArrayList<>(Arrays.asList(type.getDeclaredFields()));
    declared.removeIf(field -> Modifier.isStatic(field.getModifiers()));
    return declared;
  }

  /** Returns the index of the field {@code name} in {@link #fields}, or -1. */
  int findFieldIndex(String name) {
    for (int index = 0; index < fields.length; index++) {
      if (fields[index].getName().equals(name)) {
        return index;
      }
    }
    return -1;
  }

  /** Names a field as a step of an error path. */
  String describeField(Field field) {
    if (isClosure) {
      return "captured local " + Compiler.demunge(field.getName());
    }
    return field.getDeclaringClass().isHidden()
        ? "a captured variable"
        : "field " + field.getName();
  }

  private static String pad(String digits) {
    return "0".repeat(Math.max(0, 20 - digits.length())) + digits;
  }
}
