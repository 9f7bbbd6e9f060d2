package lockstep.client.core;

import java.util.Arrays;
import java.util.List;
import lockstep.client.session.Cancellable;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/** One subscription to an atom or a ref, and the last state that its handler has seen. */
final class WatchCursor extends RoutedCommand implements Cancellable {
  private final CommandQueue commands;
  private final WatchHandler handler;
  final ObjectName name;
  final @Nullable ObjectKind kind;
  private @Nullable WatchSubscriptions watches;
  private long version;
  private boolean isCancelled;

  /** Null until the watch has started. */
  private byte @Nullable [] value;

  WatchCursor(
      CommandQueue commands,
      ObjectName name,
      @Nullable ObjectKind kind,
      long timeoutNanos,
      WatchHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.name = name;
    this.kind = kind;
    this.handler = handler;
  }

  @Override
  void start(Router router) {
    router.unfinishedCalls.followCalls(
        this,
        List.of(name),
        /* canDiscoverKeys= */ false,
        /* failsFast= */ false,
        () -> subscribe(router));
  }

  private void subscribe(Router router) {
    if (!isCancelled) {
      watches = router.getShard(name).getSession().watches;
      watches.add(this);
    }
  }

  @Override
  public void cancel() {
    commands.addAction(
        () -> {
          isCancelled = true;
          if (watches != null) {
            watches.remove(this);
          }
          commands.release(this);
        });
  }

  boolean hasStarted() {
    return value != null;
  }

  long getVersion() {
    return version;
  }

  /**
   * Continues from the state that a new subscription found. That has a new version even if nothing
   * was written, so an equal value is reported only as a skip.
   */
  void resume(long newVersion, byte[] newValue) {
    if (!hasStarted()) {
      version = 0;
    }
    reportSkip(newVersion);
    if (Arrays.equals(value, newValue)) {
      version = Math.max(version, newVersion);
    } else {
      advance(newVersion, newValue);
    }
  }

  /** Makes this watch, which has not started, start with the event of {@code startVersion}. */
  void deferStart(long startVersion) {
    version = startVersion;
  }

  /** Starts the watch at {@code newVersion}, or reports the change to it. */
  void advance(long newVersion, byte[] newValue) {
    byte[] oldValue = value;
    if (newVersion < version || (oldValue != null && newVersion == version)) {
      return;
    }
    version = newVersion;
    value = newValue;
    commands.scheduler.callHandler(
        oldValue == null
            ? () -> handler.handleStart(newVersion, newValue)
            : () -> handler.handleChange(newVersion, oldValue, newValue));
  }

  /** Reports that commits before {@code nextVersion} may have no event, if this watch lacks it. */
  void reportSkip(long nextVersion) {
    if (hasStarted() && nextVersion > version) {
      commands.scheduler.callHandler(handler::handleSkip);
    }
  }

  void reportSuspension(RequestFailure reason) {
    commands.scheduler.callHandler(() -> handler.handleSuspension(reason));
  }

  void reportAbsent() {
    commands.complete(this, handler::handleAbsent);
  }

  @Override
  public void fail(RequestFailure failure) {
    if (hasStarted()
        && (failure.kind() == RequestFailure.Kind.CLIENT_REFUSED
            || failure.kind() == RequestFailure.Kind.FORBIDDEN)) {
      // No caller waits for a watch that has started.
      reportSuspension(failure);
    }
    commands.complete(this, () -> handler.handleFailure(failure));
  }
}
