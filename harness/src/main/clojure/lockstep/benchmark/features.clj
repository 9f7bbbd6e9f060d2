(ns lockstep.benchmark.features
  "The rows of `bench features`."
  (:require [clojure.java.shell :as shell]
            [clojure.string :as string]
            [lockstep.benchmark.features.apis :as apis :refer [async blocking java]]
            [lockstep.benchmark.features.channels :as channels]
            [lockstep.benchmark.features.fixture :as fixture]
            [lockstep.benchmark.features.hot-objects :as hot-objects]
            [lockstep.benchmark.features.lifecycle :as lifecycle]
            [lockstep.benchmark.features.libraries :as libraries]
            [lockstep.benchmark.features.objects :as objects]
            [lockstep.benchmark.features.work-queue :as work-queue])
  (:import (lockstep.benchmark.feature Feature Trial Trial$Load)
           (lockstep.benchmark.measurement LoadGenerator$Operation)
           (lockstep.benchmark.workload ClusterAccess)))

(set! *warn-on-reflection* true)

(def ^:private all-apis [blocking async java])
(def ^:private kibibyte 1024)
(def ^:private mebibyte (* 1024 1024))

(defn- prepare-unrelated-swap [fixture]
  (objects/prepare-uniform-swap fixture 1000 100))

