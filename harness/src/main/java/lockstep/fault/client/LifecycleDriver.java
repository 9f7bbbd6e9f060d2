package lockstep.fault.client;

import clojure.lang.IFn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.ViolationException;
import lockstep.client.LockstepClient;
import lockstep.client.ValidatorReplacement;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;

/** Runs an {@link Activity.Lifecycle} on threads of its own. */
final class LifecycleDriver implements Driver {
  private static final IFn SET_TTL = RecordingClient.loadFunction("set-ttl");
  private static final IFn CREATE_VALIDATOR = RecordingClient.loadFunction("create-validator");
  private static final ChannelBuffer BUFFER = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1);
  private static final String EXPIRING_PREFIX = "expiring/";
  private static final int RENEWING_THREAD_COUNT = 8;
  private static final long MAX_TTL_MILLIS = 1500;
  private static final long INTERVAL_MILLIS = 500;
  private static final long EXPIRY_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(3);

  private interface Action {
    void run() throws InterruptedException;
  }

  private final RecordingClient recorder;
  private final LockstepClient client;
  private final Activity.Lifecycle activity;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isStopped;

  LifecycleDriver(RecordingClient recorder, Activity.Lifecycle activity) {
    this.recorder = recorder;
    this.activity = activity;
    client = recorder.client;
    for (int count = 0; count < RENEWING_THREAD_COUNT; count++) {
      startThread(this::createAndRenew);
    }
    startThread(this::scanExpiringKeys);
    startThread(this::scanVersionedKeys);
    startThread(this::replaceValidators);
  }

  private void startThread(Action action) {
    Thread thread = new Thread(() -> repeatAction(action), "lifecycle");
    threads.add(thread);
    thread.start();
  }

  private void repeatAction(Action action) {
    while (!isStopped) {
      try {
        Thread.sleep(INTERVAL_MILLIS);
        action.run();
      } catch (LockstepException failure) {
        if (failure.getType() != ErrorType.UNAVAILABLE
            && failure.getType() != ErrorType.OUTCOME_UNKNOWN) {
          throw failure;
        }
      } catch (InterruptedException failure) {
        throw new IllegalStateException(failure);
      }
    }
  }

  private void createAndRenew() throws InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long key = random.nextInt(4) == 0 ? -recorder.allocateId() : recorder.allocateId();
    for (boolean isCreation = true; !isStopped; isCreation = false) {
      long ttlMillis = key > 0 && random.nextInt(8) == 0 ? 0 : random.nextLong(1, MAX_TTL_MILLIS);
      long requestTime = System.nanoTime();
      recorder.recordEvent(
          new HistoryEvent.TtlRequested(
              key, requestTime, TimeUnit.MILLISECONDS.toNanos(ttlMillis)));
      boolean isPresent = trySetTtl(key, ttlMillis, isCreation);
      recorder.recordEvent(
          new HistoryEvent.TtlAnswered(key, requestTime, System.nanoTime(), isPresent));
      if (!isPresent || random.nextInt(4) == 0) {
        return;
      }
      Thread.sleep(random.nextLong(ttlMillis / 2, ttlMillis + 200));
    }
  }

  /** Returns false if {@code key} is absent. */
  private boolean trySetTtl(long key, long ttlMillis, boolean isCreation) {
    String name = EXPIRING_PREFIX + key;
    try {
      if (key > 0) {
        SET_TTL.invoke(
            recorder.getHandle(activity.keys().drawKey()),
            client.atom(name),
            ttlMillis == 0 ? null : ttlMillis,
            isCreation);
      } else if (isCreation) {
        client.getChannels().openChannel(name, BUFFER, Duration.ofMillis(ttlMillis));
      } else {
        client.getChannels().getChannel(ObjectName.of(name)).setTtl(Duration.ofMillis(ttlMillis));
      }
      return true;
    } catch (LockstepException failure) {
      if (failure.getType() != ErrorType.NOT_FOUND) {
        throw failure;
      }
      return false;
    }
  }

  /** Returns whether one of the keys has a TTL. */
  private boolean scanExpiringKeys() {
    long startTime = System.nanoTime();
    List<Long> keys = new ArrayList<>();
    boolean hasTtl = false;
    for (Map.Entry<ReferenceHandle<Boolean>, Boolean> entry :
        client.<Boolean>scan(EXPIRING_PREFIX)) {
      keys.add(
          Long.valueOf(entry.getKey().getName().toString().substring(EXPIRING_PREFIX.length())));
      hasTtl |= entry.getValue();
    }
    recorder.recordEvent(new HistoryEvent.Scanned(startTime, System.nanoTime(), keys));
    return hasTtl;
  }

  /** Records the scan as one read of each key. */
  private void scanVersionedKeys() {
    long startTime = System.nanoTime();
    Map<Object, Object> values = new HashMap<>();
    for (Map.Entry<?, Object> entry : client.<Object>scan(activity.prefix())) {
      if (values.put(entry.getKey(), entry.getValue()) != null) {
        throw new ViolationException("scan", entry.getKey() + " appears twice");
      }
    }
    long endTime = System.nanoTime();
    for (long key : activity.keys().streamKeys().toArray()) {
      Object value = values.get(recorder.getHandle(key));
      if (value == null) {
        throw new ViolationException("scan", "key " + key + " is missing");
      }
      long id = recorder.allocateId();
      Access read = new Access(RecordingClient.convertVersion(key, value), false);
      recorder.recordEvent(new HistoryEvent.Invoked(id, recorder.clientId, startTime, List.of()));
      recorder.recordEvent(new HistoryEvent.Committed(id, endTime, List.of(read), List.of()));
    }
  }

  private void replaceValidators() {
    Long generation = recorder.allocateId();
    ValidatorReplacement result =
        client.setValidators(activity.prefix(), (IFn) CREATE_VALIDATOR.invoke(generation));
    IFn validator =
        ((ReferenceHandle<?>) recorder.getHandle(activity.keys().drawKey())).getValidator();
    Object storedGeneration = validator == null ? null : validator.invoke(0L);
    if (result.replacedCount() != activity.keys().count() || !generation.equals(storedGeneration)) {
      throw new ViolationException(
          "validators",
          "generation "
              + generation
              + " ended in "
              + result
              + ", and a key has generation "
              + storedGeneration);
    }
  }

  /** Also waits until every atom with a TTL has expired. The cluster must be healthy. */
  @Override
  public void stop() throws InterruptedException {
    isStopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
    for (long startTime = System.nanoTime(); scanExpiringKeys(); Thread.sleep(INTERVAL_MILLIS)) {
      if (System.nanoTime() - startTime > EXPIRY_TIMEOUT_NANOS) {
        throw new ViolationException("expiry", "an atom with a TTL is never deleted");
      }
    }
  }
}
