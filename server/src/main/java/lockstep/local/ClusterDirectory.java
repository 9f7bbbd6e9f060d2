package lockstep.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import lockstep.security.CertificateAuthority;
import lockstep.server.ConfigurationFile;
import lockstep.server.Server;
import lockstep.server.ServerConfiguration;
import lockstep.server.Setting;
import lockstep.storage.PrivateFiles;
import lockstep.transport.Address;
import lockstep.transport.CredentialRole;
import org.jspecify.annotations.Nullable;

/** The files of a local cluster: {@code node-i}, and its properties, log and pid files. */
record ClusterDirectory(Path path) {
  private static final String HOST = "127.0.0.1";

  /** Below the ephemeral ports, one of which a connection could take while a server is down. */
  private static final int MIN_RANDOM_PORT = 12_000;

  private static final int MAX_RANDOM_PORT = 32_000;
  private static final int MAX_PORT_ATTEMPTS = 100;

  Path getDataDirectory(int nodeId) {
    return path.resolve("node-" + nodeId);
  }

  Path getConfigurationFile(int nodeId) {
    return path.resolve("node-" + nodeId + ".properties");
  }

  private Path getCertificateDirectory() {
    return path.resolve("certificates");
  }

  private Path getCredentialFile(CredentialRole role) {
    return CertificateAuthority.getCredentialPath(
        getCertificateDirectory(), role, CertificateAuthority.DEFAULT_HOLDER_NAME);
  }

  /** Returns null if the cluster does not use TLS. */
  @Nullable Path findCredentialFile(CredentialRole role) {
    return Files.exists(getCredentialFile(role)) ? getCredentialFile(role) : null;
  }

  private void issueCredentials() throws IOException {
    CertificateAuthority authority = CertificateAuthority.openOrCreate(getCertificateDirectory());
    Duration validity = Duration.ofDays(CertificateAuthority.DEFAULT_VALIDITY_DAYS);
    for (CredentialRole role : CredentialRole.values()) {
      authority.issueCredential(
          role, CertificateAuthority.DEFAULT_HOLDER_NAME, validity, List.of());
    }
  }

  /** Exists from before the first configuration file of a restore until its cluster is created. */
  Path getRestoreMarker() {
    return path.resolve("restore-incomplete");
  }

  Path getLogFile(int nodeId) {
    return path.resolve("node-" + nodeId + ".log");
  }

  Path getPidFile(int nodeId) {
    return path.resolve("node-" + nodeId + ".pid");
  }

  /**
   * Writes or updates the configuration files, after checking all of them and their ports. Returns
   * the servers' addresses.
   */
  List<Address> prepareServers(LocalClusterOptions options) throws IOException {
    List<ConfigurationFile> existingFiles = readExistingFiles(options);
    List<ConfigurationFile> files = existingFiles.isEmpty() ? planFiles(options) : existingFiles;
    options.layout.requireEnoughNodes(files.size());
    boolean needsWrite = existingFiles.isEmpty();
    List<Address> addresses = new ArrayList<>();
    for (ConfigurationFile file : files) {
      needsWrite |= applyOptions(file, options);
      addresses.add(ServerConfiguration.parse(file).nodeOptions().listenAddress());
    }
    int basePort = addresses.get(0).port();
    if (options.basePort != null && options.basePort != basePort) {
      throw createMismatchException("base port", basePort, options.basePort);
    }
    for (Address address : addresses) {
      Server.requireFreePort(address);
    }
    if (options.backup != null && existingFiles.isEmpty()) {
      PrivateFiles.createDirectory(path);
      Files.write(getRestoreMarker(), new byte[0]);
    }
    if (needsWrite) {
      writeFiles(files);
    }
    if (options.usesTls) {
      issueCredentials();
    }
    return List.copyOf(addresses);
  }

  /** Writes the configuration file of a further server, on a free port, and returns its address. */
  Address prepareAddedServer(LocalClusterOptions options, int nodeId) throws IOException {
    Address address = reserveAddress();
    ConfigurationFile file = planFile(options, nodeId, address);
    applyOptions(file, options);
    file.write();
    return address;
  }

