package lockstep.handle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.function.TestServer;
import lockstep.value.TestHandles;
import lockstep.value.ValueCodec;
import org.junit.jupiter.api.Test;

class OrderingKeyEncoderTest {
  @Test
  @SuppressWarnings({"removal", "deprecation", "BoxedPrimitiveConstructor"})
  void equalBooleansHaveEqualEncodings() {
    ValueCodec codec = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);
    assertThat(new OrderingKeyEncoder(codec::encode).encodeKey(List.of(new Boolean(true))))
        .isEqualTo(new OrderingKeyEncoder(codec::encode).encodeKey(List.of(true)));
  }
}
