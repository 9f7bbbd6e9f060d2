package lockstep.simulation.contention;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import lockstep.benchmark.measurement.ZipfDistribution;
import lockstep.protocol.ObjectName;

/** How the keys of a transaction are chosen, as in {@code bench dispatch} and {@code transfer}. */
public enum KeyPattern {
  /** One uniform key, which shows the time of a commit plus a round trip. */
  SWAP,

  /** A new key on one fixed shard stands for the delivery. */
  DISPATCH,

  /** The whole dispatch task: a put, a take, a read, the transaction, and the counter's swap. */
  TASK,
  UNIFORM,
  ZIPF,
  HUB,
  PAIR,

  /** One of 500 keys, and puts on 4 of 64 channels that the client predicts. */
  PUTS,

  /** One of 500 keys, and a put on 1 of 16 channels that only the run discovers. */
  PUT_LOOP;

  static final String CHANNEL_TAG = "{tasks}";

  private static final int PARCEL_COUNT = 1_800_000;
  private static final int PUTTING_KEY_COUNT = 500;
  private static final int ACCOUNT_COUNT = 50_000;
  private static final ZipfDistribution DRIVERS = new ZipfDistribution(200_000, 0.8);
  private static final ZipfDistribution ACCOUNTS = new ZipfDistribution(ACCOUNT_COUNT, 0.99);

  /** Each {@code generation} has other names, and so other hot keys. */
  List<ObjectName> drawKeys(SplittableRandom random, long index, int generation) {
    List<ObjectName> keys = drawKeys(random, index);
    return generation == 0
        ? keys
        : keys.stream().map(key -> ObjectName.of(key + "/" + generation)).toList();
  }

  private List<ObjectName> drawKeys(SplittableRandom random, long index) {
    return switch (this) {
      case SWAP -> List.of(getAccount(random.nextInt(ACCOUNT_COUNT)));
      case PUTS, PUT_LOOP -> List.of(getAccount(random.nextInt(PUTTING_KEY_COUNT)));
      case DISPATCH, TASK -> drawDispatchKeys(random, index);
      case UNIFORM ->
          orderAccounts(
              random,
              2 * random.nextInt(ACCOUNT_COUNT / 2),
              2 * random.nextInt(ACCOUNT_COUNT / 2) + 1);
      case ZIPF -> drawZipfAccounts(random);
      case HUB -> orderAccounts(random, 0, random.nextInt(1, ACCOUNT_COUNT));
      case PAIR -> orderAccounts(random, 0, 1);
    };
  }

  /** Returns all channels that transactions put on. */
  List<ObjectName> listPutChannels() {
    return IntStream.range(0, getChannelCount()).mapToObj(KeyPattern::getChannel).toList();
  }

  List<ObjectName> drawPutChannels(SplittableRandom random) {
    return getChannelCount() == 0
        ? List.of()
        : random
            .ints(0, getChannelCount())
            .distinct()
            .limit(this == PUTS ? 4 : 1)
            .mapToObj(KeyPattern::getChannel)
            .toList();
  }

  private int getChannelCount() {
    return switch (this) {
      case PUTS -> 64;
      case PUT_LOOP -> 16;
      default -> 0;
    };
  }

  private static ObjectName getChannel(int index) {
    return ObjectName.of("events-" + index);
  }

  private List<ObjectName> drawDispatchKeys(SplittableRandom random, long index) {
    List<ObjectName> keys = new ArrayList<>();
    keys.add(ObjectName.of("parcel-" + random.nextInt(PARCEL_COUNT)));
    keys.add(ObjectName.of("driver-" + DRIVERS.drawIndex(random)));
    if (random.nextInt(10) == 0) {
      keys.addAll(drawZipfAccounts(random));
    }
    if (index % 10 == 0) {
      keys.add(ObjectName.of("intake-" + index));
      keys.add(ObjectName.of("delivered-" + index));
    }
    if (this == DISPATCH) {
      keys.add(ObjectName.of(CHANNEL_TAG + index));
    }
    return keys;
  }

  private static List<ObjectName> drawZipfAccounts(SplittableRandom random) {
    int first = ACCOUNTS.drawIndex(random);
    return orderAccounts(random, first, ACCOUNTS.drawOtherIndex(random, first));
  }

  private static List<ObjectName> orderAccounts(SplittableRandom random, int first, int second) {
    return random.nextBoolean()
        ? List.of(getAccount(first), getAccount(second))
        : List.of(getAccount(second), getAccount(first));
  }

  private static ObjectName getAccount(int index) {
    return ObjectName.of("account-" + index);
  }
}