  /** Returns whether {@code file} changed. */
  private boolean applyOptions(ConfigurationFile file, LocalClusterOptions options)
      throws IOException {
    boolean isChanged = false;
    for (Map.Entry<String, String> property : options.properties.entrySet()) {
      isChanged |= file.setValue(property.getKey(), property.getValue());
    }
    if (options.usesTls) {
      isChanged |=
          file.setValue(
              Setting.TLS_CREDENTIAL_FILE.getKey(),
              formatRelative(getCredentialFile(CredentialRole.NODE)));
    }
    return isChanged;
  }

  private void writeFiles(List<ConfigurationFile> files) throws IOException {
    try {
      PrivateFiles.createDirectory(path);
      // The file of node 0 marks the cluster as existing, so it comes last.
      for (int nodeId = files.size() - 1; nodeId >= 0; nodeId--) {
        files.get(nodeId).write();
      }
    } catch (IOException failure) {
      throw new IOException(
          "cannot write to " + path + " (" + failure + "): choose a writable directory", failure);
    }
  }

  private List<ConfigurationFile> readExistingFiles(LocalClusterOptions options)
      throws IOException {
    List<ConfigurationFile> files = new ArrayList<>();
    while (Files.exists(getConfigurationFile(files.size()))) {
      files.add(ConfigurationFile.read(getConfigurationFile(files.size())));
    }
    if (!files.isEmpty() && options.nodeCount != null && options.nodeCount != files.size()) {
      throw createMismatchException("node count", files.size(), options.nodeCount);
    }
    return files;
  }

  private IOException createMismatchException(String name, int existing, int requested) {
    return new IOException(
        "the cluster in %s has %s %d, not %d: use that value, or another directory"
            .formatted(path, name, existing, requested));
  }

  private List<ConfigurationFile> planFiles(LocalClusterOptions options) throws IOException {
    int nodeCount =
        Objects.requireNonNullElse(options.nodeCount, LocalClusterOptions.DEFAULT_NODE_COUNT);
    Integer requestedPort = options.basePort != null ? options.basePort : options.defaultBasePort;
    int basePort =
        requestedPort != null ? requestedPort : findFreePorts(nodeCount, options.servesHttp);
    List<ConfigurationFile> files = new ArrayList<>();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      files.add(planFile(options, nodeId, new Address(HOST, basePort + nodeId)));
    }
    for (int nodeId = 0; options.servesHttp && nodeId < nodeCount; nodeId++) {
      Address address = new Address(HOST, basePort + LocalClusterOptions.HTTP_PORT_OFFSET + nodeId);
      files.get(nodeId).setValue(Setting.HTTP_ADDRESS.getKey(), address.toString());
    }
    return files;
  }

  private ConfigurationFile planFile(LocalClusterOptions options, int nodeId, Address address)
      throws IOException {
    ConfigurationFile file = new ConfigurationFile(getConfigurationFile(nodeId));
    file.setValue(Setting.NODE_ID.getKey(), Integer.toString(nodeId));
    file.setValue(Setting.LISTEN_ADDRESS.getKey(), address.toString());
    file.setValue(Setting.DATA_DIRECTORY.getKey(), formatRelative(getDataDirectory(nodeId)));
    if (!options.isInProcess) {
      file.setValue(Setting.PID_FILE.getKey(), formatRelative(getPidFile(nodeId)));
    }
    return file;
  }

  private String formatRelative(Path file) {
    return path.relativize(file).toString();
  }

  static Address reserveAddress() throws IOException {
    return new Address(HOST, findFreePorts(1, false));
  }

  /** Returns the first of {@code portCount} consecutive free ports. */
  private static int findFreePorts(int portCount, boolean servesHttp) throws IOException {
    for (int attempt = 1; ; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(MIN_RANDOM_PORT, MAX_RANDOM_PORT);
      try {
        for (int port = basePort; port < basePort + portCount; port++) {
          PortReservations.reservePort(port);
          Server.requireFreePort(new Address(HOST, port));
          if (servesHttp) {
            PortReservations.reservePort(port + LocalClusterOptions.HTTP_PORT_OFFSET);
            Server.requireFreePort(new Address(HOST, port + LocalClusterOptions.HTTP_PORT_OFFSET));
          }
        }
        return basePort;
      } catch (IOException inUse) {
        if (attempt == MAX_PORT_ATTEMPTS) {
          throw inUse;
        }
      }
    }
  }
}
