package lockstep.client;

import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import lockstep.client.SnapshotSource.BackupOpener;
import org.jspecify.annotations.Nullable;

/**
 * Loads the reader of backups, which is in the server's library. If the application lacks that, it
 * comes from the checkout or archive of the client's jar, through a class loader of its own.
 */
final class BackupOpenerLoader {
  /** Beside the client's jar. Each entry is a jar or a directory of jars, and may be relative. */
  private static final String CLASS_PATH_FILE = "server.classpath";

  private static @Nullable ClassLoader serverLoader;

  private BackupOpenerLoader() {}

  static BackupOpener loadOpener() throws IOException {
    Optional<BackupOpener> opener =
        ServiceLoader.load(BackupOpener.class, getServerLoader())
            .findFirst()
            .or(() -> ServiceLoader.load(BackupOpener.class).findFirst());
    return opener.orElseThrow(
        () ->
            new IllegalStateException(
                "reading a backup needs the library lockstep/lockstep-server: add it to the dependencies,"
                    + " with the version of lockstep/lockstep-client, or use `bin/lockstep classpath`"));
  }

  /** The result prefers the classes of the application. */
  private static synchronized ClassLoader getServerLoader() throws IOException {
    if (serverLoader == null) {
      serverLoader =
          new URLClassLoader(
              listServerJars().toArray(URL[]::new), BackupOpener.class.getClassLoader());
    }
    return serverLoader;
  }

  private static List<URL> listServerJars() throws IOException {
    Path classPathFile = findClassPathFile();
    if (classPathFile == null) {
      return List.of();
    }
    List<URL> jars = new ArrayList<>();
    for (String entry : Files.readString(classPathFile).strip().split(File.pathSeparator, -1)) {
      Path path = classPathFile.resolveSibling(entry);
      if (!Files.isDirectory(path)) {
        jars.add(path.toUri().toURL());
        continue;
      }
      try (DirectoryStream<Path> directoryJars = Files.newDirectoryStream(path, "*.jar")) {
        for (Path jar : directoryJars) {
          jars.add(jar.toUri().toURL());
        }
      }
    }
    return jars;
  }

  private static @Nullable Path findClassPathFile() {
    CodeSource source = BackupOpener.class.getProtectionDomain().getCodeSource();
    URL location = source == null ? null : source.getLocation();
    if (location == null || !location.getProtocol().equals("file")) {
      return null;
    }
    try {
      Path file = Path.of(location.toURI()).resolveSibling(CLASS_PATH_FILE);
      return Files.isRegularFile(file) ? file : null;
    } catch (URISyntaxException unescapedLocation) {
      return null;
    }
  }
}
