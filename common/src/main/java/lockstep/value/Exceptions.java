package lockstep.value;

import clojure.lang.ArityException;
import clojure.lang.ExceptionInfo;
import clojure.lang.IExceptionInfo;
import clojure.lang.IPersistentMap;
import clojure.lang.PersistentArrayMap;
import clojure.lang.Tuple;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an exception as the names of its class and superclasses, its message, its data and its
 * cause. It decodes as the first of those classes that can be constructed with that message.
 */
final class Exceptions {
  private static final int MAX_CLASS_COUNT = 32;

  /** Attached, as a suppressed exception, to an exception that was decoded as a superclass. */
  private static final class OriginalClass extends Exception {
    private static final long serialVersionUID = 1;

    private final transient List<String> classNames;

    OriginalClass(List<String> classNames) {
      super("thrown as " + classNames.get(0), null, false, false);
      this.classNames = classNames;
    }
  }

  private record Content(
      @Nullable String message, @Nullable Object data, @Nullable Throwable cause) {}

  private Exceptions() {}

  static void writeException(ValueWriter writer, Throwable exception) {
    writeException(writer, exception, exception.getMessage(), getData(exception));
    writer.writeValue(exception.getCause());
  }

  /** Writes all but the cause, which the caller writes next. */
  static void writeException(
      ValueWriter writer, Throwable exception, @Nullable String message, @Nullable Object data) {
    List<String> classNames = getClassNames(exception);
    writer.output.writeHeader(Tags.EXCEPTION, classNames.size());
    writer.writeElements(classNames);
    writer.writeValue(message);
    writer.writeValue(data);
  }

  private static @Nullable Object getData(Throwable exception) {
    if (exception instanceof ArityException arity) {
      return Tuple.create(arity.actual, arity.name);
    }
    return exception instanceof IExceptionInfo info ? info.getData() : null;
  }

  private static List<String> getClassNames(Throwable exception) {
    for (Throwable suppressed : exception.getSuppressed()) {
      if (suppressed instanceof OriginalClass original) {
        return original.classNames;
      }
    }
    List<String> names = new ArrayList<>();
    for (Class<?> type = exception.getClass();
        type != Object.class && names.size() < MAX_CLASS_COUNT;
        type = type.getSuperclass()) {
      names.add(type.getName());
    }
    return names;
  }

  static Throwable readException(ValueReader reader) {
    List<String> classNames = new ArrayList<>();
    for (Object name : reader.readElements()) {
      classNames.add(ValueReader.requireType(name, String.class));
    }
    if (classNames.isEmpty() || classNames.size() > MAX_CLASS_COUNT) {
      throw new MalformedDataException("an exception has " + classNames.size() + " class names");
    }
    Content content =
        new Content(
            readOptional(reader, String.class),
            reader.readValue(),
            readOptional(reader, Throwable.class));
    Throwable exception = null;
    for (int index = 0; index < classNames.size() && exception == null; index++) {
      exception = createException(findExceptionClass(reader, classNames.get(index)), content);
    }
    if (exception == null) {
      exception =
          content.data() instanceof IPersistentMap data
              ? new ExceptionInfo(content.message(), data, content.cause())
              : new RuntimeException(content.message(), content.cause());
    }
    if (!exception.getClass().getName().equals(classNames.get(0))) {
      exception.addSuppressed(new OriginalClass(classNames));
    }
    // Drops the frames of the reflective constructor call, which a REPL would report as the source.
    return exception.fillInStackTrace();
  }

  private static <T> @Nullable T readOptional(ValueReader reader, Class<T> type) {
    Object value = reader.readValue();
    return value == null ? null : ValueReader.requireType(value, type);
  }

  private static @Nullable Class<?> findExceptionClass(ValueReader reader, String name) {
    if (!name.startsWith("java.") && !name.startsWith("clojure.lang.")) {
      return reader.codeResolver.findClass(name);
    }
    try {
      return Class.forName(name, false, ExceptionInfo.class.getClassLoader());
    } catch (ClassNotFoundException | LinkageError e) {
      return null;
    }
  }

  private static @Nullable Throwable createException(@Nullable Class<?> type, Content content) {
    if (type == null || !Throwable.class.isAssignableFrom(type)) {
      return null;
    }
    if (type == ArityException.class
        && content.data() instanceof List<?> data
        && data.size() == 2
        && data.get(0) instanceof Integer actual
        && data.get(1) instanceof String name) {
      return new ArityException(actual, name, content.cause());
    }
    if (IExceptionInfo.class.isAssignableFrom(type)) {
      Object data = content.data() == null ? PersistentArrayMap.EMPTY : content.data();
      return constructException(
          type, content, List.of(IPersistentMap.class, Throwable.class), data, content.cause());
    } else if (content.data() instanceof IPersistentMap) {
      return null;
    }
    Throwable exception =
        constructException(type, content, List.of(Throwable.class), content.cause());
    return exception != null ? exception : constructException(type, content, List.of());
  }

  /** Calls the constructor that takes the message, then {@code arguments}; null if that fails. */
  private static @Nullable Throwable constructException(
      Class<?> type, Content content, List<Class<?>> argumentTypes, @Nullable Object... arguments) {
    List<Class<?>> allTypes = new ArrayList<>(argumentTypes);
    allTypes.add(0, String.class);
    @Nullable Object[] allArguments = new Object[arguments.length + 1];
    allArguments[0] = content.message();
    System.arraycopy(arguments, 0, allArguments, 1, arguments.length);
    try {
      Constructor<?> constructor = type.getDeclaredConstructor(allTypes.toArray(Class<?>[]::new));
      if (!constructor.trySetAccessible() && !constructor.canAccess(null)) {
        return null;
      }
      Throwable exception = (Throwable) constructor.newInstance(allArguments);
      if (content.cause() != null && exception.getCause() == null) {
        exception.initCause(content.cause());
      }
      return Objects.equals(exception.getMessage(), content.message()) ? exception : null;
    } catch (ReflectiveOperationException | RuntimeException e) {
      return null;
    }
  }
}
