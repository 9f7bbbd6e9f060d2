package lockstep.shard.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.wire.Codec;
import org.junit.jupiter.api.Test;

class ValueDeltaTest {
  private static final Codec<ValueDelta> CODEC = Codec.of(ValueDelta.class);
  private static final ObjectName NAME = ObjectName.of("parcel");

  private final Random random = new Random(1);
  private final ObjectTable table = new ObjectTable(new BundleStore(), new WatchTable());

  @Test
  void reproducesRandomlyEditedValuesInAtMostHalfTheirSize() {
    int deltaCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      // A small alphabet makes accidental matches common.
      int alphabetSize = random.nextBoolean() ? 2 : 256;
      byte[] base = createBytes(random.nextInt(trial % 10 == 0 ? 6000 : 200), alphabetSize);
      byte[] value = base;
      for (int editCount = random.nextInt(4); editCount > 0; editCount--) {
        int newCount = random.nextInt(20);
        int start = random.nextInt(value.length + 1);
        int end =
            Math.min(value.length, start + (random.nextBoolean() ? newCount : random.nextInt(20)));
        value = replaceRange(value, start, end, createBytes(newCount, alphabetSize));
      }

      ValueDelta delta = ValueDelta.compute(base, value);

      if (delta != null) {
        deltaCount++;
        byte[] encoded = CODEC.encode(delta);
        assertThat(encoded.length).isLessThanOrEqualTo(value.length / 2 + 1);
        storeValue(base);
        long otherBytes = table.getByteCount() - base.length;
        // A capture must keep the base, so the table cannot overwrite it.
        Supplier<Stream<ObjectSummary>> capture = trial % 3 == 0 ? table.captureSummaries() : null;
        table.applyWrite(new ObjectWrite.Patch(NAME, CODEC.decode(encoded)));
        assertThat(table.findObject(NAME).value()).isEqualTo(value);
        assertThat(table.getByteCount()).isEqualTo(otherBytes + value.length);
        if (capture != null) {
          assertThat(capture.get())
              .containsExactly(new ObjectSummary(NAME, ObjectKind.ATOM, base.length));
        }
      }
    }
    assertThat(deltaCount).isGreaterThan(10_000);
  }

  @Test
  void staysSmallForChangedCountAndAppendedElement() {
    byte[] base = createBytes(1000, 256);
    byte[] value = Arrays.copyOf(base, 1010);
    value[1]++;

    assertThat(ValueDelta.compute(base, value).edits()).hasSizeLessThan(30);
  }

  @Test
  void hasItsMinimumSizeForScatteredChangesToALargeValue() {
    byte[] base = createBytes(160_000, 256);
    for (int trial = 0; trial < 50; trial++) {
      byte[] value = base;
      for (int editCount = 0; editCount < 5; editCount++) {
        int start = random.nextInt(value.length - 20);
        byte[] inserted = createBytes(random.nextInt(20), 256);
        value = replaceRange(value, start, start + random.nextInt(20), inserted);
      }
      ValueDelta delta = ValueDelta.compute(base, value);
      assertThat(delta.edits()).hasSize(value.length / ShiftedEdits.MAX_EXPANSION);
      assertThat(Arrays.equals(delta.applyTo(base, 0), value)).isTrue();
    }
  }

  @Test
  void isNotUsedForUnrelatedValues() {
    assertThat(ValueDelta.compute(createBytes(5000, 256), createBytes(5000, 256))).isNull();
    assertThat(ValueDelta.compute(createBytes(500, 256), createBytes(500, 256))).isNull();
  }

  @Test
  void refusesAnotherBase() {
    byte[] base = createBytes(100, 256);
    ObjectWrite.Patch patch = new ObjectWrite.Patch(NAME, ValueDelta.compute(base, base));
    assertThat(table.canApply(patch)).isFalse();
    storeValue(base);
    assertThat(table.canApply(patch)).isTrue();

    base[50]++;
    storeValue(base);

    assertThat(table.canApply(patch)).isFalse();
    assertThatThrownBy(() -> table.applyWrite(patch)).isInstanceOf(IllegalStateException.class);
  }

  private void storeValue(byte[] value) {
    table.applyWrite(
        new ObjectWrite.Replace(NAME, new StoredObject(ObjectKind.ATOM, value, null, null), true));
  }

  private byte[] createBytes(int length, int alphabetSize) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) random.nextInt(alphabetSize);
    }
    return bytes;
  }

  private static byte[] replaceRange(byte[] bytes, int start, int end, byte[] replacement) {
    ByteArrayOutputStream result = new ByteArrayOutputStream();
    result.write(bytes, 0, start);
    result.writeBytes(replacement);
    result.write(bytes, end, bytes.length - end);
    return result.toByteArray();
  }
}
