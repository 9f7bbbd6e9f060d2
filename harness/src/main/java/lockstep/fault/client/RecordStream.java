package lockstep.fault.client;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import lockstep.checker.HistoryEvent;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Length-prefixed records. Each is written by one system call with no buffer, so a file keeps it
 * when the process is killed.
 */
public record RecordStream<T>(Codec<T> codec) {
  public static final RecordStream<HistoryEvent> EVENTS =
      new RecordStream<>(Codec.of(HistoryEvent.class));
  public static final RecordStream<ClientCommand> COMMANDS =
      new RecordStream<>(Codec.of(ClientCommand.class));

  /** Thread-safe if {@code output} is a file in append mode. */
  public void writeRecord(OutputStream output, T record) throws IOException {
    byte[] bytes = codec.encode(record);
    output.write(
        ByteBuffer.allocate(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes).array());
    output.flush();
  }

  /** Returns null at the end of {@code input}, or if its last record is incomplete. */
  public @Nullable T readRecord(DataInputStream input) throws IOException {
    try {
      byte[] bytes = new byte[input.readInt()];
      input.readFully(bytes);
      return codec.decode(bytes);
    } catch (EOFException end) {
      return null;
    }
  }
}
