package lockstep.simulation.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.Version;
import lockstep.checker.ViolationException;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ReadHandler;
import lockstep.client.core.WatchHandler;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/** One client's reads and watches of atoms and refs. */
final class ObjectActions {
  private static final int MAX_WATCH_COUNT = 4;

  private final ClientContext context;
  private final List<Watch> watches = new ArrayList<>();

  ObjectActions(ClientContext context) {
    this.context = context;
  }

  private ObjectName selectName(Key key) {
    return key.mirror() != null && context.scheduler.drawBoolean(0.3) ? key.mirror() : key.name();
  }

  void readRandomKey() {
    Key key = context.profile.selectKey();
    readObject(key, selectName(key));
  }

  /** Reads {@code name}, which is {@code key} or its mirror. Returns the id of the operation. */
  long readObject(Key key, ObjectName name) {
    long id = context.history.takeId();
    long timeout = context.drawTimeout();
    context.recordInvocation(id, List.of(), name);
    context.core.read(
        name,
        timeout,
        new ReadHandler() {
          @Override
          public boolean failsFast() {
            return timeout != ClientCore.NO_TIMEOUT && id % 2 == 0;
          }

          @Override
          public void handleObject(@Nullable StoredObject object) {
            context.finishOperation(id);
            // An absent mirror does not tell which of the even versions the key has.
            boolean hasVersion = object != null || name.equals(key.name());
            Access access = new Access(ProgramRun.decodeVersion(key, object), false);
            context.recordCommit(id, hasVersion ? List.of(access) : List.of(), List.of());
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            context.finishOperation(id);
            context.checkFailure(failure, timeout);
            context.recordNotApplied(id);
          }
        });
    return id;
  }

  /** Starts a watch, after cancelling one if there are many. */
  void startWatch() {
    if (watches.size() >= MAX_WATCH_COUNT) {
      context.scheduler.drawElement(watches).cancelWatch();
    }
    Key key = context.profile.selectKey();
    ObjectName name = selectName(key);
    Watch watch = new Watch(!name.equals(key.name()));
    watches.add(watch);
    watch.request = context.core.watch(name, watch.timeout, watch);
  }

  /** Returns whether every watch has reported the version number that {@code numbersByKey} has. */
  boolean haveWatchesReached(Map<Long, Long> numbersByKey) {
    return watches.stream()
        .allMatch(
            watch ->
                watch.lastVersion != null
                    && watch.lastVersion.number()
                        == numbersByKey.getOrDefault(watch.lastVersion.key(), 0L));
  }

  void recordFinishedWatches() {
    for (Watch watch : watches) {
      if (watch.lastVersion == null) {
        throw new ViolationException("progress", "watch " + watch.id + " has not started");
      }
      context.history.addEvent(new HistoryEvent.WatchFinished(watch.id));
    }
  }

  private final class Watch implements WatchHandler {
    private final long id = context.history.takeId();
    private final long requestTime = context.scheduler.takeTimestamp();
    private final long timeout = context.drawTimeout();
    private final boolean isMirror;
    private @Nullable Cancellable request;
    private @Nullable Version lastVersion;
    private boolean isCancelled;

    Watch(boolean isMirror) {
      this.isMirror = isMirror;
    }

    void cancelWatch() {
      isCancelled = true;
      watches.remove(this);
      if (request != null) {
        request.cancel();
      }
    }

    private void recordValue(byte[] value) {
      lastVersion = Program.Value.CODEC.decode(value).version();
      context.history.addEvent(
          new HistoryEvent.WatchNotified(
              context.clientId, id, requestTime, context.scheduler.takeTimestamp(), lastVersion));
    }

    @Override
    public void handleStart(long version, byte[] value) {
      recordValue(value);
    }

    @Override
    public void handleChange(long version, byte[] oldValue, byte[] newValue) {
      Version oldVersion = Program.Value.CODEC.decode(oldValue).version();
      if (!oldVersion.equals(lastVersion)) {
        throw new ViolationException(
            "watch", "watch " + id + " reported " + lastVersion + ", then old value " + oldVersion);
      }
      recordValue(newValue);
    }

    @Override
    public void handleAbsent() {
      watches.remove(this);
      if (lastVersion != null && !isMirror && !context.history.allowsLostWrites) {
        throw new ViolationException("watch", "watch " + id + " reported a deletion of its key");
      }
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      watches.remove(this);
      if (!isCancelled) {
        context.checkFailure(failure, timeout);
      }
    }
  }
}
