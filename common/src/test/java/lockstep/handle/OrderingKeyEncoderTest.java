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
  private static final ValueCodec CODEC = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);

  private static Object createKey(String source) {
    return Clojure.var("clojure.core", "load-string")
        .invoke("(ns ordering-keys) (defrecord DriverKey [id region]) " + source);
  }

  private static byte[] encodeKey(String source) {
    return new OrderingKeyEncoder(CODEC::encode).encodeKey(createKey(source));
  }

  @Test
  void keyOfAReleasedClientKeepsItsNilField() {
    PutOptions released =
        PutOptions.DEFAULTS.withKey(createKey("(->DriverKey 7 nil)")).allowNilFieldsInKey();
    assertThat(new OrderingKeyEncoder(CODEC::encode).encodeKey(released.key()))
        .isEqualTo(encodeKey("{:id 7 :region nil}"));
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
    assertThat(new OrderingKeyEncoder(CODEC::encode).encodeKey(List.of(new Boolean(true))))
        .isEqualTo(new OrderingKeyEncoder(CODEC::encode).encodeKey(List.of(true)));
  }
}
