package lockstep.shard.snapshot;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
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
  record Header(int formatVersion, int shard, int shardCount) {}

  static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);
  static final Codec<Integer> COUNT_CODEC = Codec.of(Integer.class);
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int INITIAL_BUFFER_BYTES = 4 << 10;

  private record Section<T>(Codec<T> codec, Supplier<List<T>> records, Runnable onEncoded) {}

  private final List<Section<?>> sections = new ArrayList<>();

  public void addHeader(int formatVersion, int shard, int shardCount) {
    add(HEADER_CODEC, new Header(formatVersion, shard, shardCount));
  }

  public <T> void add(Codec<T> codec, T record) {
    addAll(codec, List.of(record));
  }

  /** Takes ownership of {@code records}. */
  public <T> void addAll(Codec<T> codec, List<T> records) {
    addLazily(codec, () -> records);
  }

  /** Adds a list that {@code records} computes from immutable data while the stream is read. */
  public <T> void addLazily(Codec<T> codec, Supplier<List<T>> records) {
    addLazily(codec, records, () -> {});
  }

  /** Also runs {@code onEncoded} once the stream no longer reads the records. */
  public <T> void addLazily(Codec<T> codec, Supplier<List<T>> records, Runnable onEncoded) {
    sections.add(new Section<>(codec, records, onEncoded));
  }

  /**
   * Returns the encoded snapshot, once. Reading it encodes one chunk at a time; it needs no
   * closing.
   */
  public InputStream openStream() {
    return new SequenceInputStream(new ChunkEncoder());
  }

  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no Iterator.
  private final class ChunkEncoder implements Enumeration<InputStream> {
    private final WireWriter chunk = new WireWriter(INITIAL_BUFFER_BYTES);
    private int sectionIndex;

    /** Encodes the next record of the current section; returns false if there is none. */
    private BooleanSupplier recordEncoder = () -> false;

    private boolean hasEnded;

    @Override
    public boolean hasMoreElements() {
      return !hasEnded;
    }

    @Override
    public InputStream nextElement() {
      chunk.clear();
      while (!hasEnded && chunk.size() < CHUNK_BYTES) {
        if (!recordEncoder.getAsBoolean()) {
          hasEnded = sectionIndex == sections.size();
          if (!hasEnded) {
            startSection(sections.get(sectionIndex++));
          }
        }
      }
      byte[] length = ByteBuffer.allocate(Integer.BYTES).putInt(chunk.size()).array();
      return chunk.size() == 0
          ? InputStream.nullInputStream()
          : new SequenceInputStream(
              new ByteArrayInputStream(length),
              new ByteArrayInputStream(chunk.getBuffer(), 0, chunk.size()));
    }

    private <T> void startSection(Section<T> section) {
      List<T> records = section.records().get();
      COUNT_CODEC.write(chunk, records.size());
      Iterator<T> iterator = records.iterator();
      recordEncoder =
          () -> {
            boolean hasNext = iterator.hasNext();
            if (hasNext) {
              section.codec().write(chunk, iterator.next());
            } else {
              section.onEncoded().run();
            }
            return hasNext;
          };
    }
  }
}
