package lockstep.replica.state;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import lockstep.memory.MemoryBudget;

/** Ends a load whose state would exceed {@link MemoryBudget#getLoadableBytes}. */
record LoadLimit(MemoryBudget memory) {
  /** The state needs at least {@link #requiredBytes}, which the server does not have. */
  static final class ExceededException extends IOException {
    private static final long serialVersionUID = 1;

    final long requiredBytes;

    ExceededException(long requiredBytes) {
      super("no room for a state of " + requiredBytes + " bytes");
      this.requiredBytes = requiredBytes;
    }
  }

  void checkSize(long heapBytes) throws ExceededException {
    if (heapBytes > Math.max(0, memory.getLoadableBytes())) {
      throw new ExceededException(heapBytes);
    }
  }

  /** Returns a stream that checks the size of what has been read from {@code snapshot}. */
  InputStream limitStream(InputStream snapshot) {
    return new FilterInputStream(snapshot) {
      private long readBytes;

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        readBytes += Math.max(0, count);
        checkSize(readBytes);
        return count;
      }
    };
  }
}
