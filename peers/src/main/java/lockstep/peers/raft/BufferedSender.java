package lockstep.peers.raft;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import lockstep.peers.run.DaemonThreads;

/** The sending half of a pipelined connection: callers append, and one thread writes. */
final class BufferedSender {
  /** Holds the largest reply of each of {@link Protocol#MAX_CALLER_COUNT} callers. */
  private static final int BUFFER_BYTES = 4 << 20;

  private ByteBuffer pending = ByteBuffer.allocate(BUFFER_BYTES);
  private ByteBuffer writing = ByteBuffer.allocate(BUFFER_BYTES);

  BufferedSender(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    DaemonThreads.start(
        "sender",
        () -> {
          while (true) {
            ByteBuffer buffer = swapBuffers();
            socket.getOutputStream().write(buffer.array(), buffer.arrayOffset(), buffer.position());
          }
        });
  }

  private synchronized ByteBuffer swapBuffers() throws InterruptedException {
    while (pending.position() == 0) {
      wait();
    }
    ByteBuffer filled = pending;
    pending = writing.clear();
    writing = filled;
    return filled;
  }

  synchronized void send(byte[] bytes) {
    if (pending.position() == 0) {
      notifyAll();
    }
    pending.put(bytes);
  }
}
