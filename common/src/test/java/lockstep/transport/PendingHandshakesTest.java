package lockstep.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PendingHandshakesTest {
  private final PendingHandshakes handshakes = new PendingHandshakes(2);
  private final List<String> closedNames = new ArrayList<>();

  private PendingHandshakes.Handshake addHandshake(String host, String name, int seconds) {
    return handshakes.add(host, TimeUnit.SECONDS.toNanos(seconds), () -> closedNames.add(name));
  }

  @Test
  void closesTheNewestConnectionUntilTheOldestIsStale() {
    addHandshake("a", "first", 0);
    addHandshake("a", "second", 0);
    addHandshake("a", "third", 3);
    addHandshake("a", "fourth", 4);
    assertThat(closedNames).containsExactly("third", "first");
  }

  @Test
  void closesAConnectionOfTheHostWithTheMost() {
    addHandshake("a", "first", 0);
    addHandshake("a", "second", 0);
    addHandshake("b", "third", 0);
    assertThat(closedNames).containsExactly("second");
  }

  @Test
  void subtractsAFinishedHandshakeOnce() {
    PendingHandshakes.Handshake first = addHandshake("a", "first", 0);
    addHandshake("a", "second", 0);
    first.finish();
    first.finish();
    addHandshake("a", "third", 0);
    addHandshake("a", "fourth", 0);
    assertThat(closedNames).containsExactly("fourth");
  }
}
