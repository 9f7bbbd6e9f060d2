package lockstep.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientTrafficTest {
  @ParameterizedTest
  @CsvSource({"200, 50, 20000", "4, 5000, 400", "4000, 1, 0", "100, 9, 3000"})
  void spacesOnlyManyActiveClients(int clientCount, int frameCount, int expectedMicros) {
    ClientTraffic traffic = new ClientTraffic();
    for (int client = 0; client < clientCount; client++) {
      traffic.replaceFrameCount(0, frameCount);
    }
    assertThat(traffic.computeSpacingMicros()).isEqualTo(expectedMicros);

    for (int client = 0; client < clientCount; client++) {
      traffic.replaceFrameCount(frameCount, 0);
    }
    assertThat(traffic.computeSpacingMicros()).isZero();
  }
}
