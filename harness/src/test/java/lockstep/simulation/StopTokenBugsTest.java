package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Planted bugs that need more coincidences than random seeds provide. Each must lose acknowledged
 * writes in a scripted scenario of {@code RestartProofTest}, which passes without it.
 */
class StopTokenBugsTest {
  private static final String SCENARIO_CLASS_NAME = "lockstep.simulation.workload.RestartProofTest";

  static List<Arguments> listBugsWithScenarios() {
    return List.of(
        arguments(
            new PlantedBug(
                "a stop token needs no holder",
                "storage.ProofStore",
                "token.holderIds().size(),",
                "0,"),
            "stopTokenIsNotConfirmedByAPeerThatIsNoHolder"),
        arguments(
            new PlantedBug(
                "a host marker needs no holder of the stop token",
                "peer.RestartProver",
                "store.saveStopToken(holderIds, minHolderCount);",
                "store.saveStopToken(holderIds, 0);"),
            "markerOfAStoppedServerIsNotConfirmedByAPeerThatIsNoHolder"),
        arguments(
            new PlantedBug(
                "two copies of a stop token propose the same host id",
                "storage.ProofStore",
                "initialHostId, token.hostId(),",
                "token.hostId() ^ 1, token.hostId(),"),
            "secondCopyOfAStopTokenIsRefusedByAHolderThatHasForgottenTheFirstBoot"));
  }

  @ParameterizedTest
  @MethodSource("listBugsWithScenarios")
  void scenarioLosesWritesWithTheBug(PlantedBug bug, String methodName, @TempDir Path directory)
      throws IOException, ClassNotFoundException {
    bug.compileInto(directory);
    try (URLClassLoader loader = createClassLoader(directory)) {
      Class<?> type = loader.loadClass(SCENARIO_CLASS_NAME);
      Object scenarios = ReflectionSupport.newInstance(type);

      assertThatThrownBy(
              () ->
                  ReflectionSupport.invokeMethod(
                      ReflectionSupport.findMethod(type, methodName).orElseThrow(), scenarios))
          .isInstanceOf(AssertionError.class)
          .hasMessageContainingAll("to be greater than or equal to", "20L");
    }
  }

  /** Returns a loader of the whole class path, with {@code classDirectory} in front. */
  private static URLClassLoader createClassLoader(Path classDirectory) throws IOException {
    List<URL> urls = new ArrayList<>(List.of(classDirectory.toUri().toURL()));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }
}
