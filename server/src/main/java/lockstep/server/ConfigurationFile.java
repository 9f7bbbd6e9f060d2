package lockstep.server;

import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The settings of a properties file as text, and the errors that refer to them. */
public final class ConfigurationFile {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final int MAX_QUOTED_LENGTH = 80;

  private final Path path;
  private final Map<Setting, String> values = new EnumMap<>(Setting.class);

  /** Creates an empty configuration that {@link #write} saves at {@code path}. */
  public ConfigurationFile(Path path) {
    this.path = path;
  }

  /** Reads a UTF-8 properties file. Keys ignore case, and may use {@code _} or {@code .}. */
  public static ConfigurationFile read(Path path) throws ConfigurationException {
    ConfigurationFile file = new ConfigurationFile(path);
    for (Map.Entry<String, String> entry : file.parseEntries(file.readText())) {
      Setting setting = file.findSetting(entry.getKey());
      String value = entry.getValue().replaceAll("(?U)^\\s+|\\s+$", "");
      String previous = file.values.put(setting, value);
      if (previous != null && !previous.equals(value)) {
        throw file.createError(setting.getKey() + " is set twice, to different values: remove one");
      }
    }
    return file;
  }

  private String readText() throws ConfigurationException {
    try {
      if (Files.size(path) > MAX_FILE_BYTES) {
        throw new IOException("it is larger than " + MAX_FILE_BYTES + " bytes");
      }
      String text = Files.readString(path);
      if (text.contains("\0")) {
        throw new CharacterCodingException();
      }
      return text.replace("\uFEFF", "").replace('\u00A0', ' ');
    } catch (NoSuchFileException missing) {
      throw createError("the file does not exist");
    } catch (CharacterCodingException malformed) {
      throw createError("the file is not UTF-8 text: save it with the encoding UTF-8");
    } catch (IOException failure) {
      throw createError("cannot read the file: " + failure);
    }
  }

  private List<Map.Entry<String, String>> parseEntries(String text) throws ConfigurationException {
    List<Map.Entry<String, String>> entries = new ArrayList<>();
    @SuppressWarnings("serial")
    Properties collector =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            entries.add(Map.entry((String) key, (String) value));
            return null;
          }
        };
    try {
      collector.load(new StringReader(text));
    } catch (IOException | IllegalArgumentException malformed) {
      throw createError(malformed.getMessage() + " Write a backslash as \\\\");
    }
    return entries;
  }

  private Setting findSetting(String key) throws ConfigurationException {
    String normalizedKey = key.toLowerCase(Locale.ROOT).replaceAll("[_.]", "-");
    for (Setting setting : Setting.values()) {
      if (setting.getKey().equals(normalizedKey)) {
        return setting;
      }
    }
    String knownKeys =
        Arrays.stream(Setting.values()).map(Setting::getKey).collect(Collectors.joining(", "));
    throw createError("unknown key " + quoteText(key) + ": remove it, or use one of " + knownKeys);
  }

  /** Sets {@code key}, and returns whether that changed its value. */
  public boolean setValue(String key, String value) throws ConfigurationException {
    return !value.equals(values.put(findSetting(key), value));
  }

  /** Replaces the file with the current settings. */
  public void write() throws IOException {
    List<String> lines = new ArrayList<>();
    values.forEach(
        (setting, value) -> lines.add(setting.getKey() + "=" + value.replace("\\", "\\\\")));
    Files.write(path, lines);
  }

  /** Resolves a relative path against the directory of this file. */
  Path resolvePath(String text) {
    return path.toAbsolutePath().resolveSibling(LiteralPaths.parsePath(text)).normalize();
  }

  /**
   * Returns the parsed value, or null if the key is absent.
   *
   * @param parser throws an {@link IllegalArgumentException} that says what it expects
   */
  <T> @Nullable T findValue(Setting setting, Function<String, T> parser)
      throws ConfigurationException {
    String text = values.get(setting);
    if (text == null) {
      return null;
    }
    try {
      if (text.isEmpty()) {
        throw new IllegalArgumentException("give a value, or remove the key");
      }
      if (text.matches("(?s)[\"'\u201C\u2018].*|.*(\\s[#;]|\\p{Cntrl}).*")) {
        throw new IllegalArgumentException(
            "write the value without quotes, escapes or a comment on the same line");
      }
      return parser.apply(text);
    } catch (IllegalArgumentException invalid) {
      throw createError(
          setting.getKey()
              + " has the invalid value "
              + quoteText(text)
              + ": "
              + invalid.getMessage());
    }
  }

  <T> T getValue(Setting setting, Function<String, T> parser, T defaultValue)
      throws ConfigurationException {
    T value = findValue(setting, parser);
    return value == null ? defaultValue : value;
  }

  <T> T getRequiredValue(Setting setting, Function<String, T> parser, String example)
      throws ConfigurationException {
    T value = findValue(setting, parser);
    if (value == null) {
      String key = setting.getKey();
      throw createError(key + " is missing: add a line such as " + key + "=" + example);
    }
    return value;
  }

  /** Returns an exception that names this file and {@code problem}. */
  public ConfigurationException createError(String problem) {
    return new ConfigurationException(path + ": " + problem);
  }

  private static String quoteText(String text) {
    boolean isLong = text.length() > MAX_QUOTED_LENGTH;
    return new JsonPrimitive(isLong ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text)
        .toString();
  }
}
