package lockstep.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@org.junit.jupiter.api.Tag("fuzz")
class CodecTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Shape {}

  @Tag(3)
  record Point() implements Shape {}

  @Tag(7)
  record Label(
      int count,
      long id,
      boolean isVisible,
      double weight,
      String text,
      Color color,
      byte @Nullable [] icon,
      @Nullable Integer parent,
      List<List<Long>> rows)
      implements Shape {}

  private static final Codec<Shape> CODEC = Codec.of(Shape.class);

  private static Label generateLabel(Random random) {
    byte[] icon = new byte[random.nextInt(300)];
    random.nextBytes(icon);
    return new Label(
        random.nextInt() >> random.nextInt(32),
        random.nextLong() >> random.nextInt(64),
        random.nextBoolean(),
        random.nextGaussian(),
        "é" + random.nextInt(),
        Color.values()[random.nextInt(2)],
        random.nextBoolean() ? icon : null,
        random.nextBoolean() ? Integer.valueOf(random.nextInt()) : null,
        List.of(random.longs(random.nextInt(4)).boxed().toList()));
  }

  @Test
  void roundTripsGeneratedRecords() {
    Random random = new Random(1);
    for (int index = 0; index < 500; index++) {
      Label label = generateLabel(random);
      assertThat(CODEC.decode(CODEC.encode(label))).usingRecursiveComparison().isEqualTo(label);
    }
    assertThat(CODEC.encode(new Point())).containsExactly(3);
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes = CODEC.encode(generateLabel(new Random(2)));
    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> CODEC.decode(prefix)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void mutatedInputDecodesOrThrowsMalformedData() {
    Random random = new Random(3);
    int rejectedCount = 0;
    for (int index = 0; index < 20_000; index++) {
      byte[] bytes = CODEC.encode(generateLabel(random));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        CODEC.decode(bytes);
      } catch (MalformedDataException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isPositive();
  }
}
