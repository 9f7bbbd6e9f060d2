package lockstep.sandbox.guard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lockstep.protocol.CallSeeds;
import lockstep.protocol.CallerLocale;
import lockstep.protocol.RecordedValues;
import org.jspecify.annotations.Nullable;

/**
 * The random numbers and clock readings of one thread's run, which are the same in every run of a
 * call. Otherwise a branch that discovers a key would be taken only if the next run chose it again.
 * A call that uses neither costs nothing. See journal/repeatable-runs.md.
 */
public final class RunEnvironment {
  private static final int NUMBER_STREAM_INDEX = 0;
  private static final int IDENTITY_HASH_STREAM_INDEX = 1;

  /** What the runs of a call share. */
  private record CallState(UUID seed, ClockRecording clock) {}

  /** Supplies the values of the call's earlier runs on first use. */
  private @Nullable Supplier<RecordedValues> valueSource;

  private @Nullable CallState callState;
  private @Nullable UUID clientSeed;
  private @Nullable SeededRandom numbers;
  private @Nullable SeededRandom identityHashes;
  private long clockReadingCount;
  private long randomReadCount;
  private @Nullable IdentityHashMap<Object, Object> storedVersions;
  private @Nullable String unrepeatableOperation;
  private @Nullable Set<Object> localVars;
  private @Nullable CallerLocale locale;
  private @Nullable Object storedCode;
  private int localeReadCount;
  private int comparatorDepth;

  /** A predicate for each bundle of the run that has mutable constants. */
  private final List<Predicate<Object>> sharedData = new ArrayList<>();

  private final List<Set<Object>> sharedAccessOrderedMaps = new ArrayList<>();

  RunEnvironment() {}

  public static RunEnvironment getCurrent() {
    return Meter.getCurrent().getEnvironment();
  }

  /** Returns what a further run must repeat, or null if this run has used none of it. */
  public @Nullable RecordedValues findRecordedValues() {
    return callState == null
        ? null
        : new RecordedValues(
            callState.seed().getMostSignificantBits(),
            callState.seed().getLeastSignificantBits(),
            callState.clock().listSamples());
  }

  /** Starts a run that repeats the values of {@code source}, or with null ends the run. */
  public void reset(@Nullable Supplier<RecordedValues> source) {
    valueSource = source;
    callState = null;
    clockReadingCount = 0;
    unrepeatableOperation = null;
    storedVersions = null;
    localVars = null;
    locale = null;
    storedCode = null;
    comparatorDepth = 0;
    sharedData.clear();
    sharedAccessOrderedMaps.clear();
    setClientSeed(null);
  }

  /** {@code delta} is 1 when a stored comparator starts, and -1 when it ends. */
  public void countComparatorCall(int delta) {
    comparatorDepth += delta;
  }

  public boolean isInComparator() {
    return comparatorDepth > 0;
  }

  /**
   * Returns the running {@code StoredCode}, a class that this package cannot see, or null while the
   * call's own code runs.
   */
  public @Nullable Object getStoredCode() {
    return storedCode;
  }

  /** Sets the result of {@link #getStoredCode}, and returns the previous one. */
  public @Nullable Object replaceStoredCode(@Nullable Object newCode) {
    Object previous = storedCode;
    storedCode = newCode;
    return previous;
  }

  /** Returns the defaults of the running code, or null if it uses those of this process. */
  public @Nullable CallerLocale getLocale() {
    localeReadCount++;
    return locale;
  }

  /** Returns how often {@link #getLocale} was called, modulo 2^32. */
  public int countLocaleReads() {
    return localeReadCount;
  }

  /** Sets the result of {@link #getLocale}, and returns the previous one. */
  public @Nullable CallerLocale replaceLocale(@Nullable CallerLocale newLocale) {
    CallerLocale previous = locale;
    locale = newLocale;
    return previous;
  }

  /** Uses a seed that travels in the call, and so holds on every server and in each submission. */
  public void setClientSeed(@Nullable UUID seed) {
    clientSeed = seed;
    numbers = null;
    identityHashes = null;
  }

  /** Returns why a further run could differ from this one, with the fix, or null. */
  public @Nullable String getUnrepeatableOperation() {
    return unrepeatableOperation;
  }

  void recordUnrepeatableOperation(String description) {
    unrepeatableOperation = description;
  }

  void addLocalVar(Object variable) {
    if (localVars == null) {
      localVars = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    localVars.add(variable);
  }

  /**
   * Makes {@link SharedDataGuards} refuse this run's writes to the objects that match {@code
   * isShared}, and its lookups in the identity set {@code accessOrderedMaps}.
   */
  public void addSharedData(Predicate<Object> isShared, Set<Object> accessOrderedMaps) {
    if (!sharedData.contains(isShared)) {
      sharedData.add(isShared);
      if (!accessOrderedMaps.isEmpty()) {
        sharedAccessOrderedMaps.add(accessOrderedMaps);
      }
    }
  }

  boolean isSharedAccessOrderedMap(Object map) {
    return !sharedAccessOrderedMaps.isEmpty()
        && sharedAccessOrderedMaps.stream().anyMatch(maps -> maps.contains(map));
  }

  boolean isSharedData(@Nullable Object object) {
    for (int index = 0; index < sharedData.size(); index++) {
      if (object != null && sharedData.get(index).test(object)) {
        return true;
      }
    }
    return false;
  }

  boolean isLocalVar(Object object) {
    return localVars != null && localVars.contains(object);
  }

  /** Returns the stored version of each record that this run has converted. */
  public IdentityHashMap<Object, Object> getStoredVersions() {
    if (storedVersions == null) {
      storedVersions = new IdentityHashMap<>(2);
    }
    return storedVersions;
  }

  public long countClockAndRandomReads() {
    return clockReadingCount + randomReadCount;
  }

  /** Returns nanoseconds since the epoch. */
  long readClock() {
    return getCallState().clock().getReading(clockReadingCount++);
  }

  SeededRandom getRandom() {
    randomReadCount++;
    if (numbers == null) {
      numbers = createStream(NUMBER_STREAM_INDEX);
    }
    return numbers;
  }

  /** Has its own stream, because an object that outlives a run draws its hash only once. */
  int generateIdentityHash() {
    if (identityHashes == null) {
      identityHashes = createStream(IDENTITY_HASH_STREAM_INDEX);
    }
    return identityHashes.nextInt(Integer.MAX_VALUE);
  }

  private SeededRandom createStream(int streamIndex) {
    return new SeededRandom(clientSeed != null ? clientSeed : getCallState().seed(), streamIndex);
  }

  private CallState getCallState() {
    if (callState == null && valueSource == null) {
      callState = new CallState(CallSeeds.createSeed(), new ClockRecording(List.of()));
    } else if (callState == null) {
      RecordedValues values = Objects.requireNonNull(valueSource).get();
      callState =
          new CallState(
              new UUID(values.highSeedBits(), values.lowSeedBits()),
              new ClockRecording(values.clockSamples()));
    }
    return callState;
  }
}
