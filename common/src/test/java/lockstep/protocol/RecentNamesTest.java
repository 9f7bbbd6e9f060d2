package lockstep.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import org.junit.jupiter.api.Test;

class RecentNamesTest {
  private static String generateText(Random random, String alphabet) {
    StringBuilder text = new StringBuilder();
    random
        .ints(1 + random.nextInt(40), 0, alphabet.length())
        .forEach(index -> text.append(alphabet.charAt(index)));
    return text.toString();
  }

  @Test
  void internedNameEqualsTheEncodedOneAlsoIfItsSlotIsTaken() {
    Random random = new Random(1);
    for (int count = 0; count < 20_000; count++) {
      String text = generateText(random, "ab");
      // These differ only in bytes that the hash omits.
      ObjectName name = ObjectName.of(random.nextBoolean() ? text : "channel/" + text + "/suffix/");
      byte[] encoded = ObjectName.INTERNING_CODEC.encode(name);
      assertThat(encoded).isEqualTo(ObjectName.CODEC.encode(name));
      ObjectName decoded = ObjectName.INTERNING_CODEC.decode(encoded);
      assertThat(decoded).isEqualTo(name).hasSameHashCodeAs(name);
      assertThat(ObjectName.INTERNING_CODEC.decode(encoded)).isSameAs(decoded);
    }
  }

  @Test
  void emptyOrTruncatedChannelNameIsMalformed() {
    Codec<DeliveryId> codec = Codec.of(DeliveryId.class);
    assertThatThrownBy(() -> codec.decode(new byte[] {0, 1, 1}))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> codec.decode(new byte[] {9, 1, 1}))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void tagIsFoundAtEveryOffset() {
    Random random = new Random(1);
    for (int count = 0; count < 20_000; count++) {
      String text = generateText(random, "{}|z\u00fbaaaaaaaaaaaa");
      int start = text.indexOf('{') + 1;
      int end = start == 0 ? -1 : text.indexOf('}', start);
      byte[] hashed = (end > start ? text.substring(start, end) : text).getBytes(UTF_8);
      assertThat(ObjectName.of(text).getShardHash())
          .as(text)
          .isEqualTo((int) (ObjectName.computeHash(hashed, 0, hashed.length) >>> Integer.SIZE));
    }
  }
}
