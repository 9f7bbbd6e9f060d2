package lockstep.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestPacerTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "an eighth of the round trip,   32, 4000,   2, 0,   500",
    "less the work,                 32, 4000,   2, 300, 200",
    "none after a long cycle,       32, 4000,   2, 900, 0",
    "at most a millisecond,         32, 900000, 2, 0,   1000",
    "none for one caller,           1,  4000,   1, 0,   0",
    "none for a short round trip,   32, 1000,   2, 0,   0",
    "none after a full cycle,       256, 4000, 32, 0,   0",
    "none after a cycle of timers,  32, 4000,   0, 0,   0"
  })
  void selectsSleep(
      String description,
      int inFlightCount,
      long roundTripMicros,
      int resultsPerCycle,
      long workMicros,
      long expectedMicros) {
    RequestPacer pacer = new RequestPacer();
    for (int count = 0; count < inFlightCount; count++) {
      pacer.countRequest();
    }
    replaceRequests(pacer, 200, roundTripMicros);
    var unused = pacer.finishCycle(0);
    replaceRequests(pacer, resultsPerCycle, roundTripMicros);
    assertThat(Math.round(pacer.finishCycle(workMicros * 1000) / 1000.0)).isEqualTo(expectedMicros);
  }

  private static void replaceRequests(RequestPacer pacer, int requestCount, long roundTripMicros) {
    for (int count = 0; count < requestCount; count++) {
      pacer.countResult(roundTripMicros * 1000);
      pacer.countRequest();
    }
  }
}
