package lockstep.exchange;

import java.util.ArrayDeque;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Passes envelopes between threads, in chunks whose buffers are reused. Thread-safe. */
final class Mailbox {
  /** A chunk ends with the first envelope that reaches this size. */
  static final int CHUNK_BYTES = 128 * 1024;

  private final ArrayDeque<WireWriter> chunks = new ArrayDeque<>();
  private @Nullable WireWriter spare;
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
    WireWriter empty = spare == null ? new WireWriter() : spare;
    spare = null;
    return empty;
  }

  /** Removes the oldest chunk. {@code consumed} is the result of the previous call, for reuse. */
  synchronized @Nullable WireWriter poll(@Nullable WireWriter consumed) {
    if (consumed != null) {
      consumed.clear();
      spare = consumed;
    }
    WireWriter chunk = chunks.poll();
    if (chunk != null) {
      queuedBytes -= chunk.size();
    }
    return chunk;
  }
}
