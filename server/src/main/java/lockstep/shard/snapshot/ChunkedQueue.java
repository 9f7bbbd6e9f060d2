package lockstep.shard.snapshot;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue whose capture copies one reference per 1,024 elements. A capture shares the chunks,
 * and the queue copies a shared chunk before it first removes from it.
 */
public final class ChunkedQueue<T> {
  private static final int MIN_CHUNK_LENGTH = 4;
  private static final int MAX_CHUNK_LENGTH = 1024;

  private static final class Chunk {
    @Nullable Object[] elements;
    int start;
    int end;
    boolean isShared;

    Chunk(int length) {
      elements = new Object[length];
    }
  }

  /** The elements of a chunk at a capture. Later additions write only from {@code end} on. */
  private static final class Slice {
    final @Nullable Object[] elements;
    final int start;
    final int end;

    Slice(Chunk chunk) {
      elements = chunk.elements;
      start = chunk.start;
      end = chunk.end;
    }
  }

  /** No chunk is empty. */
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>(0);

  private int size;

  public int size() {
    return size;
  }

  public void addLast(T element) {
    Chunk chunk = chunks.peekLast();
    if (chunk == null || chunk.end == chunk.elements.length) {
      chunk = new Chunk(Math.min(Math.max(size, MIN_CHUNK_LENGTH), MAX_CHUNK_LENGTH));
      chunks.addLast(chunk);
    }
    chunk.elements[chunk.end++] = element;
    size++;
  }

  /** Returns the oldest element, or throws {@link NoSuchElementException}. */
  public T getFirst() {
    Chunk chunk = chunks.getFirst();
    return castElement(chunk.elements[chunk.start]);
  }

  public T removeFirst() {
    T element = getFirst();
    Chunk chunk = chunks.getFirst();
    if (chunk.isShared) {
      chunk.elements = Arrays.copyOf(chunk.elements, chunk.elements.length);
      chunk.isShared = false;
    }
    chunk.elements[chunk.start++] = null;
    if (chunk.start == chunk.end) {
      chunks.removeFirst();
    }
    size--;
    return element;
  }

  /** Returns the {@code maxCount} oldest elements. */
  public List<T> copyFirst(int maxCount) {
    List<T> elements = new ArrayList<>();
    for (Chunk chunk : chunks) {
      for (int index = chunk.start; index < chunk.end; index++) {
        if (elements.size() == maxCount) {
          return elements;
        }
        elements.add(castElement(chunk.elements[index]));
      }
    }
    return elements;
  }

  /** Returns a supplier of the current elements, which any thread may call later. */
  public Supplier<List<T>> captureElements() {
    List<Slice> slices = new ArrayList<>(chunks.size());
    for (Chunk chunk : chunks) {
      chunk.isShared = true;
      slices.add(new Slice(chunk));
    }
    int capturedSize = size;
    return () -> {
      List<T> elements = new ArrayList<>(capturedSize);
      for (Slice slice : slices) {
        for (int index = slice.start; index < slice.end; index++) {
          elements.add(castElement(slice.elements[index]));
        }
      }
      return elements;
    };
  }

  @SuppressWarnings("unchecked")
  private T castElement(@Nullable Object element) {
    return (T) requireNonNull(element);
  }
}
