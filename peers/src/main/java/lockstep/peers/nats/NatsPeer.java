package lockstep.peers.nats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.nats.client.Connection;
import io.nats.client.ConsumeOptions;
import io.nats.client.ErrorListener;
import io.nats.client.JetStream;
import io.nats.client.JetStreamManagement;
import io.nats.client.JetStreamOptions;
import io.nats.client.Message;
import io.nats.client.Nats;
import io.nats.client.Options;
import io.nats.client.PublishOptions;
import io.nats.client.api.AckPolicy;
import io.nats.client.api.ClusterInfo;
import io.nats.client.api.ConsumerConfiguration;
import io.nats.client.api.RetentionPolicy;
import io.nats.client.api.StorageType;
import io.nats.client.api.StreamConfiguration;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import lockstep.benchmark.workload.Violations;
import lockstep.peers.run.ComparedSystem;
import lockstep.peers.run.Row;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;

/**
 * JetStream with three replicas: a work queue, or the streams of a topic with three consumers each.
 * An operation is a put, and a take and a confirmed ack by each consumer.
 */
public final class NatsPeer implements ComparedSystem {
  private static final int SUBSCRIPTION_COUNT = 3;
  private static final int MESSAGE_BYTES = 200;
  private static final byte[] ACK = "+ACK".getBytes(US_ASCII);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(1);

  /** A stream, and the client that is connected to its leader. */
  private record Stream(String name, Connection producer, JetStream jetStream) {}

  /** A message that some consumers have not acknowledged. */
  private static final class PendingMessage extends CompletableFuture<Boolean> {
    /** One bit for each consumer. */
    final AtomicInteger receiverBits = new AtomicInteger();

    final AtomicInteger acknowledgedCount = new AtomicInteger();
  }

  private final Servers servers;
  private final String program;
  private final boolean isSynced;
  private final boolean isTopic;
  private final int streamCount;
  private final int consumerCount;
  private final Map<Long, PendingMessage> pendingMessages = new ConcurrentHashMap<>();
  private final Violations violations = new Violations();
  private final List<Stream> streams = new ArrayList<>();

  /** By the name of a client and that of a server. */
  private final Map<List<String>, Connection> connections = new HashMap<>();

  public NatsPeer(Servers servers, RunSettings settings, boolean isSynced) {
    this.servers = servers;
    program = settings.natsServerProgram();
    this.isSynced = isSynced;
    isTopic = settings.row() == Row.TOPIC;
    streamCount = isTopic ? settings.natsStreamCount() : 1;
    consumerCount = isTopic ? SUBSCRIPTION_COUNT : 1;
  }

  @Override
  public void start() throws Exception {
    List<Integer> ports = Servers.findFreePorts(2 * Servers.SERVER_COUNT);
    for (int node = 0; node < Servers.SERVER_COUNT; node++) {
      servers.startNode(node, List.of(program, "-c", writeConfiguration(node, ports).toString()));
    }
    JetStreamManagement management =
        connect(ports.get(0))
            .jetStreamManagement(JetStreamOptions.builder().requestTimeout(SETUP_TIMEOUT).build());
    for (int index = 0; index < streamCount; index++) {
      Stream stream = createStream("stream-" + index, management, ports);
      streams.add(stream);
      for (int consumerIndex = 0; consumerIndex < consumerCount; consumerIndex++) {
        startConsumer(stream.name(), consumerIndex, management, ports);
      }
    }
  }

  private Stream createStream(String name, JetStreamManagement management, List<Integer> ports)
      throws Exception {
    StreamConfiguration stream =
        StreamConfiguration.builder()
            .name(name)
            .subjects(name)
            .replicas(Servers.SERVER_COUNT)
            .storageType(StorageType.File)
            .retentionPolicy(isTopic ? RetentionPolicy.Limits : RetentionPolicy.WorkQueue)
            .build();
    Connection producer =
        servers.retryDuringStart(
            () ->
                connectToLeader("producer", management.addStream(stream).getClusterInfo(), ports));
    return new Stream(
        name,
        producer,
        producer.jetStream(JetStreamOptions.builder().requestTimeout(REQUEST_TIMEOUT).build()));
  }

  private void startConsumer(
      String stream, int index, JetStreamManagement management, List<Integer> ports)
      throws Exception {
    String name = "worker-" + index;
    ConsumerConfiguration consumer =
        ConsumerConfiguration.builder()
            .durable(name)
            .ackPolicy(AckPolicy.Explicit)
            .maxAckPending(20_000)
            .build();
    Connection worker =
        servers.retryDuringStart(
            () ->
                connectToLeader(
                    name,
                    management.addOrUpdateConsumer(stream, consumer).getClusterInfo(),
                    ports));
    worker
        .getConsumerContext(stream, name)
        .consume(
            ConsumeOptions.builder().batchSize(4096).build(),
            message -> handleMessage(worker, index, message));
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

  /** Each client connects to the leader that serves it, which saves a hop. */
  private Connection connectToLeader(String client, ClusterInfo cluster, List<Integer> ports)
      throws Exception {
    List<String> key = List.of(client, cluster.getLeader());
    Connection connection = connections.get(key);
    if (connection == null) {
      connection = connect(ports.get(Integer.parseInt(cluster.getLeader())));
      connections.put(key, connection);
    }
    return connection;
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

  private void handleMessage(Connection worker, int consumerIndex, Message message) {
    long index = ByteBuffer.wrap(message.getData()).getLong();
    PendingMessage pending = pendingMessages.get(index);
    int bit = 1 << consumerIndex;
    if (pending == null || (pending.receiverBits.getAndUpdate(bits -> bits | bit) & bit) != 0) {
      violations.add("message %d was delivered twice", index);
      return;
    }
    var unused =
        worker
            .requestWithTimeout(message.getReplyTo(), ACK, REQUEST_TIMEOUT)
            .whenComplete(
                (reply, failure) -> {
                  if (failure != null) {
                    pending.completeExceptionally(failure);
                  } else if (pending.acknowledgedCount.incrementAndGet() == consumerCount) {
                    pendingMessages.remove(index);
                    pending.complete(true);
                  }
                });
  }

  /** The message id makes the stream deduplicate puts, as Lockstep does. */
  @Override
  public CompletableFuture<?> startOperation(int caller, long index) {
    PendingMessage pending = new PendingMessage();
    pendingMessages.put(index, pending);
    byte[] payload = ByteBuffer.allocate(MESSAGE_BYTES).putLong(index).array();
    Stream stream = streams.get((int) (index % streamCount));
    return stream
        .jetStream()
        .publishAsync(
            stream.name(), payload, PublishOptions.builder().messageId("m" + index).build())
        .thenCompose(stored -> pending);
  }

  @Override
  public String audit(long successCount) throws Exception {
    long storedCount = 0;
    for (Stream stream : streams) {
      JetStreamManagement management = stream.producer().jetStreamManagement();
      storedCount += management.getStreamInfo(stream.name()).getStreamState().getLastSequence();
    }
    if (storedCount != successCount) {
      violations.add("the streams stored %d messages of %d", storedCount, successCount);
    }
    return violations.describe();
  }
}
