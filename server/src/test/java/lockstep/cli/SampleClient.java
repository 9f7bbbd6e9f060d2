package lockstep.cli;

import clojure.java.api.Clojure;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import lockstep.local.LocalCluster;

/** A client that calls the functions of the namespace {@code lockstep.sample-data}. */
final class SampleClient implements Closeable {
  private static final String NAMESPACE = "lockstep.sample-data";

  private final Closeable client;

  SampleClient(LocalCluster cluster) {
    Clojure.var("clojure.core/require").invoke(Clojure.read(NAMESPACE));
    client = (Closeable) Clojure.var(NAMESPACE, "connect").invoke(cluster.getServerList());
  }

  /** Throws unless {@code cluster} holds what {@code write-data!} wrote. Consumes the tasks. */
  static void checkData(LocalCluster cluster) throws IOException {
    try (SampleClient client = new SampleClient(cluster)) {
      client.call("check-objects");
      client.call("check-tasks");
    }
  }

  Object call(String function) {
    return Clojure.var(NAMESPACE, function).invoke(client);
  }

  Object call(String function, long argument) {
    return Clojure.var(NAMESPACE, function).invoke(client, argument);
  }

  Object call(String function, Path argument) {
    return Clojure.var(NAMESPACE, function).invoke(client, argument);
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
