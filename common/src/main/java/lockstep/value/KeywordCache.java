package lockstep.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clojure.lang.Keyword;
import java.util.Arrays;
import java.util.stream.IntStream;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Maps keywords to their encoding and back without allocation or interning. Both tables are two-way
 * set associative and of fixed size. Threads share them with no synchronization: an entry is
 * immutable, and a lost update only causes a miss.
 */
final class KeywordCache {
  private static final int INDEX_BITS = 14;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int INLINE_BYTES = 2 * Long.BYTES;

  /** The words hold the first 16 bytes of {@code encoded}, whose tag includes the length. */
  private static final class Entry {
    final Keyword keyword;
    final byte[] encoded;
    final int length;
    final long firstWord;
    final long secondWord;

    Entry(Keyword keyword, byte[] encoded) {
      this.keyword = keyword;
      this.encoded = encoded;
      length = encoded.length;
      byte[] padded = Arrays.copyOf(encoded, INLINE_BYTES);
      firstWord = readWord(padded, 0);
      secondWord = readWord(padded, Long.BYTES);
    }
  }

  private static final @Nullable Entry[] BY_KEYWORD = new Entry[1 << INDEX_BITS];
  private static final @Nullable Entry[] BY_BYTES = new Entry[1 << INDEX_BITS];

  /** By the length of a short form, the bits of it in its first word and in its second one. */
  private static final long[] FIRST_MASKS = createMasks(0);

  private static final long[] SECOND_MASKS = createMasks(Long.BYTES);

  private KeywordCache() {}

  private static long[] createMasks(int wordOffset) {
    return IntStream.rangeClosed(0, 1 + Tags.MAX_INLINE)
        .map(length -> Math.max(0, length - wordOffset))
        .mapToLong(count -> count >= Long.BYTES ? -1 : (1L << (count * Byte.SIZE)) - 1)
        .toArray();
  }

  /** Writes the short form of {@code keyword}, or returns false if it has none. */
  static boolean writeKeyword(ValueOutput output, Keyword keyword) {
    int index = keyword.hasheq() & INDEX_MASK;
    Entry entry = BY_KEYWORD[index];
    if (entry == null || entry.keyword != keyword) {
      entry = findEntry(keyword, index);
      if (entry == null) {
        return false;
      }
    }
    if (entry.length <= INLINE_BYTES) {
      output.writeWords(entry.firstWord, entry.secondWord, entry.length);
    } else {
      output.writeRaw(entry.encoded);
    }
    return true;
  }

  private static @Nullable Entry findEntry(Keyword keyword, int index) {
    Entry entry = BY_KEYWORD[index ^ 1];
    if (entry != null && entry.keyword == keyword) {
      return entry;
    }
    String text = keyword.toString();
    if (text.length() - 1 > Tags.MAX_INLINE
        || !US_ASCII.newEncoder().canEncode(text)
        || Keyword.find(text.substring(1)) != keyword) {
      return null;
    }
    byte[] encoded = text.getBytes(US_ASCII);
    encoded[0] = (byte) (Tags.SHORT_KEYWORD + text.length() - 1);
    return insertEntry(BY_KEYWORD, index, new Entry(keyword, encoded));
  }

  /** Returns the keyword whose short form, with its tag, is the given range of {@code bytes}. */
  static Keyword readKeyword(byte[] bytes, int offset, int length) {
    byte[] words = bytes.length >= Long.BYTES ? bytes : Arrays.copyOf(bytes, Long.BYTES);
    long firstWord = readWord(words, offset) & FIRST_MASKS[length];
    long secondWord = readWord(words, offset + Long.BYTES) & SECOND_MASKS[length];
    long hash = firstWord + secondWord * 31;
    if (length > INLINE_BYTES) {
      hash += readWord(words, offset + length - Long.BYTES) * 961;
    }
    int index = (int) (((hash ^ (hash >>> 29)) * 0x9E3779B97F4A7C15L) >>> (64 - INDEX_BITS));
    Entry entry = BY_BYTES[index];
    if (entry != null
        && entry.firstWord == firstWord
        && entry.secondWord == secondWord
        && length <= INLINE_BYTES) {
      return entry.keyword;
    }
    return findKeyword(bytes, offset, length, index);
  }

  private static Keyword findKeyword(byte[] bytes, int offset, int length, int index) {
    for (int way = 0; way < 2; way++) {
      Entry entry = BY_BYTES[index ^ way];
      if (entry != null
          && Arrays.equals(entry.encoded, 0, entry.length, bytes, offset, offset + length)) {
        return entry.keyword;
      }
    }
    return internKeyword(Arrays.copyOfRange(bytes, offset, offset + length), index);
  }

  private static Keyword internKeyword(byte[] encoded, int index) {
    for (byte character : encoded) {
      if (character < 0) {
        throw new MalformedDataException("a short keyword has a byte outside ASCII");
      }
    }
    Keyword keyword = Keyword.intern(new String(encoded, 1, encoded.length - 1, US_ASCII));
    return insertEntry(BY_BYTES, index, new Entry(keyword, encoded)).keyword;
  }

  private static Entry insertEntry(@Nullable Entry[] table, int index, Entry entry) {
    if (table[index] != null) {
      table[index ^ 1] = table[index];
    }
    table[index] = entry;
    return entry;
  }

  /**
   * Returns the 8 bytes at {@code offset}, of which those after the end of {@code bytes} have any
   * value. It has no branch, because the lengths of keywords are unpredictable.
   */
  private static long readWord(byte[] bytes, int offset) {
    int start = Math.min(offset, bytes.length - Long.BYTES);
    return (long) ValueOutput.LONG_VIEW.get(bytes, start) >>> ((offset - start) * Byte.SIZE);
  }
}
