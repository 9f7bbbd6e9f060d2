package lockstep.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrafficMeterTest {
  @ParameterizedTest
  @CsvSource({
    "3, 120, 1, SERIAL",
    "4, 120, 1, OTHER",
    "3, 120, 2, OTHER",
    "3, 500, 1, FRAGMENTED",
    "3, 50, 31, FRAGMENTED",
    "3, 50, 32, BATCHED"
  })
  void classifiesTheFramesOfOneWindow(
      int connectionCount, int frameCount, int messagesPerFrame, TrafficMeter.Pattern expected) {
    List<Connection> connections =
        Stream.generate(TrafficMeterTest::createConnection).limit(connectionCount).toList();
    TrafficMeter meter = new TrafficMeter();
    long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    meter.getPattern(startNanos);
    for (int frame = 0; frame < frameCount; frame++) {
      meter.countFrame(connections.get(frame % connectionCount), messagesPerFrame);
    }
    assertThat(meter.getPattern(startNanos + TimeUnit.MILLISECONDS.toNanos(20)))
        .isEqualTo(expected);
  }

  /** Returns a connection that supports only {@code equals}. */
  private static Connection createConnection() {
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) -> proxy == arguments[0]);
  }
}
