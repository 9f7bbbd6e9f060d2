package lockstep.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ValuePrinterTest {
  /** A TreeMap with the comparator {@code >} and three views of it, from release 0.3.0. */
  private static final byte[] VIEWS =
      HexFormat.of()
          .parseHex(
              "130420061d14001201334e636c6f6a7572652e636f72652f3e0002c3c4c1c2290324000001c229022903240002c200290424000001c2");

  @Test
  void printsStoredViewsOfAMapWithABuiltInOrder() {
    assertThat(ValuePrinter.formatValue(VIEWS)).isEqualTo("[{3 4, 1 2} {3 4} #{1} {3 4}]");
  }

  @Test
  void printsAStoredMapThatHasOneRecordKeyTwice() {
    // An array map of two records a.K{:id 1} without the flag CHECKED.
    byte[] map = HexFormat.of().parseHex("0e02220083612e4b0001426964c100c2220101426964c100c3");
    assertThat(ValuePrinter.formatValue(map)).isEqualTo("{#a.K{:id 1} 2, #a.K{:id 1} 3}");
  }

  @Test
  void printsTheFormsOfStoredViewsThatNeedAnotherComparator() {
    byte[] views = new String(VIEWS, ISO_8859_1).replace("core/>", "core/-").getBytes(ISO_8859_1);
    assertThat(ValuePrinter.formatValue(views))
        .isEqualTo(
            "[{3 4, 1 2} (subseq {3 4, 1 2} < 2)"
                + " (keys (subseq {3 4, 1 2} >= 2)) (reverse (subseq {3 4, 1 2} < 2))]");
  }
}
