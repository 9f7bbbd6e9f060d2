package lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lockstep.wire.Codec;
import lockstep.wire.FormatVersion;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Compares the declarations from which {@link Codec#of} derives stored bytes and messages with the
 * released ones. It covers the records that no fixture contains, and an exchange of two components
 * of one type. A new record or enum constant passes. After a rename, edit the name in the file.
 */
class RecordLayoutTest {
  private static final int RELEASED_VERSION = 4;
  private static final List<Path> CLASS_DIRECTORIES =
      List.of(Path.of("target/classes"), Path.of("../common/target/classes"));

  /** The classes whose codec fields read and write stored bytes. */
  private static final Pattern STORING_CLASS =
      Pattern.compile(
          """
          lockstep\\.(storage\\..* | replica\\.wal\\..* | shard\\.(?!legacy|leader)[a-z]+\\..*
          | cluster\\.ClusterDescriptor | function\\.(Bundle|StoredComparator)
          | protocol\\.(Envelope|StoredFailure))
          """,
          Pattern.COMMENTS);

  /** All other classes of the current format, whose codec fields read and write messages. */
  private static final Pattern SENDING_CLASS =
      Pattern.compile(
          "(?!(" + STORING_CLASS + ")$) lockstep\\.(?!shard\\.legacy).*", Pattern.COMMENTS);

  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final SortedSet<String> layouts = new TreeSet<>();

  @Test
  void releasedRecordsKeepTheirLayouts() throws Exception {
    checkLayouts(STORING_CLASS, "src/test/resources/format-%d-layouts.txt");
  }

  /** The servers and clients of the released version take part in a rolling upgrade. */
  @Test
  void releasedMessagesKeepTheirLayouts() throws Exception {
    checkLayouts(SENDING_CLASS, "src/test/resources/format-%d-message-layouts.txt");
  }

  private void checkLayouts(Pattern classNamePattern, String pathFormat) throws Exception {
    for (String className : listClasses(classNamePattern)) {
      Class<?> codecOwner = Class.forName(className, false, getClass().getClassLoader());
      for (Field field : codecOwner.getDeclaredFields()) {
        if ((field.getType() == Codec.class || field.getType() == AtomicFile.class)
            && field.getGenericType() instanceof ParameterizedType codec) {
          addLayouts(codec.getActualTypeArguments()[0]);
        }
      }
    }
    if (Boolean.getBoolean("regenerateFixture")) {
      Files.write(Path.of(pathFormat.formatted(FormatVersion.SUPPORTED.newest())), layouts);
    }
    assertThat(Files.readAllLines(Path.of(pathFormat.formatted(RELEASED_VERSION))))
        .isNotEmpty()
        .filteredOn(layout -> !layouts.contains(layout))
        .as("released layouts that have changed; see docs/upgrades.md#add-a-version")
        .isEmpty();
  }

  private static List<String> listClasses(Pattern classNamePattern) throws IOException {
    List<String> classNames = new ArrayList<>();
    for (Path directory : CLASS_DIRECTORIES) {
      try (Stream<Path> files = Files.walk(directory)) {
        files
            .map(file -> directory.relativize(file).toString())
            .filter(name -> name.endsWith(".class"))
            .map(name -> name.substring(0, name.lastIndexOf('.')).replace('/', '.'))
            .filter(classNamePattern.asMatchPredicate())
            .forEach(classNames::add);
      }
    }
    return classNames;
  }

  private void addLayouts(Type type) {
    if (type instanceof ParameterizedType list) {
      addLayouts(list.getActualTypeArguments()[0]);
    } else if (type instanceof Class<?> declared
        && declared.getName().startsWith("lockstep.")
        && visitedTypes.add(declared)) {
      if (declared.isEnum()) {
        for (Object constant : declared.getEnumConstants()) {
          Enum<?> value = (Enum<?>) constant;
          layouts.add(formatType(declared) + " " + value.ordinal() + " " + value.name());
        }
      } else if (declared.isRecord()) {
        addRecordLayout(declared);
      } else if (declared.isSealed()) {
        Stream.of(declared.getPermittedSubclasses()).forEach(this::addLayouts);
      }
    }
  }

  private void addRecordLayout(Class<?> type) {
    Tag tag = type.getAnnotation(Tag.class);
    String prefix = formatType(type) + (tag == null ? "" : " " + tag.value());
    StringJoiner layout = new StringJoiner(", ", prefix + " (", ")");
    for (RecordComponent component : type.getRecordComponents()) {
      boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      String componentType = formatType(component.getGenericType()) + (isNullable ? "?" : "");
      layout.add(componentType + " " + component.getName());
      addLayouts(component.getGenericType());
    }
    layouts.add(layout.toString());
  }

  /** Omits packages, so that a class may move. */
  private static String formatType(Type type) {
    return type.getTypeName().replaceAll("\\b[a-z]+\\.", "").replace('$', '.');
  }
}
