package lockstep.exchange;

import java.util.ArrayDeque;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Passes envelopes from any thread to one consumer, in chunks whose buffers are reused. Envelopes
 * are copied only to join a chunk that is waiting. Thread-safe.
 */
final class Mailbox {
  /** A chunk ends with the first envelope that reaches this size. */
  static final int CHUNK_BYTES = 128 * 1024;

  private static final int MAX_SPARE_COUNT = 4;

  private final ArrayDeque<WireWriter> chunks = new ArrayDeque<>();
  private final ArrayDeque<WireWriter> spares = new ArrayDeque<>();
  private @Nullable WireWriter polled;
  private volatile long queuedBytes;

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Takes the envelopes in {@code filled}, and returns an empty writer to use in its place. */
  synchronized WireWriter add(WireWriter filled) {
    queuedBytes += filled.size();
    WireWriter last = chunks.peekLast();
    if (last != null && last.size() + filled.size() <= CHUNK_BYTES) {
      last.writeRaw(filled.getBuffer(), 0, filled.size());
      filled.clear();
      return filled;
    }
    chunks.add(filled);
    return spares.isEmpty() ? new WireWriter() : spares.pop();
  }

  /** Removes the oldest chunk, which is valid until the next one is returned. */
  @Nullable WireWriter poll() {
    return queuedBytes == 0 ? null : removeChunk();
  }

  private synchronized WireWriter removeChunk() {
    if (polled != null && spares.size() < MAX_SPARE_COUNT) {
      polled.clear();
      spares.push(polled);
    }
    WireWriter chunk = chunks.remove();
    queuedBytes -= chunk.size();
    // A larger chunk is mostly one value, and its buffer is not kept.
    polled = chunk.size() <= 2 * CHUNK_BYTES ? chunk : null;
    return chunk;
  }
}
