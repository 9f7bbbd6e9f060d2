package lockstep.function;

import clojure.lang.ArraySeq;
import clojure.lang.Compiler;
import clojure.lang.ISeq;
import clojure.lang.RT;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lockstep.value.Reflection;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Converts a closure that {@code comp}, {@code partial} or a similar function of {@code
 * clojure.core} returned to the call that creates it. Unlike the closure's class name, that call
 * means the same in every Clojure release.
 */
final class Combinators {
  /** A call of the function {@code name} of {@code clojure.core}. */
  record Application(String name, @Nullable Object[] arguments) {}

  private static final Pattern CLASS_NAME = Pattern.compile("clojure\\.core\\$(\\w+)\\$\\w+__\\d+");

  /** The parameter names of all arities, in argument order. A closure captures those of one. */
  private static final Map<String, List<String>> PARAMETER_NAMES =
      Map.of(
          "comp", List.of("f", "g"),
          "comparator", List.of("pred"),
          "complement", List.of("f"),
          "constantly", List.of("x"),
          "every-pred", List.of("p", "p1", "p2", "p3", "ps"),
          "fnil", List.of("f", "x", "y", "z"),
          "juxt", List.of("f", "g", "h", "fs"),
          "partial", List.of("f", "arg1", "arg2", "arg3", "more"),
          "some-fn", List.of("p", "p1", "p2", "p3", "ps"));

  private static final List<String> REST_PARAMETER_NAMES = List.of("fs", "more", "ps");

  private Combinators() {}

  /** Returns the call that creates {@code closure}, or null if no combinator returned it. */
  static @Nullable Application findApplication(Object closure) {
    Matcher matcher = CLASS_NAME.matcher(closure.getClass().getName());
    String name = matcher.matches() ? Compiler.demunge(matcher.group(1)) : "";
    List<String> parameterNames = PARAMETER_NAMES.get(name);
    if (parameterNames == null) {
      return null;
    }
    ClassLayout layout = ClassLayout.of(closure.getClass());
    List<@Nullable Object> arguments = new ArrayList<>();
    int matchedFieldCount = 0;
    for (String parameterName : parameterNames) {
      int index = layout.findFieldIndex(parameterName);
      if (index >= 0) {
        matchedFieldCount++;
        Object value = Reflection.getValue(layout.fields[index], closure);
        ISeq values = REST_PARAMETER_NAMES.contains(parameterName) ? RT.seq(value) : RT.list(value);
        for (; values != null; values = values.next()) {
          arguments.add(values.first());
        }
      }
    }
    return matchedFieldCount == layout.fields.length
        ? new Application(name, arguments.toArray())
        : null;
  }

  /** Returns the closure of {@code application}, or throws {@link MalformedDataException}. */
  static Object createClosure(Application application) {
    if (!PARAMETER_NAMES.containsKey(application.name())) {
      throw new MalformedDataException(application.name() + " is not a combinator");
    }
    try {
      return BuiltIns.getCoreVar(application.name())
          .applyTo(ArraySeq.create(application.arguments()));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid arguments of " + application.name(), e);
    }
  }
}
