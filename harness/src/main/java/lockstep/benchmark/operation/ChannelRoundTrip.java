package lockstep.benchmark.operation;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.benchmark.measurement.LoadGenerator;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;
import lockstep.client.LockstepClient;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.protocol.ChannelBuffer;

/**
 * Puts a message, which any client takes and acknowledges. Each machine has its own channel. It
 * uses the Java API, which has an asynchronous acknowledgement.
 *
 * <p>A message must be delivered once. One that is lost never completes, which fails the run.
 */
public final class ChannelRoundTrip implements AuditedOperation {
  private static final int MAX_TAKES_PER_CLIENT = 4096;
  private static final String PAYLOAD = "x".repeat(190);
  private static final ChannelBuffer BUFFER =
      new ChannelBuffer(ChannelBuffer.Kind.FIXED, LoadGenerator.MAX_IN_FLIGHT);

  private final RunContext context;
  private final String name;
  private final Map<Object, CompletableFuture<Boolean>> undeliveredMessages =
      new ConcurrentHashMap<>();
  private final AtomicLong duplicateCount = new AtomicLong();
  private List<RemoteChannel<List<Object>>> channels = List.of();

  public ChannelRoundTrip(RunContext context) {
    this.context = context;
    name = context.createUniqueName("channel/" + context.machines().getIndex());
  }

  @Override
  public void load(List<Object> clients, List<Object> loadClients) {
    channels = loadClients.stream().map(client -> openChannel((LockstepClient) client)).toList();
    int takeCount = Math.min(MAX_TAKES_PER_CLIENT, context.load().inFlightCount());
    for (int take = 0; take < takeCount; take++) {
      channels.forEach(this::startTake);
    }
  }

  private RemoteChannel<List<Object>> openChannel(LockstepClient client) {
    return client.getChannels().openChannel(name, BUFFER);
  }

  @Override
  public CompletableFuture<?> start(int clientIndex, long index) {
    CompletableFuture<Boolean> roundTrip = new CompletableFuture<>();
    undeliveredMessages.put(index, roundTrip);
    return channels
        .get(clientIndex)
        .putAsync(List.of(index, PAYLOAD))
        .thenCompose(isAccepted -> roundTrip);
  }

  private void startTake(RemoteChannel<List<Object>> channel) {
    var unused =
        channel
            .takeAsync()
            .thenAccept(
                delivery -> {
                  if (delivery != null) {
                    acknowledge(delivery);
                    startTake(channel);
                  }
                });
  }

  private void acknowledge(Delivery<List<Object>> delivery) {
    CompletableFuture<Boolean> roundTrip = undeliveredMessages.remove(delivery.getValue().get(0));
    if (roundTrip == null) {
      duplicateCount.incrementAndGet();
      return;
    }
    var unused =
        delivery
            .ackAsync()
            .handle(
                (result, failure) ->
                    failure == null
                        ? roundTrip.complete(true)
                        : roundTrip.completeExceptionally(failure));
  }

  @Override
  public byte[] exportTally() {
    channels.get(0).delete();
    return ByteBuffer.allocate(Long.BYTES).putLong(duplicateCount.get()).array();
  }

  @Override
  public void audit(List<byte[]> tallies, long successCount, Violations violations) {
    long count = tallies.stream().mapToLong(tally -> ByteBuffer.wrap(tally).getLong()).sum();
    if (count > 0) {
      violations.add("%d of %d messages were delivered again", count, successCount);
    }
  }

  @Override
  public String getBusiestObjectName() {
    return name;
  }
}
