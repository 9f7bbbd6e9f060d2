package lockstep.admin.client;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.admin.RecoveryRequest;
import lockstep.transport.Address;
import lockstep.transport.EventLoop;

/** A connection to one server that carries one request at a time. */
public final class AdminConnection implements Closeable {
  /** The answer to a request that has been sent. */
  public interface PendingReply {
    /** Blocks for the answer; throws if it is a refusal, or if the connection fails. */
    AdminReply await() throws IOException;
  }

  private final EventLoop loop;
  private final BlockingClock clock;
  private final Address address;
  private final AdminExchange exchange = new AdminExchange();

  AdminConnection(AdminEnvironment environment, Address address) {
    loop = environment.loop();
    clock = environment.clock();
    this.address = address;
    environment.network().connect(address, 0, loop, exchange);
  }

  /** Sends {@code step}. A failure names the server, and a timeout closes the connection. */
  public PendingReply startStep(RecoveryRequest step, Duration timeout) {
    CompletableFuture<AdminReply> reply = sendRequest(new AdminRequest.Recover(step), timeout);
    return () -> {
      try {
        return awaitReply(reply, timeout);
      } catch (InterruptedIOException interrupted) {
        throw interrupted;
      } catch (IOException failure) {
        throw new IOException(address + ": " + failure.getMessage(), failure);
      }
    };
  }

  /** Sends {@code step} on all {@code connections} at once, and waits for every answer. */
  public static void runStep(
      Collection<AdminConnection> connections,
      Function<AdminConnection, RecoveryRequest> step,
      Duration timeout)
      throws IOException {
    List<PendingReply> replies = new ArrayList<>();
    for (AdminConnection connection : connections) {
      replies.add(connection.startStep(step.apply(connection), timeout));
    }
    for (PendingReply reply : replies) {
      reply.await();
    }
  }

  ServerFailure createFailure(String reason) {
    return exchange.createFailure(reason);
  }

  /** Sends {@code request}, and closes the connection after the answer. */
  PendingReply startLastRequest(AdminRequest request, Duration timeout) {
    CompletableFuture<AdminReply> reply =
        sendRequest(request, timeout).whenComplete((result, failure) -> close());
    return () -> awaitReply(reply, timeout);
  }

  private CompletableFuture<AdminReply> sendRequest(AdminRequest request, Duration timeout) {
    CompletableFuture<AdminReply> reply = new CompletableFuture<>();
    loop.execute(() -> exchange.sendRequest(request, reply));
    return clock.setTimeout(reply, timeout);
  }

  private AdminReply awaitReply(CompletableFuture<AdminReply> future, Duration timeout)
      throws IOException {
    try {
      AdminReply reply = clock.awaitResult(future);
      if (reply instanceof AdminReply.Refused refused) {
        throw new IOException(refused.reason());
      }
      return reply;
    } catch (ExecutionException failure) {
      Throwable cause = Objects.requireNonNull(failure.getCause());
      if (cause instanceof TimeoutException) {
        close();
        throw new IOException("no reply within " + timeout.toSeconds() + " s", failure);
      }
      throw new IOException(cause.getMessage(), failure);
    }
  }

  @Override
  public void close() {
    loop.execute(() -> exchange.close("the connection is closed"));
  }
}
