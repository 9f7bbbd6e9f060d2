package lockstep.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import lockstep.function.TestServer;
import org.junit.jupiter.api.Test;

class JavaRecordFactoryTest {
  record OldWeight(String label, int amount) {}

  record NewWeight(String label, long amount, String unit) {
    NewWeight {
      label = "#" + label;
      if (unit == null) {
        amount *= 1000;
        unit = "g";
      }
    }
  }

  @Test
  void constructorConvertsAnOlderVersionButDoesNotRepeatItsOtherChanges() {
    ValueCodec codec = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);
    String encoded = new String(codec.encode(new OldWeight("#box", 2)), ISO_8859_1);
    assertThat(codec.decode(encoded.replace("OldWeight", "NewWeight").getBytes(ISO_8859_1)))
        .isEqualTo(new NewWeight("box", 2000, "g"));
  }
}
