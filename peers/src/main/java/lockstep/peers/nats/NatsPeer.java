package lockstep.peers.nats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.nats.client.Connection;
import io.nats.client.ConsumeOptions;
import io.nats.client.ErrorListener;
import io.nats.client.JetStream;
import io.nats.client.JetStreamOptions;
import io.nats.client.Message;
import io.nats.client.Nats;
import io.nats.client.Options;
import io.nats.client.PublishOptions;
import io.nats.client.api.AckPolicy;
import io.nats.client.api.ConsumerConfiguration;
import io.nats.client.api.RetentionPolicy;
import io.nats.client.api.StorageType;
import io.nats.client.api.StreamConfiguration;
import io.nats.client.api.StreamState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import lockstep.benchmark.workload.Violations;
import lockstep.peers.run.ComparedSystem;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;

/**
 * A JetStream work queue with three replicas. An operation is a put, a take and a confirmed ack.
 */
@SuppressWarnings("NullAway.Init") // Initialized by start.
public final class NatsPeer implements ComparedSystem {
  private static final String STREAM = "tasks";
  private static final int MESSAGE_BYTES = 200;
  private static final byte[] ACK = "+ACK".getBytes(US_ASCII);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(1);

  private final Servers servers;
  private final String program;
  private final boolean isSynced;
  private final Map<Long, CompletableFuture<Message>> acknowledgements = new ConcurrentHashMap<>();
  private final Violations violations = new Violations();
  private Connection producer;
  private Connection worker;
  private JetStream jetStream;

  public NatsPeer(Servers servers, RunSettings settings, boolean isSynced) {
    this.servers = servers;
    program = settings.natsServerProgram();
    this.isSynced = isSynced;
  }

  @Override
  public void start() throws Exception {
    List<Integer> ports = Servers.findFreePorts(2 * Servers.SERVER_COUNT);
    for (int node = 0; node < Servers.SERVER_COUNT; node++) {
      servers.startNode(node, List.of(program, "-c", writeConfiguration(node, ports).toString()));
    }
    Connection administrator = connect(ports.get(0));
    JetStreamOptions setupOptions =
        JetStreamOptions.builder().requestTimeout(SETUP_TIMEOUT).build();
    StreamConfiguration stream =
        StreamConfiguration.builder()
            .name(STREAM)
            .subjects(STREAM)
            .replicas(Servers.SERVER_COUNT)
            .storageType(StorageType.File)
            .retentionPolicy(RetentionPolicy.WorkQueue)
            .build();
    ConsumerConfiguration consumer =
        ConsumerConfiguration.builder()
            .durable("worker")
            .ackPolicy(AckPolicy.Explicit)
            .maxAckPending(20_000)
            .build();
    var management = administrator.jetStreamManagement(setupOptions);
    // Each client connects to the leader that serves it, which saves a hop.
    producer =
        servers.retryDuringStart(
            () -> connectTo(management.addStream(stream).getClusterInfo().getLeader(), ports));
    worker =
        servers.retryDuringStart(
            () ->
                connectTo(
                    management.addOrUpdateConsumer(STREAM, consumer).getClusterInfo().getLeader(),
                    ports));
    jetStream =
        producer.jetStream(JetStreamOptions.builder().requestTimeout(REQUEST_TIMEOUT).build());
    worker
        .getConsumerContext(STREAM, consumer.getDurable())
        .consume(ConsumeOptions.builder().batchSize(4096).build(), this::handleMessage);
  }

  private Path writeConfiguration(int node, List<Integer> ports) throws IOException {
    List<Integer> routePorts = ports.subList(Servers.SERVER_COUNT, ports.size());
    String configuration =
        """
        server_name: "%d"
        listen: "%s:%d"
        jetstream { store_dir: "node-%d"%s }
        cluster { name: peers, listen: "%s:%d", routes: [%s] }
        """
            .formatted(
                node,
                Servers.HOST,
                ports.get(node),
                node,
                isSynced ? ", sync_interval: always" : "",
                Servers.HOST,
                routePorts.get(node),
                routePorts.stream().map(NatsPeer::formatUrl).collect(Collectors.joining(",")));
    return Files.writeString(servers.getDirectory().resolve(node + ".conf"), configuration);
  }

  private static String formatUrl(int port) {
    return "nats://" + Servers.HOST + ":" + port;
  }

  private Connection connectTo(String serverName, List<Integer> ports) throws Exception {
    return connect(ports.get(Integer.parseInt(serverName)));
  }

  private Connection connect(int port) throws Exception {
    Options options =
        Options.builder()
            .server(formatUrl(port))
            .ignoreDiscoveredServers()
            .maxMessagesInOutgoingQueue(100_000)
            .requestCleanupInterval(REQUEST_TIMEOUT)
            .errorListener(new ErrorListener() {})
            .build();
    return servers.retryDuringStart(() -> Nats.connect(options));
  }

  private void handleMessage(Message message) {
    long index = ByteBuffer.wrap(message.getData()).getLong();
    CompletableFuture<Message> acknowledgement = acknowledgements.remove(index);
    if (acknowledgement == null) {
      violations.add("message %d was delivered twice", index);
      return;
    }
    var unused =
        worker
            .requestWithTimeout(message.getReplyTo(), ACK, REQUEST_TIMEOUT)
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null) {
                    acknowledgement.complete(reply);
                  } else {
                    acknowledgement.completeExceptionally(failure);
                  }
                });
  }

  /** The message id makes the stream deduplicate puts, as a Lockstep channel does. */
  @Override
  public CompletableFuture<?> startOperation(int caller, long index) {
    CompletableFuture<Message> acknowledgement = new CompletableFuture<>();
    acknowledgements.put(index, acknowledgement);
    byte[] payload = ByteBuffer.allocate(MESSAGE_BYTES).putLong(index).array();
    return jetStream
        .publishAsync(STREAM, payload, PublishOptions.builder().messageId("m" + index).build())
        .thenCompose(stored -> acknowledgement);
  }

  @Override
  public String audit(long successCount) throws Exception {
    StreamState state = producer.jetStreamManagement().getStreamInfo(STREAM).getStreamState();
    if (state.getLastSequence() != successCount) {
      violations.add("the stream stored %d messages of %d", state.getLastSequence(), successCount);
    }
    return violations.describe();
  }
}
