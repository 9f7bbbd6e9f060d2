package lockstep.shard.snapshot;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import lockstep.wire.Codec;
import lockstep.wire.WireWriter;

/**
 * Collects immutable records on the state machine's thread, and encodes them later on any thread.
 *
 * <p>The format is a series of chunks, each a 32-bit length and whole records, so that neither side
 * holds more than a chunk in encoded form.
 */
public final class SnapshotWriter {
  static final Codec<Integer> COUNT_CODEC = Codec.of(Integer.class);
  private static final int CHUNK_BYTES = 64 << 10;

  private record Section<T>(Codec<T> codec, Supplier<List<T>> records) {}

  private final List<Section<?>> sections = new ArrayList<>();

  public <T> void add(Codec<T> codec, T record) {
    addAll(codec, List.of(record));
  }

  /** Takes ownership of {@code records}. */
  public <T> void addAll(Codec<T> codec, List<T> records) {
    addLazily(codec, () -> records);
  }

  /** Adds a list that {@code records} computes from immutable data during {@link #writeTo}. */
  public <T> void addLazily(Codec<T> codec, Supplier<List<T>> records) {
    sections.add(new Section<>(codec, records));
  }

  public void writeTo(OutputStream output) throws IOException {
    DataOutputStream stream = new DataOutputStream(output);
    WireWriter chunk = new WireWriter(2 * CHUNK_BYTES);
    for (Section<?> section : sections) {
      writeSection(section, chunk, stream);
    }
    writeChunk(chunk, stream);
  }

  private static <T> void writeSection(
      Section<T> section, WireWriter chunk, DataOutputStream stream) throws IOException {
    List<T> records = section.records().get();
    COUNT_CODEC.write(chunk, records.size());
    for (T record : records) {
      if (chunk.size() >= CHUNK_BYTES) {
        writeChunk(chunk, stream);
      }
      section.codec().write(chunk, record);
    }
  }

  private static void writeChunk(WireWriter chunk, DataOutputStream stream) throws IOException {
    stream.writeInt(chunk.size());
    stream.write(chunk.getBuffer(), 0, chunk.size());
    chunk.clear();
  }
}
