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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
        Path file = Path.of(entry).toRealPath();
        Object fileKey = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        FILE_KEYS.putIfAbsent(file, fileKey);
      } catch (IOException | InvalidPathException e) {
        // The JVM ignores an absent entry too.
      }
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
