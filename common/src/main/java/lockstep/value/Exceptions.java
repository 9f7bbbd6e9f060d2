package lockstep.value;

import clojure.lang.ArityException;
import clojure.lang.ExceptionInfo;
import clojure.lang.IExceptionInfo;
import clojure.lang.IPersistentMap;
import clojure.lang.PersistentArrayMap;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an exception with its class, message, data, fields, cause, suppressed exceptions and
 * stack trace. A process that lacks the class decodes it as the nearest superclass that it has.
 */
final class Exceptions {
  private static final int MAX_CLASS_COUNT = 32;
  private static final String DATA_FIELD = "data";

  /**
   * What an exception holds besides other exceptions and frames.
   *
   * @param classNames its class and superclasses
   * @param fields see {@link ExceptionFields}; without the data of an {@link ExceptionInfo}
   */
  private record Content(
      List<String> classNames,
      @Nullable String message,
      @Nullable Object data,
      Map<String, @Nullable Object> fields) {}

  /** The content of each exception that was decoded as a superclass, which re-encodes unchanged. */
  private static final Map<Throwable, Content> ORIGINALS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private Exceptions() {}

  static void writeException(ValueWriter writer, Throwable exception) {
    Content content = ORIGINALS.get(exception);
    content = content != null ? content : getContent(exception);
    writer.output.writeByte(Tags.EXCEPTION);
    writer.writeList(content.classNames());
    writer.writeExceptionPart(content.message());
    writer.writeExceptionPart(content.data());
    writer.output.writeVarLong(content.fields().size());
    for (Map.Entry<String, @Nullable Object> field : content.fields().entrySet()) {
      writer.output.writeString(field.getKey());
      try {
        writer.writeExceptionPart(field.getValue());
      } catch (UnencodableValueException e) {
        throw e.prependPath("field " + field.getKey() + " of " + content.classNames().get(0));
      }
    }
    writer.writeNestedException(exception.getCause());
    Throwable[] suppressed = exception.getSuppressed();
    writer.output.writeVarLong(suppressed.length);
    for (Throwable other : suppressed) {
      writer.writeNestedException(other);
    }
    writer.writeStackTrace(exception.getStackTrace());
  }

  private static Content getContent(Throwable exception) {
    List<String> classNames = new ArrayList<>();
    for (Class<?> type = exception.getClass();
        type != Object.class && classNames.size() < MAX_CLASS_COUNT;
        type = type.getSuperclass()) {
      classNames.add(type.getName());
    }
    Map<String, @Nullable Object> fields =
        ExceptionFields.of(exception.getClass()).getValues(exception);
    if (exception instanceof ExceptionInfo) {
      fields.remove(DATA_FIELD);
    }
    Object data = exception instanceof IExceptionInfo info ? info.getData() : null;
    return new Content(classNames, exception.getMessage(), data, fields);
  }

  static Throwable readException(ValueReader reader) {
    Content content = readContent(reader);
    for (int remaining = reader.readCount(1); remaining > 0; remaining--) {
      content.fields().put(reader.readString(), reader.readValue());
    }
    Throwable exception = createException(reader, content, reader.readOptional(Throwable.class));
    for (Object other : reader.readElements()) {
      if (other != null) {
        exception.addSuppressed(ValueReader.requireType(other, Throwable.class));
      }
    }
    exception.setStackTrace(StackTraces.readStackTrace(reader));
    return exception;
  }

  /** Reads {@link Tags#FRAMELESS_EXCEPTION}. */
  static Throwable readFramelessException(ValueReader reader) {
    Content content = readContent(reader);
    if (content.classNames().get(0).equals(ArityException.class.getName())
        && content.data() instanceof List<?> data
        && data.size() == 2) {
      content.fields().put("actual", data.get(0));
      content.fields().put("name", data.get(1));
    }
    Throwable exception = createException(reader, content, reader.readOptional(Throwable.class));
    exception.setStackTrace(new StackTraceElement[0]);
    return exception;
  }

  private static Content readContent(ValueReader reader) {
    List<String> classNames = reader.readList(String.class);
    if (classNames.isEmpty() || classNames.size() > MAX_CLASS_COUNT) {
      throw new MalformedDataException("an exception has " + classNames.size() + " class names");
    }
    return new Content(
        classNames, reader.readOptional(String.class), reader.readValue(), new LinkedHashMap<>());
  }

  private static Throwable createException(
      ValueReader reader, Content content, @Nullable Throwable cause) {
    Throwable exception = null;
    for (int index = 0; index < content.classNames().size() && exception == null; index++) {
      String className = content.classNames().get(index);
      Class<?> type = reader.findClass(className);
      if (type == null) {
        reader.requestClass(className);
      } else if (Throwable.class.isAssignableFrom(type)
          && !Modifier.isAbstract(type.getModifiers())) {
        exception = createInstance(reader, type, content, cause);
      }
    }
    if (exception == null) {
      exception =
          content.data() instanceof IPersistentMap data
              ? new ExceptionInfo(content.message(), data, cause)
              : new RuntimeException(content.message(), cause);
    }
    if (!exception.getClass().getName().equals(content.classNames().get(0))) {
      ORIGINALS.put(exception, content);
    }
    return exception;
  }

  /** Returns null if an instance of {@code type} cannot have this message, data and cause. */
  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Throwable createInstance(
      ValueReader reader, Class<?> type, Content content, @Nullable Throwable cause) {
    if (content.data() instanceof IPersistentMap && !IExceptionInfo.class.isAssignableFrom(type)) {
      return null;
    }
    ExceptionFields layout = ExceptionFields.of(type);
    Map<String, @Nullable Object> fields = new LinkedHashMap<>(content.fields());
    if (layout.hasField(DATA_FIELD) && IExceptionInfo.class.isAssignableFrom(type)) {
      fields.putIfAbsent(
          DATA_FIELD,
          content.data() instanceof IPersistentMap data ? data : PersistentArrayMap.EMPTY);
    }
    try {
      Throwable exception = layout.createException(content.message(), fields, reader);
      if (cause != null && exception.getCause() == null) {
        exception.initCause(cause);
      }
      boolean hasData =
          !(content.data() instanceof IPersistentMap)
              || ((IExceptionInfo) exception).getData() != null;
      return hasData
              && (reader.deferredTables != null
                  || Objects.equals(exception.getMessage(), content.message()))
              && (cause == null || exception.getCause() != null)
          ? exception
          : null;
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      return null;
    } catch (ReflectiveOperationException | RuntimeException e) {
      return null;
    }
  }
}
