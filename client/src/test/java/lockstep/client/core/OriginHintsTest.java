package lockstep.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.Test;

class OriginHintsTest {
  private static final BundleId BUNDLE_ID = new BundleId(1, 1);

  private final OriginHints hints = new OriginHints();

  private void recordHints(int count, int keyIndex) {
    for (int index = 0; index < count; index++) {
      hints.recordHint(new ServerMessage.OriginHint(BUNDLE_ID, ObjectName.of("hot"), keyIndex));
    }
  }

  private String selectKey(BundleId bundleId, String... keys) {
    return hints.selectKey(bundleId, Stream.of(keys).map(ObjectName::of).toList()).toString();
  }

  @Test
  void selectsHintedKeyAndOtherwiseItsIndexOnlyForTheSameCode() {
    recordHints(1, 1);
    assertThat(selectKey(BUNDLE_ID, "hot", "b")).isEqualTo("hot");
    assertThat(selectKey(BUNDLE_ID, "a", "b", "c")).isEqualTo("b");
    assertThat(selectKey(new BundleId(2, 2), "a", "hot")).isEqualTo("a");
  }

  @Test
  void recentHintsOutweighOldOnes() {
    recordHints(1000, 1);
    recordHints(16, 2);
    assertThat(selectKey(BUNDLE_ID, "a", "b", "c")).isEqualTo("c");
    assertThat(selectKey(BUNDLE_ID, "a", "b")).isEqualTo("b");
  }

  @Test
  void ignoresIndexOutOfRange() {
    recordHints(1, -1);
    recordHints(1, Integer.MAX_VALUE);
    assertThat(selectKey(BUNDLE_ID, "a", "b")).isEqualTo("a");
  }
}