(def ^:private rows
  "Name, APIs, operations in flight unless the API blocks, and the function that prepares a fixture."
  [["swap" all-apis 256 #(objects/prepare-swap % 100)]
   ["swap-hot" [async java] 256 #(objects/prepare-hot-swap % 100)]
   ["swap-hot-watched-map" [async] 1024 #(hot-objects/prepare-watched-map % 4)]
   ["swap-100000-atoms" [async] 256 #(objects/prepare-uniform-swap % 100000 100)]
   ["unrelated-atoms" [blocking] 1 prepare-unrelated-swap]
   ["deref" all-apis 256 #(objects/prepare-deref % 100)]
   ["reset" all-apis 256 #(objects/prepare-reset % 100)]
   ["compare-and-set" all-apis 256 objects/prepare-compare-and-set]
   ["create-and-delete" all-apis 256 objects/prepare-create-and-delete]
   ["create-and-expire" [async] 256 lifecycle/prepare-create-and-expire]
   ["set-ttl" [async] 256 lifecycle/prepare-ttl-renewal]
   ["scan-100000-atoms" [blocking] 1 #(lifecycle/prepare-scan % 100000)]
   ["set-validators-10000-atoms" [blocking] 1 #(lifecycle/prepare-validator-replacement % 10000)]
   ["validator" all-apis 256 #(objects/prepare-swap % 100 :operation :create-validated)]
   ["swap-with-libraries" [blocking async] 256 libraries/prepare-library-swap]
   ["validator-refusal" all-apis 256 objects/prepare-refused-swap]
   ["watch" all-apis 256 #(objects/prepare-watched-swap % 1)]
   ["watch-16-clients" [blocking async] 64 #(objects/prepare-watched-swap % 16)]
   ["add-and-remove-watch" [blocking] 1 objects/prepare-add-and-remove-watch]
   ["swap-10KiB" all-apis 64 #(objects/prepare-swap % (* 10 kibibyte))]
   ["swap-hot-10KiB" [async] 64 #(objects/prepare-hot-swap % (* 10 kibibyte))]
   ["swap-10KiB-5000-atoms" [async] 64 #(objects/prepare-uniform-swap % 5000 (* 10 kibibyte))]
   ["deref-10KiB" all-apis 64 #(objects/prepare-deref % (* 10 kibibyte))]
   ["swap-1MiB" all-apis 4 #(objects/prepare-swap % mebibyte)]
   ["update-1MiB" [blocking async] 4 #(objects/prepare-update % mebibyte)]
   ["swap-void-1MiB" [blocking async] 4 #(objects/prepare-void-swap % mebibyte)]
   ["reset-1MiB" all-apis 4 #(objects/prepare-reset % mebibyte)]
   ["deref-1MiB" all-apis 4 #(objects/prepare-deref % mebibyte)]
   ["transaction-2" all-apis 256 #(objects/prepare-transaction % 2)]
   ["transaction-20" all-apis 32 #(objects/prepare-transaction % 20)]
   ["transaction-200" all-apis 4 #(objects/prepare-transaction % 200)]
   ["transaction-200-read-only" all-apis 4 #(objects/prepare-read-only-transaction % 200)]
   ["hot-put-in-body" [async] 256 #(hot-objects/prepare-transactional-put % :body)]
   ["hot-put-in-branch" [async] 256 #(hot-objects/prepare-transactional-put % :branch)]
   ["hot-put-in-helper" [async] 256 #(hot-objects/prepare-transactional-put % :helper)]
   ["set-40000-ids" [blocking async] 16 hot-objects/prepare-large-set]
   ["discovered-keys" all-apis 256 objects/prepare-discovered-keys]
   ["captured-2000-refs" all-apis 64 objects/prepare-captured-collection]
   ["300-functions" all-apis 16 objects/prepare-many-functions]
   ["new-function" [blocking] 1 objects/prepare-new-function]
   ["channel" all-apis 256 #(channels/prepare-round-trip % 0)]
   ["channel-5000-idle" all-apis 256 channels/prepare-idle-channels]
   ["channel-backlog-1M" all-apis 256 channels/prepare-backlog]
   ["consume" [blocking async] 256 channels/prepare-consume]
   ["consume-with-timeout" [async] 256 #(channels/prepare-consume % :timeout-ms 60000)]
   ["dead-letter" [async] 16 work-queue/prepare-dead-letter]
   ["delayed-put" all-apis 256 #(work-queue/prepare-delayed-put % 0)]
   ["delayed-put-1M-waiting" [async] 256 #(work-queue/prepare-delayed-put % 1000000)]
   ["keyed-put" all-apis 256 #(work-queue/prepare-keyed-put % 0)]
   ["keyed-put-1M-keys" [async] 256 #(work-queue/prepare-keyed-put % 1000000)]
   ["held-check" [blocking] 1 work-queue/prepare-held-check]
   ["fenced-transaction" [blocking] 1 work-queue/prepare-fenced-transaction]
   ["get-stats-1M-values" [blocking] 1 work-queue/prepare-statistics]
   ["alts-2" [blocking async] 16 #(channels/prepare-alts % 2)]
   ["alts-32" [blocking async] 16 #(channels/prepare-alts % 32)]
   ["alts-48-clients" [blocking async] 16 #(channels/prepare-shared-alts % 48 4)]])

(def ^:private neighbours
  "Name, operations in flight and preparation of the load beside a quiet caller's blocking swaps, and
  what the two share: `:shard`, or also the `:client`. With `:all-shards` the caller has atoms on
  every shard, as in the row unrelated-atoms."
  [["beside-hot-atom" 4096 #(objects/prepare-hot-swap % 100) #{:shard}]
   ["beside-hot-atom-same-client" 4096 #(objects/prepare-hot-swap % 100) #{:shard :client}]
   ["beside-busy-channel" 4096 #(channels/prepare-round-trip % 0) #{:shard}]
   ["beside-busy-client" 4096 #(objects/prepare-swap % 100) #{}]
   ["beside-1MiB-swaps" 16 #(objects/prepare-swap % mebibyte) #{:shard}]
   ["beside-40000-id-set" 16 hot-objects/prepare-large-set #{:shard}]
   ["unrelated-atoms-40000-id-set" 16 hot-objects/prepare-large-set #{:all-shards}]
   ["unrelated-atoms-scan" 1 #(lifecycle/prepare-scan % 100000) #{:all-shards}]
   ["beside-slow-functions" 256 objects/prepare-slow-swap #{:shard}]
   ["beside-200-ref-transactions" 16 #(objects/prepare-transaction % 200) #{}]])

(def ^:private commands
  "Name, a function from the name of an atom to the arguments, and text that the output must have."
  [["status" (constantly ["status"]) "nodes up"]
   ["locate" #(vector "locate" % "--json") "\"leader\""]
   ["inspect-value" #(vector "inspect" "value" %) ":stored"]
   ["inspect-list" #(vector "inspect" "list" %) "features/"]])

(defn- create-load [{:keys [api in-flight] :as fixture} prepare]
  (let [operation (prepare fixture)
        blocking? (= blocking api)]
    (Trial$Load. (reify LoadGenerator$Operation
                   (start [_ caller _]
                     (let [result (apis/to-future (operation caller))]
                       (when blocking? (.join result))
                       result)))
                 in-flight
                 blocking?)))

(defn- create-feature
  "`create-loads` returns the measured load of a fixture, and optionally its neighbour."
  [name api-name settings create-loads]
  (Feature. name api-name
            (fn []
              (let [{:keys [audits cleanups] :as fixture} (fixture/create-fixture settings)
                    tear-down (fn [] (run! #(%) @cleanups))
                    [load neighbour] (try (create-loads fixture)
                                          (catch Throwable failure (tear-down) (throw failure)))]
                (Trial. load neighbour (fn [] (run! #(%) @audits)) tear-down)))))

(defn- list-api-features [settings]
  (for [[name row-apis in-flight prepare] rows
        api row-apis]
    (create-feature name (:name api)
                    (assoc settings :api api :in-flight (if (= blocking api) 1 in-flight))
                    #(vector (create-load % prepare)))))

(defn- create-neighbour-loads [in-flight prepare shared fixture]
  (let [prefix (cond->> (:prefix fixture) (:shard shared) (format "{%s}"))
        busy-fixture (cond-> (assoc fixture :prefix (str prefix "busy/") :api async :in-flight in-flight)
                       (not (:client shared)) fixture/connect!)]
    [(create-load (assoc fixture :prefix (str prefix "quiet/"))
                  (if (:all-shards shared) prepare-unrelated-swap #(objects/prepare-swap % 100)))
     (create-load busy-fixture prepare)]))

(defn- prepare-command [launcher get-arguments expected-text {:keys [access prefix] :as fixture}]
  (fixture/create-objects! fixture 1)
  (let [command (concat [launcher] (get-arguments (str prefix 0))
                        ["--servers" (.servers ^ClusterAccess access)])]
    (fn [_]
      (let [{:keys [out err]} (apply shell/sh command)]
        (fixture/check-equal (str "whether the output has " expected-text ": " out err)
                             true (string/includes? out expected-text))))))

(defn list-features
  "Returns every `Feature`. Commands need `launcher`, the path of bin/lockstep, and a cluster that
  asks for no administrator credential."
  [^ClusterAccess access scale launcher]
  (let [settings {:access access :scale scale :api blocking :in-flight 1}]
    (concat (list-api-features settings)
            (for [[name in-flight prepare shared] neighbours]
              (create-feature name "blocking" settings
                              (partial create-neighbour-loads in-flight prepare shared)))
            (for [[name get-arguments expected-text] commands
                  :when (and launcher (nil? (.credentialFile access)))]
              (create-feature
               name "process" settings
               #(vector (create-load % (partial prepare-command launcher get-arguments expected-text))))))))

(defn list-warm-up-features
  "Returns the features that take the JIT compilers through the common paths."
  [access scale launcher]
  (filter #(re-matches #"(swap|deref|transaction-2|transaction-20|channel|swap-10KiB)/async|swap/java"
                       (.getLabel ^Feature %))
          (list-features access scale launcher)))
