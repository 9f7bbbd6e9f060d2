package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class KubernetesManifestTest {
  private static String findDocument(String kind) throws IOException {
    return Arrays.stream(Files.readString(Path.of("../deploy/kubernetes.yaml")).split("---\n", -1))
        .filter(document -> document.contains("\nkind: " + kind + "\n"))
        .findFirst()
        .orElseThrow();
  }

  /** A rolling update of parallel pods ignores the budget, and any lower pod that is down. */
  @Test
  void onlyEvictionsWithinTheDisruptionBudgetReplaceAPod() throws IOException {
    assertThat(findDocument("StatefulSet").lines()).contains("  updateStrategy: {type: OnDelete}");
    assertThat(findDocument("PodDisruptionBudget").lines()).contains("  maxUnavailable: 1");
  }
}
