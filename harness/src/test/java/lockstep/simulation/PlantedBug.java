package lockstep.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A change to one production source file that breaks a protocol rule.
 *
 * @param className the class to change, without the leading {@code lockstep.}
 * @param original source text that occurs once in the file; white space does not matter
 * @param load the runs of the simulator that show it
 */
record PlantedBug(
    String description, String className, String original, String replacement, Load load) {
  enum Load {
    ORDINARY_SEEDS,
    SMALL_LIMITS,
    /** A run of {@code simulate contention} without faults. */
    CONTENTION
  }

  PlantedBug(String description, String className, String original, String replacement) {
    this(description, className, original, replacement, Load.ORDINARY_SEEDS);
  }

  /** Compiles a changed copy of the source file into {@code outputDirectory}. */
  void compileInto(Path outputDirectory) throws IOException {
    SourceEdit.compileEdits(
        List.of(new SourceEdit(className, original, replacement)), outputDirectory);
  }

  @Override
  public String toString() {
    return description;
  }
}
