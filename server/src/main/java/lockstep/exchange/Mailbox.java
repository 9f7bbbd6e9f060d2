package lockstep.exchange;

import java.util.ArrayDeque;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Passes envelopes from any thread to one consumer, in chunks whose buffers are reused. Both sides
 * copy, so that each encodes or decodes in a buffer of its own: a bulk copy fetches many cache
 * lines from another core at once, whereas a codec waits for each. Thread-safe.
 */
final class Mailbox {
  /** A chunk ends with the first envelope that reaches this size. */
  static final int CHUNK_BYTES = 128 * 1024;

  /** A larger chunk is mostly one value, and is passed on without a copy. */
  private static final int MAX_COPIED_BYTES = 2 * CHUNK_BYTES;

  private static final int MAX_SPARE_COUNT = 4;

  private final ArrayDeque<WireWriter> chunks = new ArrayDeque<>();
  private final ArrayDeque<WireWriter> spares = new ArrayDeque<>();
  private final WireWriter polled = new WireWriter();
  private volatile long queuedBytes;

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Takes the envelopes in {@code filled}, and returns an empty writer to use in its place. */
  synchronized WireWriter add(WireWriter filled) {
    queuedBytes += filled.size();
    if (filled.size() > MAX_COPIED_BYTES) {
      chunks.add(filled);
      return new WireWriter();
    }
    if (chunks.isEmpty() || chunks.getLast().size() + filled.size() > CHUNK_BYTES) {
      chunks.add(spares.isEmpty() ? new WireWriter() : spares.pop());
    }
    moveContent(filled, chunks.getLast());
    return filled;
  }

  /** Removes the oldest chunk, which is valid until the next call. */
  @Nullable WireWriter poll() {
    return queuedBytes == 0 ? null : removeChunk();
  }

  private synchronized WireWriter removeChunk() {
    WireWriter chunk = chunks.remove();
    queuedBytes -= chunk.size();
    if (chunk.size() > MAX_COPIED_BYTES) {
      return chunk;
    }
    polled.clear();
    moveContent(chunk, polled);
    if (spares.size() < MAX_SPARE_COUNT) {
      spares.push(chunk);
    }
    return polled;
  }

  private static void moveContent(WireWriter source, WireWriter target) {
    target.writeRaw(source.getBuffer(), 0, source.size());
    source.clear();
  }
}
