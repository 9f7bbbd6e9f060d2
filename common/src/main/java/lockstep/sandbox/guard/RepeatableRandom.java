package lockstep.sandbox.guard;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * Replaces the allowed sources of random numbers with the stream of {@link RunEnvironment}.
 *
 * <p>Different calls have independent streams. UUIDs come from SHA-256 of a unique 128-bit seed.
 */
public final class RepeatableRandom {
  private RepeatableRandom() {}

  /** {@link Instrumenter} renames the final class {@code ThreadLocalRandom} to {@link Random}. */
  @Replacement(
      owners = {"java.util.Random", "java.util.concurrent.ThreadLocalRandom"},
      method = "current")
  public static Random getRandom() {
    return RunEnvironment.getCurrent().getRandom();
  }

  @Replacement(owners = "java.util.Random", method = "<init>")
  public static long generateSeed() {
    return getRandom().nextLong();
  }

  @Replacement(
      owners = {"java.lang.Math", "java.lang.StrictMath"},
      method = "random")
  public static double generateDouble() {
    return getRandom().nextDouble();
  }

  @Replacement(owners = "java.util.UUID", method = "randomUUID")
  public static UUID generateUuid() {
    return RunEnvironment.getCurrent().getRandom().generateUuid();
  }

  @Replacement(owners = "java.util.Collections", method = "shuffle")
  public static void shuffleList(List<?> list) {
    Collections.shuffle(list, getRandom());
  }

  @Replacement(owners = "clojure.lang.RT", method = "nextID")
  public static int generateId() {
    return getRandom().nextInt(Integer.MAX_VALUE);
  }
}
