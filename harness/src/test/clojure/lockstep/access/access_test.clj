(ns lockstep.access.access-test
  "Permissions and quotas, between the clients `owner` and `guest` of a cluster with mutual TLS."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [are deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures :refer [await-value catch-type take-value wait-until]]
            [lockstep.core :as ls]
            [lockstep.testing :as testing])
  (:import [java.io Closeable]
           [java.time Duration]
           [java.util.concurrent ExecutionException]
           [java.util.function UnaryOperator]
           [lockstep.admin.client AccessAdmin ShardAdmin]
           [lockstep.handle ForbiddenException]
           [lockstep.security CertificateAuthority]
           [lockstep.shard.access AccessPolicy Permission]
           [lockstep.testing TestCluster]
           [lockstep.transport CredentialRole]))

(set! *warn-on-reflection* true)

(def ^:private ^:dynamic ^TestCluster *cluster* nil)
(def ^:private ^:dynamic *owner* nil)
(def ^:private ^:dynamic *guest* nil)

(def ^:private all-permissions #{:read :write :put :take :manage})

(defn- connect-as ^Closeable [client-name]
  (let [directory (.getParent (.getCredentialFile *cluster* CredentialRole/CLIENT))
        file (.issueCredential (CertificateAuthority/openOrCreate directory)
                               CredentialRole/CLIENT client-name (Duration/ofDays 1) [])]
    (ls/connect (testing/servers *cluster*) {:tls (str file)})))

(use-fixtures :once
  (fn [run-tests]
    (testing/with-cluster [cluster {:nodes 3 :shards 4 :tls? true}]
      (binding [*cluster* cluster]
        (with-open [owner (connect-as "owner")
                    guest (connect-as "guest")]
          (binding [*owner* owner
                    *guest* guest]
            (run-tests)))))))

(defn- change-policy [f]
  (.changePolicy (AccessAdmin. (.getAdmin *cluster*))
                 (reify UnaryOperator (apply [_ policy] (f policy)))))

(defn- compute-mask [permissions]
  (Permission/computeMask (mapv #(Permission/parseLabel (name %)) permissions)))

(defn- grant-guest [prefix permissions]
  (change-policy #(-> ^AccessPolicy %
                      (.withGrant prefix "owner" Permission/ALL)
                      (.withGrant prefix "guest" (compute-mask permissions)))))

(defn- create-prefix
  "Returns a new prefix, on which the guest has `permissions` unless they are omitted."
  ([] (str (gensym "team") "/"))
  ([permissions] (doto (create-prefix) (grant-guest permissions))))

(defn- set-quota [prefix max-bytes]
  (change-policy #(.withQuota ^AccessPolicy % prefix max-bytes)))

(defn- find-denied-name
  "Returns the name for which `f` is denied, or nil if it succeeds."
  [f]
  (try (f) nil
       (catch ForbiddenException e
         (assert (= {:type :lockstep/forbidden :name (.getName e)} (select-keys (ex-data e) [:type :name])))
         (.getName e))
       (catch ExecutionException e (find-denied-name #(throw (ex-cause e))))))

(defmacro ^:private denied-name [& body]
  `(find-denied-name (fn [] ~@body)))

(defn- share-handle
  "Returns the guest's copy of a handle that the owner has stored under an open name."
  [handle]
  (let [holder-name (str (gensym "holder"))]
    (ls/atom *owner* holder-name handle)
    @(ls/atom *guest* holder-name)))

(def ^:private operations
  "By label, the permissions that an operation needs, and a function of the guest's handles."
  {:deref [#{:read} #(deref (:atom %))]
   :meta [#{:read} #(meta (:atom %))]
   :watch [#{:read} #(remove-watch (add-watch (:atom %) :key (fn [& _])) :key)]
   :scan [#{:read} #(into [] (ls/scan *guest* (:prefix %)))]
   :snapshot-read [#{:read} #(with-open [^Closeable snapshot (ls/snapshot *guest*)] (ls/get-value snapshot (:atom %)))]
   :snapshot-scan [#{:read} #(with-open [^Closeable snapshot (ls/snapshot *guest*)] (into [] (ls/scan snapshot (:prefix %))))]
   :transactional-read [#{:read} (fn [{:keys [ref]}] (ls/dosync @ref))]
   :caught-read [#{:read} (fn [{:keys [ref]}] (ls/dosync (try @ref (catch Throwable _ nil))))]
   :read-in-exception [#{:read} (fn [{:keys [ref]}]
                                  (try (ls/dosync (throw (IllegalStateException. (str @ref))))
                                       (catch IllegalStateException _)))]
   :reset [#{:write} #(reset! (:atom %) 2)]
   :create [#{:write} #(ls/atom *guest* (str (:prefix %) (gensym)) 0)]
   :create-with-ttl [#{:write :manage} #(ls/atom *guest* (str (:prefix %) (gensym)) 0 :ttl-ms 60000)]
   :swap [#{:read :write} #(swap! (:atom %) inc)]
   :swaps [#{:read :write} (fn [{:keys [atom]}] (run! deref (mapv (fn [_] (ls/swap-async! atom inc)) (range 20))))]
   :reset-vals [#{:read :write} #(reset-vals! (:atom %) 2)]
   :alter [#{:read :write} (fn [{:keys [ref]}] (ls/dosync (alter ref inc)))]
   :validator [#{:read :manage} #(set-validator! (:atom %) number?)]
   :ttl [#{:manage} #(ls/set-ttl! (:atom %) 60000)]
   :delete [#{:manage} #(ls/delete! (:atom %))]
   :put [#{:put} #(a/>!! (:channel %) :value)]
   :offer [#{:put} #(a/offer! (:channel %) :value)]
   :alts-put [#{:put} #(a/alts!! [[(:channel %) :value]])]
   :transactional-put [#{:put} (fn [{:keys [channel]}] (ls/dosync (lsa/put! channel :value)))]
   :topic-put [#{:put} #(lsa/put! (:topic %) :value)]
   :transactional-topic-put [#{:put} (fn [{:keys [topic]}] (ls/dosync (lsa/put! topic :value)))]
   :take [#{:take} #(a/<!! (:channel %))]
   :poll [#{:take} #(a/poll! (:channel %))]
   :alts-take [#{:take} #(a/alts!! [(:channel %) (a/chan)])]
   :subscription-take [#{:take} #(a/<!! (:subscription %))]
   :subscription-poll [#{:take} #(a/poll! (:subscription %))]
   :subscription-alts [#{:take} #(a/alts!! [(:subscription %) (a/chan)])]
   :batch-take [#{:take} #(lsa/take-batch! (:channel %) 5)]
   :subscribe [#{:take} #(lsa/subscribe (:topic %) "second" {})]
   :seek [#{:take} #(lsa/seek! (:subscription %) :latest)]
   :resize [#{:manage} #(lsa/set-buffer! (:channel %) 20)]
   :close [#{:manage} #(a/close! (:channel %))]
   :channel-ttl [#{:manage} #(ls/set-ttl! (:channel %) 60000)]
   :set-buffer [#{:manage} #(lsa/set-buffer! (:channel %) 16)]
   :peek [#{:read} #(lsa/peek-values (:channel %))]
   :peek-subscription [#{:read} #(lsa/peek-values (:subscription %))]
   :delete-channel [#{:manage} #(lsa/delete! (:channel %))]
   :unsubscribe [#{:manage} #(lsa/unsubscribe! (:topic %) "first")]
   :delete-topic [#{:manage} #(ls/delete! (:topic %))]})

(defn- create-objects [parent-prefix]
  (let [prefix (str parent-prefix (gensym) "/")
        channel (doto (lsa/chan *owner* (str prefix "channel") 10) (a/>!! {:id 1}))
        topic (doto (lsa/topic *owner* (str prefix "topic") {:partitions 2}) (lsa/put! {:id 1}))]
    {:prefix prefix
     :atom (ls/atom *owner* (str prefix "atom") 1 :meta {:a 1})
     :ref (ls/ref *owner* (str prefix "ref") 1)
     :channel channel
     :topic topic
     :subscription (lsa/subscribe topic "first" {})}))

(defn- describe-objects [{:keys [prefix channel subscription]}]
  [(into #{} (ls/scan *owner* prefix))
   (select-keys (lsa/get-stats channel) [:buffered :held])
   (select-keys (lsa/get-stats subscription) [:buffered :held])
   (a/offer! channel :value)])

(deftest each-operation-succeeds-with-exactly-its-permissions
  (doseq [[permissions entries] (group-by (comp first val) operations)
          :let [prefix (create-prefix permissions)]
          [label [_ operation]] entries]
    (is (nil? (denied-name (operation (share-handle (create-objects prefix))))) (str label))))

(deftest each-operation-is-denied-with-no-effect-if-one-permission-is-missing
  (doseq [missing (conj (map hash-set all-permissions) all-permissions)
          :let [prefix (create-prefix (remove missing all-permissions))
                objects (create-objects prefix)
                handles (share-handle objects)]]
    (doseq [[label [permissions operation]] operations
            :when (some missing permissions)]
      (is (.startsWith (str (denied-name (operation handles))) prefix) (str label " without " missing)))
    (is (= [#{[(:atom objects) 1] [(:ref objects) 1]} {:buffered 1 :held 0} {:buffered 1 :held 0} true]
           (describe-objects objects)))))

(deftest opening-needs-any-permission-and-creating-more
  (let [prefix (create-prefix [:read])
        {:keys [channel subscription] objects-prefix :prefix} (share-handle (create-objects prefix))]
    (is (= [{:id 1}] (map :value (lsa/peek-values channel {:state :buffered}))))
    (is (= 1 @(ls/atom *guest* (str objects-prefix "atom") 0)))
    (is (= 1 (:buffered (lsa/get-stats (lsa/chan *guest* (str objects-prefix "channel"))))))
    (is (some? (lsa/topic *guest* (str objects-prefix "topic") {})))
    (is (= (str prefix "new") (denied-name (lsa/chan *guest* (str prefix "new") 1))))
    (is (= (str prefix "new") (denied-name (lsa/topic *guest* (str prefix "new") {}))))
    (grant-guest prefix [:write :put :manage])
    (is (some? (denied-name (lsa/peek-values channel {:state :held}))))
    (grant-guest prefix [])
    (are [form] (some? (denied-name form))
      (ls/atom *guest* (str objects-prefix "atom") 0)
      @(ls/atom *guest* (str prefix "absent"))
      (lsa/chan *guest* (str objects-prefix "channel"))
      (lsa/topic *guest* (str objects-prefix "topic") {})
      (lsa/get-stats channel)
      (lsa/peek-values channel {:state :buffered})
      (lsa/peek-values subscription {:state :buffered}))
    (is (= prefix (denied-name (into [] (ls/scan *guest* (subs prefix 0 (dec (count prefix))))))))))

(deftest only-a-name-that-the-call-uses-is-denied
  (let [secret-name (str (create-prefix []) "secret")
        secret (share-handle (ls/ref *owner* secret-name 1))
        flags (mapv #(ls/ref *guest* (str (gensym "flag") %) false) (range 8))
        read-if-flagged (fn [] (ls/dosync (when (some #(not (false? @%)) flags) @secret)))]
    (is (nil? (read-if-flagged)))
    (testing "a run that guesses at a missing key"
      (doseq [flag flags]
        (let [pointer (ls/ref *guest* (str (gensym "pointer")) flag)]
          (is (= :unused (ls/dosync (if @@pointer @secret :unused)))))))
    (ls/dosync (ref-set (peek flags) true))
    (is (= secret-name (denied-name (read-if-flagged))))))

(deftest a-moved-key-is-protected-at-its-pool
  (let [secret-name (str (create-prefix []) "secret")
        secret (ls/ref *owner* secret-name 1)
        shared (share-handle secret)]
    (dotimes [shard 4]
      (.moveKey (ShardAdmin. (.getAdmin *cluster*)) secret-name shard)
      (is (= secret-name (denied-name @shared) (denied-name (ls/dosync (alter shared inc)))))
      (is (= 1 @secret)))))

(deftest a-validator-has-only-the-permissions-of-both-its-author-and-the-caller
  (let [secret-name (str (create-prefix []) "secret")
        secret (ls/atom *owner* secret-name 7)
        shared (share-handle secret)
        copy (ls/atom *guest* (str (gensym "copy")) nil)
        create-target (fn [validator]
                        (let [target-name (str (gensym "target"))]
                          (ls/atom *guest* target-name 0 :validator validator)
                          (ls/atom *owner* target-name)))]
    (is (= secret-name (denied-name (create-target (fn [_] (pos? @shared))))))
    (testing "the owner's write runs the guest's validator"
      (are [validator] (some? (denied-name (reset! (create-target validator) 1)))
        (fn [value] (or (zero? value) (= 7 @shared)))
        (fn [value] (or (zero? value) (ls/delete! shared) true))
        (fn [value] (or (zero? value) (reset! copy (lazy-seq [@shared]))))
        (fn [value] (or (zero? value) (throw (ex-info "refused" {:data (lazy-seq [(ls/delete! shared)])})))))
      (is (true? ((get-validator (create-target (fn [value] (or (zero? value) (lazy-seq [(ls/delete! shared)]))))) 1)))
      (is (= 1 (reset! (create-target (fn [_] (nil? @copy))) 1)))
      (is (= [7 nil] [@secret @copy])))
    (testing "the guest's write runs the owner's validator"
      (let [target (ls/atom *owner* (str (gensym "target")) 0 :validator (fn [value] (< value @secret)))]
        (is (= 1 (reset! target 1)))
        (is (= secret-name (denied-name (reset! (share-handle target) 2))))))))

(deftest a-stored-comparator-cannot-use-the-permissions-of-the-caller
  (let [secret-name (str (create-prefix []) "secret")
        shared (share-handle (ls/atom *owner* secret-name 7))
        target-name (str (gensym "target"))]
    (ls/atom *guest* target-name (sorted-set-by (fn [x y] (when (= 2 x) (reset! shared 0)) (compare x y)) 1))
    (is (= secret-name (denied-name (swap! (ls/atom *owner* target-name) conj 2))))))

(defn- capture-uncaught-errors [f]
  (let [errors (atom [])
        previous (Thread/getDefaultUncaughtExceptionHandler)]
    (Thread/setDefaultUncaughtExceptionHandler
     (reify Thread$UncaughtExceptionHandler (uncaughtException [_ _ error] (swap! errors conj error))))
    (try (f errors) (finally (Thread/setDefaultUncaughtExceptionHandler previous)))))

(deftest a-revocation-ends-a-watch
  (capture-uncaught-errors
   (fn [errors]
     (let [prefix (create-prefix [:read])
           counter (ls/atom *owner* (str prefix "counter") 0)
           shared (share-handle counter)
           values (atom [])
           watch #(add-watch shared :key (fn [_ _ _ value] (swap! values conj value)))]
       (watch)
       (swap! counter inc)
       (wait-until #(seq @values))
       (grant-guest prefix [])
       (swap! counter inc)
       (wait-until #(and (seq @errors) (empty? (.getWatches ^clojure.lang.IRef shared))))
       (is (= (str prefix "counter") (denied-name (throw (first @errors)))))
       (grant-guest prefix [:read])
       (watch)
       (swap! counter inc)
       (wait-until #(= 3 (peek @values)))
       (is (= [1 3] @values))))))

(deftest a-revocation-ends-takes-deliveries-and-waiting-puts
  (let [prefix (create-prefix [:put :take])
        [tasks empty-channel full] (mapv #(lsa/chan *owner* (str prefix %) 1) ["tasks" "empty" "full"])
        subscription (lsa/subscribe (lsa/topic *owner* (str prefix "topic") {:partitions 2}) "all" {})
        [guest-tasks guest-empty guest-full guest-subscription] (share-handle [tasks empty-channel full subscription])
        _ (run! #(a/>!! % {:id 1}) [tasks full])
        task (take-value guest-tasks)
        consumer-error (promise)
        waits [(future (denied-name (a/<!! guest-empty)))
               (future (denied-name (a/alts!! [guest-empty])))
               (future (denied-name (a/<!! guest-subscription)))
               (future (denied-name (a/>!! guest-full {:id 2})))
               (future (denied-name (ls/dosync (lsa/put! guest-full {:id 3}))))]]
    (with-open [^Closeable _ (lsa/consume guest-empty identity {:on-error #(deliver consumer-error %)})]
      (wait-until #(pos? (:takers (lsa/get-stats empty-channel))))
      (grant-guest prefix [])
      (is (= (str prefix "empty") (denied-name (throw (await-value consumer-error))))))
    (is (= {:id 1} (take-value tasks) (take-value full)))
    (is (= (map #(str prefix %) ["empty" "empty" "topic/all" "full" "full"]) (map await-value waits)))
    (is (#{:lockstep/forbidden :lockstep/delivery-revoked} (catch-type (lsa/ack! guest-tasks task))))
    (is (nil? (a/poll! full)))))

(deftest a-dead-letter-needs-the-permission-to-put
  (let [dead-name (str (create-prefix []) "dead")
        dead (lsa/chan *owner* dead-name 10)
        tasks (doto (lsa/chan *guest* (str (gensym "tasks")) 10) (a/>!! {:id 1}))
        denial (promise)]
    (with-open [^Closeable _ (lsa/consume tasks (fn [_] (throw (IllegalStateException.)))
                                          {:max-attempts 1
                                           :dead-letter (share-handle dead)
                                           :on-error #(when (instance? ForbiddenException %) (deliver denial %))})]
      (is (= dead-name (denied-name (throw (await-value denial))))))
    (is (nil? (a/poll! dead)))
    (is (= {:id 1} (take-value tasks)))))

(def ^:private kibibyte (apply str (repeat 1024 "x")))

(defn- count-until-refused [f]
  (count (take-while #(not= :lockstep/limit-exceeded (catch-type (f %))) (range 5000))))

(defn- wait-until-accepted [f]
  (wait-until #(not= :lockstep/limit-exceeded (catch-type (f)))))

(deftest a-quota-refuses-only-growth-under-its-prefix
  (let [prefix (create-prefix)
        create-atom #(ls/atom *owner* (str prefix %) kibibyte)
        tasks (doto (lsa/chan *owner* (str prefix "tasks") 10) (a/>!! {:id 1}) (a/>!! {:id 2}))
        total (ls/atom *owner* (str prefix "total") "")]
    (set-quota prefix (* 256 1024))
    (is (< 200 (count-until-refused create-atom) 5000))
    (set-quota prefix (* 64 1024))
    (are [form] (= :lockstep/limit-exceeded (catch-type form))
      (create-atom "further")
      (swap! total str kibibyte)
      (a/offer! tasks {:id 3})
      (ls/dosync (lsa/put! tasks {:id 3}))
      (lsa/chan *owner* (str prefix "further") 1)
      (lsa/topic *owner* (str prefix "further") {}))
    (is (= kibibyte @(ls/atom *guest* (str (gensym "other")) kibibyte)))
    (is (= kibibyte (reset! (create-atom 0) kibibyte)))
    (lsa/ack! tasks (take-value tasks))
    (let [task (take-value tasks)]
      (is (= "x" (ls/dosync (lsa/ack! tasks task) (swap! total str "x")))))
    (run! (comp ls/delete! first) (into [] (ls/scan *owner* prefix)))
    (wait-until-accepted #(create-atom "further"))))

(deftest a-blocking-put-waits-out-a-quota-while-its-client-drains-the-channel
  (let [prefix (create-prefix)
        tasks (lsa/chan *owner* (str prefix "tasks") 100)
        _ (dotimes [id 50] (a/>!! tasks {:id id :padding kibibyte}))
        _ (set-quota prefix (* 32 1024))
        put (promise)]
    (a/put! tasks {:id 50} #(deliver put %))
    (is (= (range 51) (mapv (fn [_] (:id (doto (take-value tasks) (->> (lsa/ack! tasks))))) (range 51))))
    (is (true? (await-value put)))))

(deftest a-quota-counts-a-topic-until-its-values-are-acknowledged
  (let [prefix (create-prefix)
        topic (lsa/topic *owner* (str prefix "events") {:partitions 4})
        subscription (lsa/subscribe topic "all" {})
        put-event (fn [id] (ls/dosync (lsa/put! topic {:id id :padding kibibyte})))
        _ (set-quota prefix (* 512 1024))
        event-count (count-until-refused put-event)]
    (is (< 400 event-count 5000))
    (dotimes [_ event-count]
      (lsa/ack! subscription (take-value subscription)))
    (wait-until-accepted #(put-event 0))))

(deftest a-task-that-a-quota-refuses-is-delayed-and-uses-no-attempt
  (let [prefix (create-prefix)
        tasks (doto (lsa/chan *owner* (str prefix "tasks") 10) (a/>!! {:id 1}))
        dead (lsa/chan *owner* (str (gensym "dead")) 10)
        result (ls/ref *owner* (str prefix "result") nil)
        run-count (atom 0)
        errors (atom [])
        dead-count #(:buffered (lsa/get-stats dead))]
    (set-quota prefix 0)
    (with-open [^Closeable _ (lsa/consume tasks
                                          (fn [task]
                                            (swap! run-count inc)
                                            (ls/dosync (lsa/ack! tasks task) (ref-set result kibibyte)))
                                          {:max-attempts 1
                                           :dead-letter dead
                                           :on-error #(swap! errors conj (:type (ex-data %)))})]
      (wait-until #(or (<= 3 @run-count) (pos? (dead-count))))
      (set-quota prefix nil)
      (wait-until #(or @result (pos? (dead-count)))))
    (is (= [kibibyte 0] [@result (dead-count)]))
    (is (= #{:lockstep/limit-exceeded} (set @errors)))))

(deftest a-transaction-that-reaches-two-principals-is-refused
  (let [prefix (create-prefix #{:read})
        history (ls/ref *owner* (str prefix "history") [])
        read-only-history (ls/ref *guest* (str prefix "history"))
        task {:reply (lsa/promise-chan *owner* (str prefix "reply"))}]
    (is (= :lockstep/function-rejected (catch-type (ls/dosync (alter read-only-history conj task)))))
    (is (= [] @history))
    (testing "two clients of one principal may share a transaction"
      (with-open [second-owner (connect-as "owner")]
        (let [history (ls/ref second-owner (str prefix "history"))]
          (is (= 1 (ls/dosync (count (alter history conj task))))))))))
