package lockstep.shard.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;

/** Finds the prefixes of a name among a fixed list, by binary search. */
public final class PrefixIndex {
  public static final int NONE = -1;

  private final byte[][] prefixes;
  private final int[] parents;

  /** {@code sortedPrefixes} are distinct, and in the order of their UTF-8 bytes. */
  PrefixIndex(List<String> sortedPrefixes) {
    prefixes = sortedPrefixes.stream().map(prefix -> prefix.getBytes(UTF_8)).toArray(byte[][]::new);
    parents = new int[prefixes.length];
    for (int index = 0; index < prefixes.length; index++) {
      parents[index] = findAncestor(index - 1, prefixes[index], 0, prefixes[index].length);
    }
  }

  byte[] getPrefix(int index) {
    return prefixes[index];
  }

  /** Returns whether a longer entry starts with entry {@code index}. */
  boolean hasExtension(int index) {
    return index + 1 < parents.length && parents[index + 1] == index;
  }

  /** Returns the index of the longest prefix of {@code name}, or {@link #NONE}. */
  public int findLongest(byte[] name) {
    return findLongest(name, 0, name.length);
  }

  /** As {@link #findLongest(byte[])}, for the name from {@code start} to {@code end}. */
  int findLongest(byte[] buffer, int start, int end) {
    // Every prefix of the name is also a prefix of the last entry that does not follow the name.
    return findAncestor(findLastUpTo(buffer, start, end), buffer, start, end);
  }

  /** Returns the index of the longest proper prefix of entry {@code index}, or {@link #NONE}. */
  public int getParent(int index) {
    return parents[index];
  }

  /** Returns the indexes of the entries that start with {@code prefix}, and are longer. */
  int[] listExtensions(byte[] prefix) {
    int first = findLastUpTo(prefix, 0, prefix.length) + 1;
    int end = first;
    while (end < prefixes.length && startsWith(prefixes[end], 0, prefixes[end].length, prefix)) {
      end++;
    }
    return IntStream.range(first, end).toArray();
  }

  private int findLastUpTo(byte[] buffer, int start, int end) {
    int low = 0;
    int high = prefixes.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareToName(prefixes[middle], buffer, start, end) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  private int findAncestor(int firstIndex, byte[] buffer, int start, int end) {
    int index = firstIndex;
    while (index != NONE && !startsWith(buffer, start, end, prefixes[index])) {
      index = parents[index];
    }
    return index;
  }

  static boolean startsWith(byte[] buffer, int start, int end, byte[] prefix) {
    return compareToName(prefix, buffer, start, end) == 0;
  }

  /**
   * Returns 0 if the name starts with {@code prefix}, and otherwise the order of {@code prefix}
   * relative to it. For a few bytes this loop is faster than the JDK's vectorized comparison.
   */
  private static int compareToName(byte[] prefix, byte[] buffer, int start, int end) {
    int length = Math.min(prefix.length, end - start);
    for (int index = 0; index < length; index++) {
      if (prefix[index] != buffer[start + index]) {
        return Byte.compareUnsigned(prefix[index], buffer[start + index]);
      }
    }
    return prefix.length - length;
  }
}
