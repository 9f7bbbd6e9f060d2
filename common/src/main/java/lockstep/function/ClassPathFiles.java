package lockstep.function;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a jar or a class file may have been replaced since this JVM loaded classes from it.
 */
final class ClassPathFiles {
  /** Matches the outermost file in the URL of a resource. */
  private static final Pattern FILE_URL =
      Pattern.compile("(?:jar:)?(?:file|nested):(.*?)(?:/?!.*)?");

  private static final long JVM_START_MILLIS = ManagementFactory.getRuntimeMXBean().getStartTime();

  /** Replacing a parent directory changes the identity of these files, but not their times. */
  private static final Map<Path, Object> FILE_KEYS = new HashMap<>();

  private ClassPathFiles() {}

  /** Records the identity of each class path entry that has none yet. */
  static synchronized void recordFileKeys() {
    for (String entry : System.getProperty("java.class.path", "").split(File.pathSeparator, -1)) {
      try {
        recordFileKey(Path.of(entry).toRealPath());
      } catch (IOException | InvalidPathException e) {
        // The JVM ignores an absent entry too.
      }
    }
  }

  /** Records {@code file}, and the entries in the {@code Class-Path} of its manifest. */
  private static void recordFileKey(Path file) throws IOException {
    if (FILE_KEYS.containsKey(file)) {
      return;
    }
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    FILE_KEYS.put(file, attributes.fileKey());
    String classPath = attributes.isRegularFile() ? readManifestClassPath(file) : null;
    for (String entry : classPath == null ? new String[0] : classPath.strip().split("\\s+", -1)) {
      try {
        // The JVM does not resolve the symbolic links of these entries.
        URI location = file.toUri().resolve(entry);
        if ("file".equalsIgnoreCase(location.getScheme())) {
          recordFileKey(Path.of(location));
        }
      } catch (IOException | IllegalArgumentException e) {
        // The JVM ignores an absent or malformed entry too.
      }
    }
  }

  private static @Nullable String readManifestClassPath(Path file) throws IOException {
    try (JarFile jar = new JarFile(file.toFile(), /* verify= */ false)) {
      Manifest manifest = jar.getManifest();
      return manifest == null
          ? null
          : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
    }
  }

  static synchronized boolean mayBeReplaced(URL resource) {
    Matcher matcher = FILE_URL.matcher(resource.toString());
    if (!matcher.matches()) {
      return false;
    }
    try {
      Path file = Path.of(URI.create("file:" + matcher.group(1)));
      for (Path entry = file; entry != null; entry = entry.getParent()) {
        Object fileKey = FILE_KEYS.get(entry);
        if (fileKey != null
            && !fileKey.equals(Files.readAttributes(entry, BasicFileAttributes.class).fileKey())) {
          return true;
        }
      }
      // A rename or a copy can keep the modification time, but not the status change time.
      boolean isUnix = file.getFileSystem().supportedFileAttributeViews().contains("unix");
      FileTime changeTime =
          (FileTime) Files.getAttribute(file, isUnix ? "unix:ctime" : "lastModifiedTime");
      return changeTime.toMillis() > JVM_START_MILLIS;
    } catch (IOException | IllegalArgumentException e) {
      return true;
    }
  }
}
