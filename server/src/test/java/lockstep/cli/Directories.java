package lockstep.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import lockstep.local.FileTrees;

/** Copies directory trees, also into and out of a ZIP file system. */
final class Directories {
  private Directories() {}

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path).toString());
        if (Files.isDirectory(path)) {
          Files.createDirectories(copy);
        } else {
          Files.copy(path, copy);
        }
      }
    }
  }

  /** Replaces every file of {@code directory} by a copy. */
  static void replaceByCopy(Path directory) throws IOException {
    Path original = directory.resolveSibling(directory.getFileName() + ".original");
    Files.move(directory, original);
    copyTree(original, directory);
    FileTrees.deleteRecursively(original);
  }
}
