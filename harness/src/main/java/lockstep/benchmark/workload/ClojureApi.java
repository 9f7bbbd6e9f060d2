package lockstep.benchmark.workload;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reaches Lockstep's public Clojure API, which the benchmarks use as an application does. */
public final class ClojureApi {
  private ClojureApi() {}

  /** Loads {@code namespace} and returns its function {@code name}. */
  public static synchronized IFn loadFunction(String namespace, String name) {
    Clojure.var("clojure.core", "require").invoke(Clojure.read(namespace));
    return Clojure.var(namespace, name);
  }

  public static Closeable connect(ClusterAccess access) {
    return connect(access, null);
  }

  /** {@code timeoutMillis} is null for the default. */
  public static Closeable connect(ClusterAccess access, @Nullable Integer timeoutMillis) {
    Object options =
        Clojure.var("clojure.core", "hash-map")
            .invoke(
                Clojure.read(":tls"),
                access.credentialFile(),
                Clojure.read(":timeout-ms"),
                timeoutMillis);
    return (Closeable) loadFunction("lockstep.core", "connect").invoke(access.servers(), options);
  }

  /** Returns {@code clientCount} clients, each with its own connections and sessions. */
  public static List<Closeable> connectAll(ClusterAccess access, int clientCount) {
    List<Closeable> clients = new ArrayList<>();
    while (clients.size() < clientCount) {
      clients.add(connect(access));
    }
    return clients;
  }

  public static void closeAll(List<? extends Closeable> resources) throws IOException {
    for (Closeable resource : resources) {
      resource.close();
    }
  }
}
