(ns lockstep.async.inspection-test
  "Finding a stuck value, and repairing its channel."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [are deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *cluster* *other-client* await-value catch-type create-name run-with-cluster
                     take-value wait-until]]
            [lockstep.core :as ls]
            [lockstep.testing :as testing])
  (:import [java.util Random UUID]
           [lockstep.client.channel RemoteChannel RemoteTopic]
           [lockstep.handle PutOptions]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- peek-field [field channel options]
  (mapv field (lsa/peek-values channel options)))

(defn- take-all [channel value-count]
  (vec (repeatedly value-count #(take-value (lsa/auto-ack channel)))))

(deftest peek-lists-each-state-and-changes-nothing
  (let [channel-name (create-name)
        channel (lsa/chan *client* channel-name 8)]
    (with-open [worker (ls/connect (testing/servers *cluster*) {:name "billing-7"})]
      (dotimes [index 5] (lsa/put! channel {:index index} {:key (min index 3)}))
      (lsa/put! channel {:index 5} {:delay-ms 3600000})
      (let [tasks (lsa/get-chan worker channel-name)
            [hung retried] (vec (repeatedly 2 #(take-value tasks)))
            _ (take-value (lsa/get-chan *other-client* channel-name))
            _ (lsa/nack! tasks retried {:delay-ms 3600000})
            stats (dissoc (lsa/get-stats channel) :oldest-age-ms)
            list-state (fn [state] (mapv #(dissoc % :age-ms) (lsa/peek-values channel {:state state})))]
        (is (= [{:value {:index 0} :key 0 :attempts 1 :holder "billing-7"}
                {:value {:index 2} :key 2 :attempts 1 :holder "127.0.0.1"}]
               (list-state :held)))
        (is (= [{:value {:index 3} :key 3 :attempts 0 :holder nil} {:value {:index 4} :key 3 :attempts 0 :holder nil}]
               (list-state :buffered)))
        (is (= [{:value {:index 1} :key 1 :attempts 1 :holder nil} {:value {:index 5} :key nil :attempts 0 :holder nil}]
               (list-state :delayed)))
        (is (= [{:index 3}] (peek-field :value channel {:limit 1})))
        (wait-until #(pos? (first (peek-field :age-ms channel {:state :held}))))
        (is (= stats (dissoc (lsa/get-stats channel) :oldest-age-ms)))
        (is (= :lockstep/function-rejected
               (catch-type (lsa/ack! tasks (first (peek-field :value tasks {:state :held}))))))
        (is (nil? (lsa/ack! tasks hung)))))))

(defn- generate-key [^Random random depth handles]
  (let [generate-elements #(vec (repeatedly (.nextInt random 3) (fn [] (generate-key random (dec depth) handles))))]
    (case (.nextInt random (if (pos? depth) 11 8))
      0 (.nextLong random)
      1 (str "text " (.nextInt random 100))
      2 (keyword "kind" (str (.nextInt random 2)))
      3 (UUID. (.nextLong random) 1)
      4 (.nextBoolean random)
      5 (nth handles (.nextInt random (count handles)))
      6 (char (.nextInt random 1000))
      7 (nth [nil 'symbol 100000000000000000000N] (.nextInt random 3))
      8 (generate-elements)
      9 (set (generate-elements))
      10 (zipmap (generate-elements) (generate-elements)))))

(deftest peek-returns-a-key-equal-to-that-of-the-put
  (let [channel (lsa/chan *client* (create-name) 1000)
        random (Random. 1)
        ordering-keys (vec (repeatedly 300 #(generate-key random 2 [channel (ls/ref *client* "depot")])))]
    (run! await-value
          (mapv #(.putAsync ^RemoteChannel channel :value (.withKey PutOptions/DEFAULTS %)) ordering-keys))
    (is (= ordering-keys (peek-field :key channel {:limit 1000})))))

(deftest peek-ends-after-a-mebibyte
  (let [channel (lsa/chan *client* (create-name) 8)]
    (dotimes [_ 4] (lsa/put! channel (byte-array 600000)))
    (is (= 2 (count (lsa/peek-values channel))))))

(deftest peek-reads-the-files-of-a-stopped-subscription
  (let [^RemoteTopic topic (lsa/topic *client* (create-name) {:partitions 2})
        subscription (lsa/subscribe topic "stopped")
        padding (apply str (repeat 1000 "x"))
        list-indexes #(group-by :key (map (fn [{:keys [key value]}] {:key key :index (:index value)})
                                          (lsa/peek-values subscription {:limit 1000})))
        group-indexes #(group-by :key (map (fn [index] {:key (rem index 7) :index index}) %))]
    (run! await-value
          (mapv #(.putAsync topic {:index % :padding padding} (.withKey PutOptions/DEFAULTS (rem % 7))) (range 900)))
    (is (= (group-indexes (range 900)) (list-indexes)))
    (is (= 5 (count (lsa/peek-values subscription {:limit 5}))))
    (let [held (take-value subscription)]
      (is (= [held] (peek-field :value subscription {:state :held})))
      (wait-until #(= 1 (:held (lsa/get-stats subscription))))
      (is (= (group-indexes (remove #{(:index held)} (range 900))) (list-indexes))))
    (is (= :lockstep/function-rejected (catch-type (lsa/set-buffer! subscription 5))))
    (lsa/unsubscribe! topic "stopped")
    (is (= :lockstep/not-found (catch-type (lsa/peek-values subscription))))))

(deftest bad-arguments-are-refused
  (let [channel (lsa/chan *client* (create-name) 1)
        servers (testing/servers *cluster*)]
    (is (thrown-with-msg? IllegalArgumentException #"but got :status"
                          (lsa/peek-values channel {:status :held})))
    (are [form] (thrown? IllegalArgumentException form)
      (lsa/peek-values channel {:state :stuck})
      (lsa/peek-values channel {:limit 0})
      (lsa/peek-values channel {:limit 1001})
      (lsa/peek-values (a/chan))
      (lsa/set-buffer! channel 0)
      (lsa/set-buffer! channel 3000000000)
      (lsa/set-buffer! channel (a/buffer 5))
      (lsa/get-chan *client* :name)
      (ls/connect servers {:name :billing})
      (ls/connect servers {:name ""})
      (ls/connect servers {:name (apply str (repeat 129 "x"))}))))

(deftest get-chan-creates-nothing
  (let [channel-name (create-name)
        handle (lsa/get-chan *client* channel-name)]
    (is (= :lockstep/not-found (catch-type (lsa/peek-values handle))))
    (is (= :lockstep/not-found (catch-type (lsa/set-buffer! handle 4))))
    (is (= handle (lsa/chan *client* channel-name 4)))
    (is (true? (a/offer! handle :value)))))

(deftest a-larger-buffer-admits-waiting-puts-in-order
  (testing "beyond the puts that the shard parks"
    (let [channel (lsa/chan *client* (create-name) 1)
          puts (mapv #(.putAsync ^RemoteChannel channel %) (range 10000))]
      (lsa/set-buffer! channel 10000)
      (is (every? true? (map await-value puts)))
      (is (nil? (a/offer! channel :excess)))
      (is (= (range 10000)
             (into [] (comp (mapcat (fn [_] (lsa/take-batch! (lsa/auto-ack channel) 1000))) (take 10000)) (range))))))
  (testing "of a transaction, and on an unbuffered channel"
    (let [channel (lsa/chan *client* (create-name))
          counter (ls/ref *client* (create-name) 0)]
      (a/put! channel :plain)
      (lsa/set-buffer! channel 1)
      (let [transaction (future (ls/dosync (alter counter inc) (lsa/put! channel :transactional)))]
        (lsa/set-buffer! (lsa/get-chan *other-client* (name channel)) 2)
        (is (true? (await-value transaction))))
      (is (= [:plain :transactional] (take-all channel 2))))))

(deftest a-smaller-buffer-drops-nothing
  (let [fixed (lsa/chan *client* (create-name) 4)
        sliding (lsa/chan *client* (create-name) (a/sliding-buffer 2))]
    (dotimes [index 3] (lsa/put! fixed index))
    (lsa/set-buffer! fixed 1)
    (is (= [0 1] (take-all fixed 2)))
    (is (nil? (a/offer! fixed :excess)))
    (is (= [2] (take-all fixed 1)))
    (lsa/set-buffer! sliding 3)
    (dotimes [index 4] (lsa/put! sliding index))
    (is (= :lockstep/function-rejected (catch-type (lsa/set-buffer! sliding 2))))
    (is (= :lockstep/function-rejected (catch-type (lsa/set-buffer! (lsa/promise-chan *client* (create-name)) 2))))
    (is (= [1 2 3] (take-all sliding 3)))))

(deftest a-smaller-buffer-drops-no-delayed-put
  (doseq [create-buffer [a/sliding-buffer a/dropping-buffer]]
    (let [channel (lsa/chan *client* (create-name) (create-buffer 10))]
      (lsa/put! channel :buffered)
      (dotimes [index 4] (lsa/put! channel index {:delay-ms 3600000}))
      (is (= :lockstep/function-rejected (catch-type (lsa/set-buffer! channel 4))))
      (is (nil? (lsa/set-buffer! channel 5))))))

(deftest the-cause-of-a-refusal-names-the-object
  (let [north (ls/ref *client* "depot/north" 1 :validator nat-int?)
        south (ls/ref *client* "depot/south" 0 :validator nat-int?)
        describe (fn [f] (try (f) (catch IllegalStateException e [(ex-message e) (ex-message (ex-cause e))])))]
    (are [form object-name] (= ["Invalid reference state" (str "Invalid reference state: the validator of \"" object-name "\" refused the value")]
                               (describe (fn [] form)))
      (ls/dosync (alter north dec) (alter south dec)) "depot/south"
      (set-validator! north neg?) "depot/north"
      (ls/atom *client* "refused" -1 :validator pos?) "refused")))

(deftest a-dead-letter-has-its-ordering-key
  (let [tasks (lsa/chan *client* (create-name) 4)
        dead-letters (lsa/chan *client* (create-name) 4)
        last-letters (lsa/chan *client* (create-name) 4)
        consume-into #(lsa/consume %1 (fn [_] (throw (ex-info "poison" {})))
                                   {:dead-letter %2 :max-attempts 1 :on-error (fn [_])})
        take-failure #(dissoc (lsa/get-failure % (take-value %)) :error)]
    (lsa/put! tasks {:index 0} {:key [:parcel 7]})
    (lsa/put! tasks {:index 1})
    (with-open [_ (consume-into tasks dead-letters)
                _ (consume-into dead-letters last-letters)]
      (is (= #{{:attempts 1 :channel (name dead-letters) :key [:parcel 7]} {:attempts 1 :channel (name dead-letters)}}
             (set (repeatedly 2 #(take-failure last-letters))))))))

(deftest a-consumer-reports-a-deletion-but-no-close
  (let [topic (lsa/topic *client* (create-name) {:partitions 2})
        list-errors (fn [source put-target end!]
                      (let [errors (atom [])
                            handled (promise)
                            consumer (lsa/consume source #(do (lsa/ack! source %) (deliver handled true) nil)
                                                  {:on-error #(swap! errors conj (:type (ex-data %)))})]
                        (when put-target
                          (lsa/put! put-target {})
                          (await-value handled))
                        (end!)
                        (await-value (.getCompletion consumer))
                        @errors))
        [closed deleted] (repeatedly 2 #(lsa/chan *client* (create-name) 4))]
    (is (= [] (list-errors closed closed #(a/close! closed))))
    (is (= [:lockstep/not-found] (list-errors deleted deleted #(lsa/delete! deleted))))
    (is (= [:lockstep/not-found] (list-errors (lsa/get-chan *client* (create-name)) nil #(do))))
    (is (= [:lockstep/not-found] (list-errors (lsa/subscribe topic "billing") topic #(lsa/unsubscribe! topic "billing"))))))

(deftest a-dead-letter-takes-no-handle-of-its-key-to-another-cluster
  (testing/with-cluster [other-cluster {:nodes 1 :shards 1}]
    (with-open [foreign-client (ls/connect (testing/servers other-cluster))]
      (let [tasks (lsa/chan *client* (create-name) 4)
            dead-letters (lsa/chan foreign-client (create-name) 4)]
        (lsa/put! tasks {:index 0} {:key "parcel/7"})
        (lsa/put! tasks {:index 1} {:key [(ls/atom *client* "parcel/7")]})
        (with-open [_ (lsa/consume tasks (fn [_] (throw (ex-info "poison" {})))
                                   {:dead-letter dead-letters :max-attempts 1 :on-error (fn [_])})]
          (is (= {0 "parcel/7" 1 nil}
                 (into {} (repeatedly 2 #(let [letter (take-value dead-letters)]
                                           [(:index letter) (:key (lsa/get-failure dead-letters letter))]))))))))))

(defn- put-bytes! [channel ^bytes encoded]
  (let [writer (.get (doto (.getDeclaredField RemoteChannel "writer") (.setAccessible true)) channel)
        method (.getDeclaredMethod (class writer) "putEncodedValue" (into-array Class [(class encoded)]))]
    (.invoke (doto method (.setAccessible true)) writer (object-array [encoded]))))

(deftest an-undecodable-value-hides-no-other
  (let [channel (lsa/chan *client* (create-name) 4)]
    (put-bytes! channel (byte-array [-1 -1 -1]))
    (lsa/put! channel :valid)
    (let [[undecodable valid] (lsa/peek-values channel)]
      (is (= #{:error :age-ms :attempts :holder} (set (keys undecodable))))
      (is (= :valid (:value valid))))))

(deftest peek-reports-a-gap
  (let [topic (lsa/topic *client* (create-name) {:partitions 1 :max-bytes 8000})
        subscription (lsa/subscribe topic "slow")]
    (dotimes [_ 30] (lsa/put! topic (byte-array 1000)))
    (wait-until #(= :lockstep/lagged (catch-type (lsa/get-stats subscription))))
    (is (= :lockstep/lagged (catch-type (lsa/peek-values subscription))))))
