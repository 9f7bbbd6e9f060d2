package lockstep.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Makes the events of a connection available to the test's thread. */
class RecordingHandler implements ConnectionHandler {
  static final long TIMEOUT_SECONDS = 30;

  final CompletableFuture<Connection> opened = new CompletableFuture<>();
  final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  final BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();
  volatile String threadName;

  @Override
  public void handleOpen(Connection connection) {
    threadName = Thread.currentThread().getName();
    opened.complete(connection);
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    threadName = Thread.currentThread().getName();
    frames.add(Arrays.copyOf(frame, length));
  }

  @Override
  public void handleClose(String reason) {
    closeReasons.add(reason);
  }

  Connection awaitOpen() throws Exception {
    return opened.get(TIMEOUT_SECONDS, SECONDS);
  }

  byte[] awaitFrame() throws InterruptedException {
    return takeElement(frames);
  }

  String awaitClose() throws InterruptedException {
    return takeElement(closeReasons);
  }

  static <T> T takeElement(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT_SECONDS, SECONDS);
    assertThat(element).as("event within the timeout").isNotNull();
    return element;
  }
}
