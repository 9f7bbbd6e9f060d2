package lockstep.handle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.java.api.Clojure;
import java.util.List;
import lockstep.function.TestServer;
import lockstep.value.TestHandles;
import lockstep.value.ValueCodec;
import org.junit.jupiter.api.Test;

class OrderingKeyEncoderTest {
  private static byte[] encodeKey(String source) {
    ValueCodec codec = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);
    Object key =
        Clojure.var("clojure.core", "load-string")
            .invoke("(ns ordering-keys) (defrecord DriverKey [id region]) " + source);
    return new OrderingKeyEncoder(codec::encode).encodeKey(key);
  }

  @Test
  void recordWithANilFieldIsRefused() {
    assertThatThrownBy(() -> encodeKey("[(->DriverKey 7 nil)]"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(":region is nil");
  }

  @Test
  void otherRecordsAndMapsKeepAllEntries() {
    assertThat(encodeKey("(->DriverKey 7 :north)")).isEqualTo(encodeKey("{:id 7 :region :north}"));
    assertThat(encodeKey("{:id 7 :region nil}")).isNotEqualTo(encodeKey("{:id 7}"));
  }

  @Test
  @SuppressWarnings({"removal", "deprecation", "BoxedPrimitiveConstructor"})
  void equalBooleansHaveEqualEncodings() {
    ValueCodec codec = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);
    assertThat(new OrderingKeyEncoder(codec::encode).encodeKey(List.of(new Boolean(true))))
        .isEqualTo(new OrderingKeyEncoder(codec::encode).encodeKey(List.of(true)));
  }
}
