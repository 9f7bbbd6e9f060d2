package lockstep.checker;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Reads many small streams into one array, where the JDK allocates up to 16 KiB for each. */
public final class StreamBuffer {
  private byte[] bytes = new byte[4 << 10];
  private int length;

  /** Replaces the content with the rest of {@code input}, and returns its length. */
  public int readStream(InputStream input) {
    try {
      length = input.readNBytes(bytes, 0, bytes.length);
      while (length == bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * length);
        length += input.readNBytes(bytes, length, length);
      }
      return length;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the array that starts with the content, until the next {@link #readStream}. */
  public byte[] getArray() {
    return bytes;
  }

  public byte[] copyContent() {
    return Arrays.copyOf(bytes, length);
  }
}
