package lockstep.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lockstep.handle.UpdateFunction;
import org.junit.jupiter.api.Test;

class RebuiltComparatorsTest {
  /**
   * Release 0.3.0 encoded this function. It looks its argument up in a static and a captured
   * record, whose constructor sorts the map with a lambda that ignores case. It also counts the one
   * element of a static record's set, to which the constructor adds an element.
   */
  private static final Path FIXTURE = Path.of("src/test/resources/format-3-rates");

  @Test
  @SuppressWarnings("unchecked")
  void storedCodeKeepsTheComparatorThatOnlyItsConstructorHas() throws IOException {
    LinkedBundle bundle = TestServer.linkBundle(Files.readAllBytes(FIXTURE.resolve("bundle")));
    Object function = bundle.decodeCall(Files.readAllBytes(FIXTURE.resolve("payload"))).values()[0];
    assertThat(((UpdateFunction<Object>) function).apply("NORTH")).isEqualTo(List.of(1L, 2L, 1));
  }
}
