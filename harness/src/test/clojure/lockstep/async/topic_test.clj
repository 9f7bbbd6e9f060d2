(ns lockstep.async.topic-test
  "Topics and their subscriptions."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [are deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value catch-type create-name run-with-cluster
                     take-value wait-until]]
            [lockstep.core :as ls])
  (:import [java.time Instant]
           [lockstep.client.channel RemoteTopic]
           [lockstep.handle PutOptions]
           [lockstep.protocol ObjectName ShardMap]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(def ^:private padding (apply str (repeat 1000 "x")))

(defn- open-topic
  ([] (open-topic {:partitions 4}))
  ([options] (lsa/topic *client* (create-name) options)))

(defn- put-events
  "Puts events of about 1 KB with the given indexes, over 7 keys."
  [^RemoteTopic topic indexes]
  (run! await-value
        (mapv #(.putAsync topic {:index % :key (rem % 7) :padding padding} (.withKey PutOptions/DEFAULTS (rem % 7)))
              indexes)))

(defn- take-events [subscription event-count]
  (vec (repeatedly event-count #(doto (take-value subscription) (->> (lsa/ack! subscription))))))

(defn- poll-events [subscription]
  (vec (take-while some? (repeatedly #(some-> (a/poll! subscription) (doto (->> (lsa/ack! subscription))))))))

(defn- group-indexes [events]
  (update-vals (group-by :key events) #(mapv :index %)))

(defn- group-range [event-count]
  (group-by #(rem % 7) (range event-count)))

(deftest each-kind-of-take-gets-a-backlog-from-files-in-key-order
  (let [topic (open-topic {:partitions 2})
        [taken polled selected batched] (mapv #(lsa/subscribe topic % {}) ["taken" "polled" "selected" "batched"])]
    (put-events topic (range 300))
    (is (= 300 (:buffered (lsa/get-stats taken))))
    (is (= (group-range 300) (group-indexes (take-events taken 300))))
    (is (= (group-range 300) (group-indexes (poll-events polled))))
    (is (= (group-range 300)
           (group-indexes (repeatedly 300 #(let [[event port] (a/alts!! [selected (a/timeout 60000)])]
                                             (lsa/ack! port event)
                                             event)))))
    (is (= (group-range 300)
           (group-indexes (loop [events []]
                            (if (< (count events) 300)
                              (let [batch (lsa/take-batch! batched 16)]
                                (run! #(lsa/ack! batched %) batch)
                                (recur (into events batch)))
                              events)))))
    (is (= [:none :default] (a/alts!! [selected] :default :none)))
    (is (= {:buffered 0 :delayed 0 :held 0} (select-keys (lsa/get-stats taken) [:buffered :delayed :held])))))

(deftest consumers-of-two-clients-share-the-values-and-keep-key-order
  (doseq [concurrency [1 3 32]]
    (let [topic-name (create-name)
          topic (lsa/topic *client* topic-name {:partitions 8})
          events (atom [])
          consumers (vec (for [client [*client* *other-client*]]
                           (lsa/consume (lsa/subscribe (lsa/topic client topic-name) "workers")
                                        #(swap! events conj %)
                                        {:concurrency concurrency})))]
      (put-events topic (range 200))
      (wait-until #(>= (count @events) 200))
      (run! #(.close ^java.io.Closeable %) consumers)
      (is (= (group-range 200) (group-indexes @events))))))

(deftest other-keys-pass-a-key-that-is-held
  (let [topic (open-topic {:partitions 1})
        subscription (lsa/subscribe topic "reader")]
    (doseq [[index key] [[0 :a] [1 :a] [2 :b]]]
      (lsa/put! topic {:index index} {:key key}))
    (let [held (take-value subscription)]
      (is (= [{:index 2}] (poll-events subscription)))
      (lsa/nack! subscription held)
      (is (= [{:index 0} {:index 1}] (poll-events subscription))))))

(deftest a-transaction-puts-and-acknowledges-with-any-kind-of-key
  (let [topic (open-topic)
        subscription (lsa/subscribe topic "reader")
        counter (ls/atom *client* (create-name) 0)
        captured-key "captured"]
    (ls/dosync (lsa/put! topic {:index 0} {:key captured-key}))
    (ls/dosync (lsa/put! topic {:index 1} :key (str "computed-" (swap! counter inc))))
    (ls/dosync (swap! counter inc) (lsa/put! topic {:index 2} {:key counter}))
    (ls/dosync (lsa/put! topic {:index 3}) (lsa/put! topic {:index 4}))
    (lsa/put! topic {:index 5} {:key counter})
    (lsa/put! topic {:index 6} {:key captured-key})
    (let [held (vec (repeatedly 5 #(take-value subscription)))]
      (is (= (range 5) (sort (map :index held))))
      (is (nil? (a/poll! subscription)) "a key is the same inside and outside a transaction")
      (ls/dosync (doseq [event held] (when (lsa/held? subscription event) (lsa/ack! subscription event)))))
    (is (= [5 6] (sort (map :index (poll-events subscription)))))))

(deftest a-key-that-is-a-handle-selects-the-shard-of-its-name
  (let [shards (ShardMap. 4)]
    (doseq [^RemoteTopic topic [(open-topic {}) (open-topic {:partitions 12})]
            ^lockstep.value.Handle handle (repeatedly 20 #(ls/atom *client* (create-name) 0))]
      (is (= (.getOwner shards (.getObjectName handle))
             (.getOwner shards ^ObjectName (.createKeyName topic (.withKey PutOptions/DEFAULTS handle))))))))

(deftest stored-handles-work-in-another-client
  (let [topic (open-topic)
        subscription (lsa/subscribe topic "reader")
        holder-name (create-name)
        _ (ls/atom *client* holder-name [topic subscription])
        [stored-topic stored-subscription :as stored] @(ls/atom *other-client* holder-name nil)]
    (is (= [topic subscription] stored))
    (lsa/put! stored-topic {:index 1})
    (is (= [{:index 1}] (take-events stored-subscription 1)))
    (is (re-matches #"#lockstep/topic \"channel-\d+\"" (pr-str topic)))
    (is (re-matches #"#lockstep/subscription \"channel-\d+/reader\"" (pr-str subscription)))))

(deftest a-failing-value-becomes-a-dead-letter-and-unblocks-its-key
  (let [topic (open-topic)
        subscription (lsa/subscribe topic "reader")
        dead-letters (lsa/chan *client* (create-name) 8)
        handled (promise)]
    (dotimes [index 2] (lsa/put! topic {:index index} {:key 1}))
    (with-open [_ (lsa/consume subscription
                               #(if (zero? (:index %)) (throw (ex-info "poison" {})) (do (deliver handled %) nil))
                               {:dead-letter dead-letters :max-attempts 2 :retry-delay-ms 1 :on-error identity})]
      (is (= {:index 1} (await-value handled)))
      (let [letter (take-value dead-letters)]
        (is (= [{:index 0} 2] [letter (:attempts (lsa/get-failure dead-letters letter))]))))))

(deftest seek-revokes-deliveries-and-serves-the-takes-that-wait
  (let [topic (open-topic)
        subscription (lsa/subscribe topic "reader")
        _ (lsa/put! topic {:index 0} {:key 1})
        held (take-value subscription)
        waiting-take (future (a/<!! subscription))]
    (lsa/seek! subscription :earliest)
    (is (= :lockstep/delivery-revoked (catch-type (lsa/ack! subscription held))))
    (is (= {:index 0} (await-value waiting-take)))
    (let [waiting-alts (future (first (a/alts!! [subscription])))]
      (lsa/seek! subscription :latest)
      (lsa/put! topic {:index 1} {:key 1})
      (is (= {:index 1} (await-value waiting-alts))))))

(deftest an-instant-selects-the-values-that-were-put-after-it
  (let [topic (open-topic {:partitions 1})
        _ (put-events topic (range 150))
        instant (do (Thread/sleep 5) (doto (Instant/now) (do (Thread/sleep 5))))
        _ (put-events topic (range 150 300))
        subscription (lsa/subscribe topic "reader" {:from instant})]
    (is (= (range 150 300) (sort (map :index (poll-events subscription)))))
    (lsa/seek! subscription (.plusSeconds instant 3600))
    (is (nil? (a/poll! subscription)))))

(deftest a-subscription-that-missed-values-throws-their-count-until-it-seeks
  (let [topic (open-topic {:partitions 2 :max-bytes 40000})
        subscription (lsa/subscribe topic "slow")
        get-error-data #(try (%) nil (catch Exception error (ex-data error)))]
    (put-events topic (range 200))
    (wait-until #(<= 160 (:count (get-error-data (fn [] (lsa/get-stats subscription))) 0)))
    (doseq [take-event [a/<!! a/poll! #(a/alts!! [%]) a/<!!]]
      (is (= :lockstep/lagged (:type (get-error-data #(take-event subscription))))))
    (let [missed-count (:count (get-error-data #(a/<!! subscription)))
          errors (atom [])
          events (atom [])]
      (with-open [_ (lsa/consume subscription #(swap! events conj %) {:on-error #(swap! errors conj %)})]
        (wait-until #(seq @errors))
        (is (= :lockstep/lagged (:type (ex-data (first @errors)))))
        (lsa/seek! subscription :earliest)
        (wait-until #(= 200 (+ missed-count (count @events))))))))

(deftest removal-ends-the-takes-and-refuses-puts
  (let [topic-name (create-name)
        topic (lsa/topic *client* topic-name {:partitions 2})
        [removed kept] (mapv #(lsa/subscribe topic %) ["removed" "kept"])
        waiting-take (future [(a/<!! removed)])]
    (lsa/unsubscribe! topic "removed")
    (is (= [nil] (await-value waiting-take)))
    (is (= :lockstep/not-found (catch-type (lsa/seek! removed :earliest))))
    (lsa/put! topic {:index 0})
    (ls/delete! topic)
    (is (= [nil kept] (a/alts!! [kept])))
    (let [recreated (lsa/topic *client* topic-name {:partitions 3})]
      (are [form] (= :lockstep/not-found (catch-type form))
        (lsa/put! topic {:index 1})
        (ls/dosync (lsa/put! topic {:index 1} {:key 1}))
        (lsa/subscribe topic "late"))
      (is (nil? (a/poll! (lsa/subscribe recreated "kept")))))))

(deftest the-extreme-instants-act-as-earliest-and-latest
  (let [topic (open-topic)]
    (lsa/put! topic {:index 0})
    (is (= [{:index 0}] (poll-events (lsa/subscribe topic "first" {:from Instant/MIN}))))
    (is (= [] (poll-events (lsa/subscribe topic "last" {:from Instant/MAX}))))))

(deftest a-deletion-that-races-an-opening-leaves-no-partition-without-its-topic
  (dotimes [_ 50]
    (let [topic-name (create-name)
          topic (lsa/topic *client* topic-name {:partitions 1})
          deletion (future (ls/delete! topic))]
      (lsa/topic *other-client* topic-name {:partitions 1})
      (await-value deletion)
      ;; Another partition count is accepted only if the topic is gone.
      (when-not (= :lockstep/function-rejected (catch-type (lsa/topic *client* topic-name {:partitions 2})))
        (is (= :lockstep/not-found (catch-type (lsa/put! topic 1))))))))

(deftest bad-arguments-get-errors-that-name-them
  (let [topic-name (create-name)
        topic (lsa/topic *client* topic-name {:partitions 2})
        subscription (lsa/subscribe topic "reader")]
    (is (= topic (lsa/topic *client* topic-name)))
    (are [pattern form] (re-find pattern (try form "no error" (catch Exception error (ex-message error))))
      #"already exists with \{:partitions 2" (lsa/topic *client* topic-name {:partitions 3})
      #"1 to 256 :partitions, not 0" (open-topic {:partitions 0})
      #"not 10000000000" (open-topic {:partitions 10000000000})
      #"integer as :max-bytes" (open-topic {:max-bytes "1GiB"})
      #":retention-ms of a topic must be 0 or more" (open-topic {:retention-ms -1})
      #"but got :partition$" (open-topic {:partition 1})
      #"name of a topic has 1 to 200 bytes" (lsa/topic *client* "")
      #"name of a subscription has 1 to 200 bytes" (lsa/subscribe topic padding)
      #":earliest, :latest or an instant" (lsa/subscribe topic "other" {:from :first})
      #"expected a topic" (lsa/subscribe subscription "other")
      #"no subscription" (lsa/seek! (lsa/chan *client* (create-name) 1) :latest)
      #"accepts no dead letters" (lsa/consume subscription identity {:dead-letter subscription})
      #"lsa/subscribe" (lsa/consume topic identity)
      #"cannot have :delay-ms" (lsa/put! topic 1 {:delay-ms 5})
      #"cannot have :delay-ms" (ls/dosync (lsa/put! topic 1 {:delay-ms 5}))
      #"a topic accepts puts" (lsa/put! subscription 1)
      #"a topic accepts puts" (a/close! subscription)
      #"call unsubscribe!" (ls/delete! subscription)
      #"put with lsa/put!" (a/>!! topic 1)
      #"take from lsa/subscribe" (a/<!! topic)
      #"take from lsa/subscribe" (a/alts!! [topic] :default nil)
      #"accepts no puts" (ls/dosync (lsa/put! subscription 1))
      #"at most 64 subscriptions" (dotimes [index 64] (lsa/subscribe topic (str index))))))
