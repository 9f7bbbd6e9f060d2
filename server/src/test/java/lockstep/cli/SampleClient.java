package lockstep.cli;

import clojure.java.api.Clojure;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import lockstep.local.LocalCluster;
import lockstep.transport.CredentialRole;

/** A client that calls the functions of a namespace, by default {@code lockstep.sample-data}. */
final class SampleClient implements Closeable {
  private static final String DEFAULT_NAMESPACE = "lockstep.sample-data";

  private final String namespace;
  private final Closeable client;

  SampleClient(LocalCluster cluster) {
    this(cluster, DEFAULT_NAMESPACE);
  }

  SampleClient(LocalCluster cluster, String namespace) {
    this.namespace = namespace;
    Clojure.var("clojure.core/require")
        .invoke(Clojure.read(DEFAULT_NAMESPACE), Clojure.read(namespace));
    client =
        (Closeable)
            Clojure.var(DEFAULT_NAMESPACE, "connect")
                .invoke(cluster.getServerList(), cluster.getCredentialFile(CredentialRole.CLIENT));
  }

  /** Throws unless {@code cluster} holds what {@code write-data!} wrote. Consumes the tasks. */
  static void checkData(LocalCluster cluster) throws IOException {
    try (SampleClient client = new SampleClient(cluster)) {
      client.call("check-objects");
      client.call("check-tasks");
    }
  }

  Object call(String function) {
    return Clojure.var(namespace, function).invoke(client);
  }

  Object call(String function, long argument) {
    return Clojure.var(namespace, function).invoke(client, argument);
  }

  Object call(String function, Path argument) {
    return Clojure.var(namespace, function).invoke(client, argument);
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
