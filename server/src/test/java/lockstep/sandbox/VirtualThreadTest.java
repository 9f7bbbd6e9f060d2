package lockstep.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clojure.java.api.Clojure;
import clojure.lang.IPersistentSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import lockstep.handle.LockstepException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a stored comparator in a JDK with virtual threads: this one, or one installed beside it. */
class VirtualThreadTest {
  /** A lookup of a negative number allocates 2 GB, in strings that fit into a region. */
  private static final String SET_SOURCE =
      """
      (sorted-set-by
       (fn [left right]
         (dotimes [_ (if (neg? left) 20000 0)] (.hashCode (.repeat "x" 100000)))
         (compare left right))
       1)
      """;

  @TempDir private Path directory;

  public static void main(String[] arguments) throws Exception {
    Object original = Clojure.var("clojure.core", "load-string").invoke(SET_SOURCE);
    IPersistentSet stored =
        (IPersistentSet) SandboxFixture.CODEC.decode(SandboxFixture.CODEC.encode(original));
    Runnable lookups =
        () -> {
          try {
            System.out.println(stored.contains(1L));
            System.out.println(stored.contains(-1L));
          } catch (LockstepException e) {
            System.out.println(e.getType());
          }
        };
    ((Thread) Thread.class.getMethod("startVirtualThread", Runnable.class).invoke(null, lookups))
        .join();
  }

  private static boolean hasVirtualThreads(Path javaHome) {
    try {
      return Files.readAllLines(javaHome.resolve("release")).stream()
          .anyMatch(line -> line.matches("JAVA_VERSION=\"(2[1-9]|[3-9]\\d).*"));
    } catch (IOException notAJdk) {
      return false;
    }
  }

  @Test
  void storedComparatorIsStoppedAtItsLimits() throws Exception {
    Path ownHome = Path.of(System.getProperty("java.home"));
    Optional<Path> javaHome;
    try (Stream<Path> siblings = Files.list(ownHome.getParent())) {
      javaHome =
          Stream.concat(Stream.of(ownHome), siblings.sorted())
              .filter(VirtualThreadTest::hasVirtualThreads)
              .findFirst();
    }
    assumeTrue(javaHome.isPresent(), "no JDK 21 or later is installed beside " + ownHome);
    Path output = directory.resolve("output");
    Path errors = directory.resolve("errors");
    Process process =
        new ProcessBuilder(
                javaHome.get().resolve("bin/java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                VirtualThreadTest.class.getName())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(errors)).isZero();
    } finally {
      process.destroyForcibly();
    }
    assertThat(Files.readAllLines(output))
        .as(Files.readString(errors))
        .containsExactly("true", "LIMIT_EXCEEDED");
  }
}
