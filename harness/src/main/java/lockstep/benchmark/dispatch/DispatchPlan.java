package lockstep.benchmark.dispatch;

import java.util.OptionalInt;
import java.util.SplittableRandom;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Schedule;
import lockstep.benchmark.measurement.ZipfDistribution;
import lockstep.benchmark.workload.LoadSettings;

/**
 * The data and the tasks of a run as a function of its seed, so that the audit can derive the
 * expected final state.
 *
 * <p>Tasks update the <i>active</i> parcels. The others form a queue: one task in ten creates a
 * parcel at its tail and deletes the one at its head. Each of these has a serial number, and its
 * name comes from a ring that is twice as long as the queue.
 */
public final class DispatchPlan {
  /** Transfers move the items below this index, which every depot has. */
  public static final int TRANSFERRED_ITEM_COUNT = 10;

  /** The initial stock of each item. It is large enough that no transfer is refused. */
  public static final long INITIAL_STOCK = 1_000_000;

  private static final int TASKS_PER_TURNOVER = 10;

  /** The least time from a parcel's creation to its deletion, which outlasts a redelivery. */
  private static final int MIN_PARCEL_LIFETIME_SECONDS = 30;

  /** In a closed loop, a parcel outlives this many times the number of tasks in flight. */
  private static final int MIN_PARCEL_LIFETIME_WINDOWS = 40;

  /** Sizes the records of a closed loop. */
  private static final int MAX_CLOSED_LOOP_RATE = 1_000_000;

  private static final int MAX_CLOSED_LOOP_TASK_COUNT = 1_000_000_000;

  private final long seed;
  private final DispatchSettings settings;
  private final LoadSettings load;
  private final Schedule schedule;
  private final int taskCount;
  private final int activeParcelCount;
  private final int queueLength;
  private final ZipfDistribution channels;
  private final ZipfDistribution drivers;
  private final ZipfDistribution depots;

  /** For a closed loop, the task count is an upper bound; see {@link #withTaskCount}. */
  public DispatchPlan(long seed, DispatchSettings settings, LoadSettings load) {
    this(seed, settings, load, countTasks(load));
  }

  private DispatchPlan(long seed, DispatchSettings settings, LoadSettings load, int taskCount) {
    this.load = load;
    this.seed = seed;
    this.settings = settings;
    schedule = load.createSchedule();
    this.taskCount = taskCount;
    activeParcelCount = settings.parcelCount() - settings.parcelCount() / 10;
    double peakRate = load.rate() * (load.burst() == null ? 1 : Math.max(1, load.burst().factor()));
    double lifetimeTaskCount =
        load.isOpenLoop()
            ? peakRate * MIN_PARCEL_LIFETIME_SECONDS
            : load.inFlightCount() * MIN_PARCEL_LIFETIME_WINDOWS;
    queueLength =
        Math.max(
            settings.parcelCount() / 10, (int) Math.ceil(lifetimeTaskCount / TASKS_PER_TURNOVER));
    channels = new ZipfDistribution(settings.channelCount(), settings.mix().channelExponent());
    drivers = new ZipfDistribution(settings.driverCount(), 0.8);
    depots = new ZipfDistribution(settings.depotCount(), 0.99);
  }

  private static int countTasks(LoadSettings load) {
    if (load.isOpenLoop()) {
      return Math.toIntExact(load.createSchedule().getOperationCount());
    }
    double seconds = RunClock.toSeconds(load.warmupMicros() + load.durationMicros());
    return (int) Math.min(seconds * MAX_CLOSED_LOOP_RATE, MAX_CLOSED_LOOP_TASK_COUNT);
  }

  /** Returns the plan of a closed loop that ended after {@code putTaskCount} tasks. */
  public DispatchPlan withTaskCount(int putTaskCount) {
    return new DispatchPlan(seed, settings, load, putTaskCount);
  }

  public static int getWeightKg(int parcel) {
    return 1 + parcel % 30;
  }

  public DispatchSettings getSettings() {
    return settings;
  }

  public Schedule getSchedule() {
    return schedule;
  }

  public int getTaskCount() {
    return taskCount;
  }

  public int getActiveParcelCount() {
    return activeParcelCount;
  }

  /** Returns the number of parcel names, including those that are unused at any one time. */
  public int getParcelNameCount() {
    return activeParcelCount + 2 * queueLength;
  }

  /** Returns the fraction of the tasks that are put on {@code channel}. */
  public double getChannelShare(int channel) {
    return channels.getProbability(channel);
  }

  /**
   * Returns the serial number of {@code parcel} after the first {@code doneTaskCount} tasks: 0 for
   * an active parcel, and empty if the parcel does not exist.
   */
  public OptionalInt findSerial(int parcel, int doneTaskCount) {
    if (parcel < activeParcelCount) {
      return OptionalInt.of(0);
    }
    int headSerial = (doneTaskCount + TASKS_PER_TURNOVER - 1) / TASKS_PER_TURNOVER;
    int position = Math.floorMod(parcel - activeParcelCount - headSerial, 2 * queueLength);
    return position < queueLength ? OptionalInt.of(headSerial + position) : OptionalInt.empty();
  }

  public Task createTask(int id) {
    SplittableRandom random = ZipfDistribution.createRandom(seed, id);
    return new Task(
        id,
        channels.drawIndex(random),
        drivers.drawIndex(random),
        random.nextInt(activeParcelCount),
        1 + random.nextInt(2000),
        random.nextInt(10) == 0 ? createTransfer(random) : null,
        id % TASKS_PER_TURNOVER == 0 ? createTurnover(id / TASKS_PER_TURNOVER) : null,
        settings.mix().isCounted(id));
  }

  private Task.Transfer createTransfer(SplittableRandom random) {
    int first = depots.drawIndex(random);
    int second = depots.drawOtherIndex(random, first);
    // The second draw is less skewed, so a fixed direction would drain the busiest depot.
    boolean isReversed = random.nextBoolean();
    return new Task.Transfer(
        isReversed ? second : first,
        isReversed ? first : second,
        random.nextInt(TRANSFERRED_ITEM_COUNT),
        1 + random.nextInt(9));
  }

  private Task.Turnover createTurnover(int headSerial) {
    int tailSerial = headSerial + queueLength;
    return new Task.Turnover(getQueuedParcel(tailSerial), tailSerial, getQueuedParcel(headSerial));
  }

  private int getQueuedParcel(int serial) {
    return activeParcelCount + serial % (2 * queueLength);
  }
}
