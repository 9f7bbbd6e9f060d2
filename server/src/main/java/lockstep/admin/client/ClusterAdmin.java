package lockstep.admin.client;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminRequest;
import lockstep.cluster.ClusterDescriptor;
import lockstep.transport.Address;
import lockstep.transport.NettyNetwork;
import lockstep.transport.Network;

/** A blocking client for administration. Thread-safe. */
public final class ClusterAdmin implements Closeable {
  /** A server that does not report its status in this time has failed. */
  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(15);

  /** The answers to one round of status requests, and why the other servers gave none. */
  record Survey(Map<Address, NodeStatus> statuses, Map<Address, ServerFailure> failures) {
    String describeFailures() {
      List<String> parts = new ArrayList<>();
      failures.forEach((address, failure) -> parts.add(address + " (" + failure.reason() + ")"));
      return String.join(", ", parts);
    }

    /** Returns the merged descriptor, if any. Throws if the servers span several clusters. */
    Optional<ClusterDescriptor> mergeDescriptors() throws IOException {
      List<ClusterDescriptor> descriptors =
          statuses.values().stream().map(NodeStatus::descriptor).filter(Objects::nonNull).toList();

      if (descriptors.stream().map(ClusterDescriptor::clusterId).distinct().count() > 1) {
        throw new IOException(
            "the servers "
                + statuses.keySet()
                + " belong to different clusters: list the servers of one cluster");
      }
      return descriptors.stream().reduce((merged, next) -> merged.merge(next));
    }
  }

  private final List<Address> seedAddresses;
  private final AdminEnvironment environment;

  /** One reachable server among {@code seedAddresses} is enough, except to create a cluster. */
  public ClusterAdmin(List<Address> seedAddresses) {
    this(seedAddresses, new NettyNetwork());
  }

  public ClusterAdmin(List<Address> seedAddresses, Network network) {
    this(seedAddresses, AdminEnvironment.createDefault(network));
  }

  public ClusterAdmin(List<Address> seedAddresses, AdminEnvironment environment) {
    this.seedAddresses = new CopyOnWriteArrayList<>(seedAddresses);
    this.environment = environment;
  }

  public BlockingClock getClock() {
    return environment.clock();
  }

  /** Adds a seed, so that this client outlives the servers that it started with. */
  public void addSeedAddress(Address address) {
    seedAddresses.add(address);
  }

  /** Asks every node of the cluster for its state. Throws if no seed knows the cluster. */
  public ClusterStatus getStatus() throws IOException {
    Survey seeds = surveyServers(seedAddresses);
    if (seeds.statuses().isEmpty()) {
      boolean hasAnswer = seeds.failures().values().stream().anyMatch(ServerFailure::hasAnswered);
      throw new IOException(
          hasAnswer
              ? "no server reported its status: "
                  + seeds.describeFailures()
                  + ". Use the release and a credential of the running servers"
              : "no server answered: "
                  + seeds.describeFailures()
                  + ". Check the addresses and the credential, and that the servers are running");
    }
    ClusterDescriptor descriptor =
        seeds
            .mergeDescriptors()
            .orElseThrow(
                () ->
                    new IOException(
                        "the servers belong to no cluster yet: create it with `lockstep init`"));
    Map<Address, NodeStatus> answers = new LinkedHashMap<>(seeds.statuses());
    Map<Address, ServerFailure> failures = new HashMap<>(seeds.failures());
    Set<Address> askedAddresses = new HashSet<>(seedAddresses);
    // A seed's node list may be old, and each answer may name further nodes.
    while (true) {
      List<Address> addresses =
          descriptor.getCurrentNodes().stream()
              .map(ClusterDescriptor.NodeDescriptor::address)
              .filter(address -> !askedAddresses.contains(address))
              .toList();
      if (addresses.isEmpty()) {
        addOtherClusters(descriptor, answers, failures);
        return ClusterStatus.merge(descriptor, selectAnswers(descriptor, answers), failures);
      }
      askedAddresses.addAll(addresses);
      Survey survey = surveyServers(addresses);
      answers.putAll(survey.statuses());
      failures.putAll(survey.failures());
      for (NodeStatus answer : answers.values()) {
        if (answer.descriptor() != null
            && answer.descriptor().clusterId() == descriptor.clusterId()) {
          descriptor = descriptor.merge(answer.descriptor());
        }
      }
    }
  }

  /** An administrator's handshake names no cluster, so a server of another one accepts it. */
  private static void addOtherClusters(
      ClusterDescriptor descriptor,
      Map<Address, NodeStatus> answers,
      Map<Address, ServerFailure> failures) {
    answers.forEach(
        (address, answer) -> {
          ClusterDescriptor other = answer.descriptor();
          if (other != null && other.clusterId() != descriptor.clusterId()) {
            failures.put(
                address,
                new ServerFailure(
                    ServerFailure.Kind.REFUSED,
                    "this server belongs to cluster %x, not %x"
                        .formatted(other.clusterId(), descriptor.clusterId())));
          }
        });
  }

