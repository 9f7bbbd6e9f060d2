package lockstep.sandbox.guard;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * One random stream of a run. Numbers have 64 bits of state, as in {@code ThreadLocalRandom}. UUIDs
 * come from SHA-256 of the whole seed and a counter, so they neither collide nor reveal each other.
 */
@SuppressWarnings("serial") // It never leaves its run.
public final class SeededRandom extends Random {
  private final UUID seed;
  private final int streamIndex;
  private final MessageDigest digest;
  private final SplittableRandom numbers;
  private long blockCount;

  SeededRandom(UUID seed, int streamIndex) {
    super(0);
    this.seed = seed;
    this.streamIndex = streamIndex;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK must provide SHA-256", e);
    }
    numbers = new SplittableRandom(generateBlock().getLong());
  }

  @Override
  protected int next(int bitCount) {
    return numbers.nextInt() >>> (Integer.SIZE - bitCount);
  }

  /** Returns a UUID of version 4 and the IETF variant. */
  UUID generateUuid() {
    ByteBuffer block = generateBlock();
    return new UUID((block.getLong() & ~0xF000L) | 0x4000L, block.getLong() >>> 2 | Long.MIN_VALUE);
  }

  private ByteBuffer generateBlock() {
    ByteBuffer input =
        ByteBuffer.allocate(3 * Long.BYTES + Integer.BYTES)
            .putLong(seed.getMostSignificantBits())
            .putLong(seed.getLeastSignificantBits())
            .putInt(streamIndex)
            .putLong(blockCount++);
    return ByteBuffer.wrap(digest.digest(input.array()));
  }
}
