package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the simulator as {@link NextRelease}, whose seeds then upgrade their clusters. */
class UpgradeSimulationTest {
  private static final int SEED_COUNT = 60;
  private static final SimulatorJvm SIMULATOR =
      new SimulatorJvm(Math.min(Runtime.getRuntime().availableProcessors(), 4), 1);

  @TempDir Path classDirectory;

  @Test
  void seedsPassWithMixedReleases() throws Exception {
    assertThat(searchSeeds()).endsWith(SimulatorJvm.SUCCESS);
  }

  @Test
  void findsLeaderThatLogsTheVersionOfItsRelease() throws Exception {
    SourceEdit bug =
        new SourceEdit(
            "shard.leader.LeaderDispatcher",
            "raiseVersion(term.context.getClusterVersion()); term.timers",
            "raiseVersion(" + NextRelease.VERSION + "); term.timers");
    assertThat(searchSeeds(bug)).contains("a shard has the new version before `upgrade finalize`");
  }

  @Test
  void findsPromiseThatIsNotStored() throws Exception {
    SourceEdit bug =
        new SourceEdit("storage.VersionPromise", "file.write(new Stored(minVersion));", "");
    assertThat(searchSeeds(bug)).contains("the cluster needs version " + NextRelease.VERSION);
  }

  private String searchSeeds(SourceEdit... bugs) throws Exception {
    NextRelease.compileInto(classDirectory, bugs);
    return SIMULATOR.searchSeeds(classDirectory, 1, SEED_COUNT);
  }
}
