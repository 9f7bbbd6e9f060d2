(ns lockstep.testing
  "A real cluster for tests: production servers inside this JVM, with their own
  sockets and files.

      (with-cluster [cluster]
        (with-open [client (ls/connect (servers cluster))]
          (let [counter (ls/atom client \"counter\" 0)]
            (kill-server! cluster (find-leader cluster \"counter\"))
            (swap! counter inc))))"
  (:import (java.util.function Consumer)
           (lockstep.local LocalClusterOptions)
           (lockstep.testing TestCluster)
           (lockstep.transport CredentialRole)))

(set! *warn-on-reflection* true)

(defn- apply-option! [^LocalClusterOptions options option value]
  (case option
    :nodes (.setNodeCount options (int value))
    :shards (.setShardCount options (int value))
    :replicas (.setReplicaCount options (int value))
    :processes? (.setInProcess options (not value))
    :tls? (when value (.enableTls options))
    :properties (doseq [[property-key property-value] value]
                  (.setProperty options (name property-key) (str property-value)))
    (throw (IllegalArgumentException.
            (str "unknown cluster option " (pr-str option)
                 ": expected :nodes, :shards, :replicas, :processes?, :tls? or :properties")))))

(defn start-cluster
  "Starts a cluster and returns it once every shard has a leader. Closing it stops
  the servers and deletes their data. Options:

  :nodes       number of servers, default 3; their ids start at 0
  :shards      default 8
  :replicas    default 3, or :nodes if that is lower
  :processes?  true runs each server in a process of its own
  :tls?        true turns on mutual TLS; see client-credential
  :properties  a map of server settings, such as {:taker-timeout-ms 1000}"
  (^TestCluster [] (start-cluster {}))
  (^TestCluster [options]
   (let [customizer (reify Consumer
                      (accept [_ target]
                        (doseq [[option value] options]
                          (apply-option! target option value))))]
     (TestCluster/start ^Consumer customizer))))

(defmacro with-cluster
  "Evaluates `body` with `binding` bound to (start-cluster options), then closes it."
  [[binding options] & body]
  `(with-open [~binding (start-cluster ~options)]
     ~@body))

(defn servers
  "Returns the server list to pass to lockstep.core/connect."
  [^TestCluster cluster]
  (.getServerList cluster))

(defn client-credential
  "Returns the path to pass to lockstep.core/connect as :tls, or nil without TLS."
  [^TestCluster cluster]
  (.getCredentialFile cluster CredentialRole/CLIENT))

(defn find-leader
  "Returns the id of the server that leads the object named `object-name`."
  [^TestCluster cluster object-name]
  (.findLeader cluster object-name))

(defn kill-server!
  "Stops a server abruptly. Its data stays."
  [^TestCluster cluster node-id]
  (.kill cluster (int node-id)))

(defn restart-server!
  "Kills a server if it runs, and starts it again on its data."
  [^TestCluster cluster node-id]
  (.restart cluster (int node-id)))

(defn freeze-server!
  "Suspends a server. Its connections stay open and silent until resume-server!."
  [^TestCluster cluster node-id]
  (.freeze cluster (int node-id)))

(defn resume-server!
  "Continues a server that freeze-server! suspended."
  [^TestCluster cluster node-id]
  (.resume cluster (int node-id)))

(defn await-healthy
  "Blocks until every replica has caught up. Throws after two minutes."
  [^TestCluster cluster]
  (.awaitHealthy cluster)
  nil)
