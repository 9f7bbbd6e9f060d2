package lockstep.client.core;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.PollGate;
import lockstep.client.channel.PortCallback;
import lockstep.client.channel.PortHandler;

/** The handler of the clauses of one {@code alts!}. */
final class ScriptedClause implements PortHandler, PortCallback {
  final CompletableFuture<Object> result = new CompletableFuture<>();
  private final Lock lock = new ReentrantLock();
  private final PollGate gate = new PollGate();
  private final long callId;
  private volatile boolean isActive = true;

  ScriptedClause(long callId) {
    this.callId = callId;
  }

  @Override
  public Lock getLock() {
    return lock;
  }

  @Override
  public PollGate getGate() {
    return gate;
  }

  @Override
  public long getCallId() {
    return callId;
  }

  @Override
  public boolean isOrderSignificant() {
    return true;
  }

  @Override
  public boolean isActive() {
    return isActive;
  }

  @Override
  public void runWhenWaiting(Runnable parking) {
    parking.run();
  }

  @Override
  public PortCallback commit() {
    isActive = false;
    return this;
  }

  @Override
  public void handleResult(Object taken) {
    result.complete(taken instanceof Delivery<?> delivery ? delivery.getValue() : taken);
  }

  @Override
  public void handleError(Throwable error) {
    result.completeExceptionally(error);
  }
}
