package lockstep.cli;

import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import lockstep.testing.TestCluster;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;

/** The harness's UpgradeProcessTest runs the commands with a later release. */
class UpgradeCommandTest {
  @Test
  void versionNamesTheReleaseOfTheBuild() throws IOException {
    assertThat(runCommand("--version").requireOutput())
        .contains(
            "lockstep "
                + FormatVersion.getRelease()
                + ", protocol version "
                + FormatVersion.SUPPORTED);
    assertThat(Files.readString(Path.of("..", "pom.xml")))
        .containsIgnoringWhitespaces(
            "lockstep-parent</artifactId><version>" + FormatVersion.getRelease() + "<");
  }

  @Test
  void finalizeChangesNothingWithoutUpgrade() throws IOException {
    try (TestCluster cluster = TestCluster.start()) {
      assertThat(
              runCommand("upgrade", "finalize", "--servers", cluster.getServerList())
                  .requireOutput())
          .contains("already has version " + FormatVersion.SUPPORTED.newest());
    }
  }
}
