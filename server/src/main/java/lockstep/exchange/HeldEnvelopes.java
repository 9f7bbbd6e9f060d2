package lockstep.exchange;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import lockstep.wire.WireWriter;

/**
 * The envelopes for one {@link Outlet} that wait for a sync of the WAL, in the order in which any
 * thread has added them. Only the network loop removes them.
 */
final class HeldEnvelopes {
  private record Envelope(long position, MessageKind kind, int address, byte[] body) {}

  private final Queue<Envelope> envelopes = new ConcurrentLinkedQueue<>();
  private WireWriter released = new WireWriter();

  void add(long position, MessageKind kind, int address, byte[] body) {
    envelopes.add(new Envelope(position, kind, address, body));
  }

  boolean isEmpty() {
    return envelopes.isEmpty();
  }

  /** Moves the leading envelopes whose positions are below {@code syncedPosition}. */
  void release(long syncedPosition, Mailbox target) {
    for (Envelope next; (next = envelopes.peek()) != null && next.position() < syncedPosition; ) {
      envelopes.remove();
      int offset = Outbox.startEnvelope(released, next.kind(), next.address());
      released.writeRaw(next.body(), 0, next.body().length);
      released.finishBytes(offset);
    }
    if (released.size() > 0) {
      released = target.add(released);
    }
  }
}
