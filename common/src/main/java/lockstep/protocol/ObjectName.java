package lockstep.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The name of an atom, a ref or a channel, as UTF-8. The name selects the shard; if it contains a
 * non-empty {@code {tag}}, only the first such tag does.
 */
public final class ObjectName implements Comparable<ObjectName> {
  public static final Codec<ObjectName> CODEC =
      new Codec<>() {
        @Override
        public void write(WireWriter writer, ObjectName name) {
          writer.writeBytes(name.bytes);
        }

        @Override
        public ObjectName read(WireReader reader) {
          return new ObjectName(reader.readBytes());
        }
      };

  /**
   * Like {@link #CODEC}, for names of which few are in use at a time, such as those of channels. It
   * usually returns an instance that it has returned before, whose hashes are known.
   */
  public static final Codec<ObjectName> INTERNING_CODEC =
      new Codec<>() {
        @Override
        public void write(WireWriter writer, ObjectName name) {
          writer.writeBytes(name.bytes);
        }

        @Override
        public ObjectName read(WireReader reader) {
          int start = reader.skip(reader.readVarInt());
          return RecentNames.internName(reader.getBuffer(), start, reader.getOffset());
        }
      };

  /** The lowest bit of each byte. */
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  private final byte[] bytes;

  // Each is 0 until its first use, because many decoded names are only compared or encoded again.
  // As in String, a race only repeats the computation.
  private int hash;
  private int shardHash;

  /** Takes ownership of {@code bytes}. */
  public ObjectName(byte[] bytes) {
    if (bytes.length == 0 || bytes.length > Limits.MAX_NAME_BYTES) {
      throw createLengthException(bytes.length);
    }
    this.bytes = bytes;
  }

  private static IllegalArgumentException createLengthException(int length) {
    return new IllegalArgumentException(
        "an object name has 1 to " + Limits.MAX_NAME_BYTES + " bytes, not " + length);
  }

  /** Refuses a {@code name} with an unpaired surrogate, which has no UTF-8 form. */
  public static ObjectName of(String name) {
    for (int index = 0; index < name.length(); ) {
      int codePoint = name.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(
            "an object name has the unpaired surrogate U+%04X at index %d; truncate names only between code points"
                .formatted(codePoint, index));
      }
      index += Character.charCount(codePoint);
    }
    return new ObjectName(name.getBytes(UTF_8));
  }

  /** Returns the UTF-8 bytes, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /**
   * Returns the shard of this name's hash, which is part of the disk format. Only {@link ShardMap}
   * decides from it which shard owns the name.
   */
  public int getShard(int shardCount) {
    return (int) ((Integer.toUnsignedLong(getShardHash()) * shardCount) >>> Integer.SIZE);
  }

  int getShardHash() {
    int known = shardHash;
    if (known == 0) {
      computeHashes();
      known = shardHash;
    }
    return known;
  }

  /** Returns whether this name has the prefix of a {@link TopicName}, which is no UTF-8. */
  public boolean isTopicName() {
    return bytes[0] == TopicName.PREFIX && bytes.length >= TopicName.HEADER_BYTES;
  }

  private void computeHashes() {
    long fullHash = computeHash(bytes, 0, bytes.length);
    hash = (int) fullHash;
    if (isTopicName()) {
      shardHash = ByteBuffer.wrap(bytes).getInt(1);
      return;
    }
    int tagStart = findByte('{', 0) + 1;
    int tagEnd = findTagEnd(tagStart);
    shardHash =
        (int)
            ((tagEnd > tagStart ? computeHash(bytes, tagStart, tagEnd) : fullHash)
                >>> Integer.SIZE);
  }

  /** Returns whether a tag selects the shard, which all longer names with this start share. */
  public boolean hasTag() {
    int tagStart = findByte('{', 0) + 1;
    return findTagEnd(tagStart) > tagStart;
  }

  public boolean hasPrefix(byte[] prefix) {
    return Arrays.equals(bytes, 0, Math.min(prefix.length, bytes.length), prefix, 0, prefix.length);
  }

  private int findTagEnd(int tagStart) {
    return tagStart == 0 ? -1 : findByte('}', tagStart);
  }

  private int findByte(char expected, int start) {
    int index = start;
    // Skips the words without that byte, in which no byte of the difference is zero.
    for (; index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      long difference = RecentNames.readWord(bytes, index) ^ (expected * LOW_BITS);
      if (((difference - LOW_BITS) & ~difference & (LOW_BITS << 7)) != 0) {
        break;
      }
    }
    for (; index < bytes.length; index++) {
      if (bytes[index] == expected) {
        return index;
      }
    }
    return -1;
  }

  /** Computes 64-bit FNV-1a of a range, followed by the MurmurHash3 finalizer. */
  public static long computeHash(byte[] bytes, int start, int end) {
    long hash = 0xCBF29CE484222325L;
    for (int index = start; index < end; index++) {
      hash = (hash ^ (bytes[index] & 0xFF)) * 0x100000001B3L;
    }
    hash = (hash ^ (hash >>> 33)) * 0xFF51AFD7ED558CCDL;
    hash = (hash ^ (hash >>> 33)) * 0xC4CEB9FE1A85EC53L;
    return hash ^ (hash >>> 33);
  }

  /** Returns the low half of {@link #computeHash}, which is independent of the shard. */
  @Override
  public int hashCode() {
    int known = hash;
    if (known == 0) {
      computeHashes();
      known = hash;
    }
    return known;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    if (this == other) {
      return true;
    }
    if (!(other instanceof ObjectName name)) {
      return false;
    }
    int ownHash = hash;
    int otherHash = name.hash;
    return (ownHash == otherHash || ownHash == 0 || otherHash == 0)
        && Arrays.equals(bytes, name.bytes);
  }

  @Override
  public int compareTo(ObjectName other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public String toString() {
    TopicName topicName = TopicName.parse(this);
    return topicName != null ? topicName.toString() : new String(bytes, UTF_8);
  }
}