  /**
   * Returns the answers from the nodes' own addresses, and then those of other seeds. The latter
   * exclude servers that only have a node's id: new ones, and those that it has moved away from.
   */
  private static List<NodeStatus> selectAnswers(
      ClusterDescriptor descriptor, Map<Address, NodeStatus> answers) {
    List<NodeStatus> selected = new ArrayList<>();
    answers.forEach(
        (address, answer) -> {
          ClusterDescriptor.NodeDescriptor node = descriptor.findNode(answer.nodeId());
          ClusterDescriptor.NodeDescriptor own =
              answer.descriptor() == null ? null : answer.descriptor().findNode(answer.nodeId());
          if (node != null && node.address().equals(address)) {
            selected.add(0, answer);
          } else if (node != null && own != null && own.address().equals(node.address())) {
            selected.add(answer);
          }
        });
    return selected;
  }

  /** Returns the first status that satisfies {@code condition}, which {@code subject} describes. */
  public ClusterStatus awaitStatus(
      String subject, Duration timeout, Predicate<ClusterStatus> condition) throws IOException {
    AtomicReference<ClusterStatus> latest = new AtomicReference<>();
    Polling.waitUntil(
        getClock(),
        subject,
        timeout,
        () -> {
          try {
            ClusterStatus status = getStatus();
            latest.set(status);
            return condition.test(status) ? null : status.formatSummary();
          } catch (IOException failure) {
            return String.valueOf(failure.getMessage());
          }
        });
    return Objects.requireNonNull(latest.get());
  }

  /**
   * Creates a cluster of all the seed servers, or completes an interrupted creation. A cluster that
   * exists is left as it is.
   */
  public ClusterDescriptor createCluster(ClusterLayout layout) throws IOException {
    Survey survey = surveyServers(seedAddresses);
    ClusterDescriptor descriptor = layout.planDescriptor(survey, environment.random());
    // In the order of node ids, so that the first server decides between concurrent attempts.
    for (Map.Entry<Address, NodeStatus> entry : ClusterLayout.sortByNodeId(survey)) {
      if (entry.getValue().descriptor() == null) {
        sendRequest(entry.getKey(), new AdminRequest.CreateCluster(descriptor));
      }
    }
    return descriptor;
  }

  /** Returns whether any seed server that answers belongs to a cluster. */
  public boolean hasCluster() throws IOException {
    return surveyServers(seedAddresses).mergeDescriptors().isPresent();
  }

  /** Returns a descriptor for a new cluster of all the seed servers, none of which may have one. */
  public ClusterDescriptor planNewCluster(ClusterLayout layout) throws IOException {
    Survey survey = surveyServers(seedAddresses);
    if (survey.mergeDescriptors().isPresent()) {
      throw new IOException(
          "the servers already belong to a cluster: use servers with empty data directories");
    }
    return layout.planDescriptor(survey, environment.random());
  }

  /** Returns the reply of the server at {@code address}; throws if that is a refusal. */
  public AdminReply sendRequest(Address address, AdminRequest request) throws IOException {
    try {
      return connect(address).startLastRequest(request, REQUEST_TIMEOUT).await();
    } catch (InterruptedIOException interrupted) {
      throw interrupted;
    } catch (IOException failure) {
      throw new IOException(address + ": " + failure.getMessage(), failure);
    }
  }

  /** Returns whether the server at {@code address} answers a status request. */
  public boolean isReachable(Address address) throws IOException {
    return surveyServers(List.of(address)).failures().isEmpty();
  }

  /** As {@link #awaitListening}, for all the seed servers. */
  public void awaitSeedsListening() throws IOException {
    awaitListening(seedAddresses);
  }

  /** Waits for servers that may still be starting. A refusal is left to the next request. */
  public void awaitListening(Collection<Address> addresses) throws IOException {
    Polling.waitUntil(
        getClock(),
        "the servers to start",
        START_TIMEOUT,
        () -> {
          Survey survey = surveyServers(addresses);
          return survey.failures().values().stream()
                  .allMatch(failure -> failure.kind() == ServerFailure.Kind.REFUSED)
              ? null
              : survey.describeFailures();
        });
  }

  private Survey surveyServers(Collection<Address> addresses) throws IOException {
    Map<Address, AdminConnection.PendingReply> replies = new LinkedHashMap<>();
    Map<Address, AdminConnection> connections = new HashMap<>();
    for (Address address : addresses) {
      AdminConnection connection = connect(address);
      connections.put(address, connection);
      replies.put(
          address, connection.startLastRequest(new AdminRequest.GetStatus(), STATUS_TIMEOUT));
    }
    Survey survey = new Survey(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (Map.Entry<Address, AdminConnection.PendingReply> entry : replies.entrySet()) {
      try {
        if (!(entry.getValue().await() instanceof NodeStatus status)) {
          throw new IOException("the reply is not a status");
        }
        survey.statuses().put(entry.getKey(), status);
      } catch (InterruptedIOException interrupted) {
        throw interrupted;
      } catch (IOException failure) {
        AdminConnection connection = Objects.requireNonNull(connections.get(entry.getKey()));
        survey
            .failures()
            .put(entry.getKey(), connection.createFailure(String.valueOf(failure.getMessage())));
      }
    }
    return survey;
  }

  /** Opens a connection for a series of requests. */
  public AdminConnection connect(Address address) {
    return new AdminConnection(environment, address);
  }

  @Override
  public void close() {
    environment.onClose().run();
  }
}
