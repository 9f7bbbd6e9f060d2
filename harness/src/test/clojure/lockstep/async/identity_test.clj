(ns lockstep.async.identity-test
  "Which delivery an acknowledgement or a check identifies, and what is refused."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value catch-type create-name run-with-cluster
                     take-value wait-until]]
            [lockstep.core :as ls]
            [lockstep.testing :refer [servers with-cluster]])
  (:import [java.io Closeable]
           [java.util.concurrent CompletableFuture]
           [lockstep.client.channel Delivery]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- open-channel [& values]
  (let [channel (lsa/chan *client* (create-name) 1000)]
    (run! #(lsa/put! channel %) values)
    channel))

(defn- start-plain-thread
  "Returns a future of (f), which runs on a thread that has none of the caller's bindings."
  ^CompletableFuture [f]
  (let [result (CompletableFuture.)]
    (.start (Thread. ^Runnable #(try (.complete result (f))
                                     (catch Throwable e (.completeExceptionally result e)))))
    result))

(defn- get-value [taken]
  (if (instance? Delivery taken) @taken taken))

(defn- finish-job! [{:keys [channel counter tasks]}]
  (swap! counter inc)
  (lsa/ack! channel (first tasks)))

(defn- check-job [{:keys [channel tasks]}]
  (lsa/held? channel (first tasks)))

(defn- create-job [channel counter task]
  {:channel channel :counter counter :tasks #{task}})

(deftest handlers-of-equal-tasks-each-take-effect
  (doseq [[task convert-port] (concat (map vector [{:item :tyre} 123456 7 "text"] (repeat identity))
                                      (map vector [{:item :tyre} :restock true []] (repeat lsa/deliveries)))
          [label start] {"dosync-async" (fn [await-turn job]
                                          (await-turn)
                                          (ls/dosync-async (finish-job! job)))
                         "another thread" (fn [await-turn job]
                                            (start-plain-thread #(do (await-turn)
                                                                     (ls/dosync (finish-job! job)))))}
          first-handler-fails? [false true]]
    (testing [task label first-handler-fails?]
      (let [channel (open-channel task)
            counter (ls/atom *client* (create-name) 0)
            [first-started second-ended] (repeatedly promise)
            await-second #(do (await-value second-ended)
                              (when first-handler-fails? (throw (ex-info "failed" {}))))
            consumer (lsa/consume (convert-port channel)
                                  #(if (= ::marker (get-value %))
                                     (deliver second-ended true)
                                     (start (if (deliver first-started true) await-second +)
                                            (create-job channel counter %)))
                                  {:concurrency 2 :retry-delay-ms 1 :on-error identity})]
        (await-value first-started)
        (run! #(lsa/put! channel %) [task ::marker])
        (a/close! channel)
        (await-value (.getCompletion consumer))
        (is (= [2 0] [@counter (:held (lsa/get-stats channel))]))))))

(def ^:private global-job nil)
(def ^:private ^:dynamic *job* nil)

(defn- finish-global-job! [] (finish-job! global-job))
(defn- finish-bound-job! [] (finish-job! *job*))

(deftest acknowledgement-finishes-the-object-at-any-depth
  (doseq [task [{:id 1} 5 (byte-array 1) {:photo (byte-array 1) :weight ##NaN} :tick]
          [label finish-second!]
          {"beside the first" (fn [jobs _] (ls/dosync (finish-job! (last jobs))))
           "in a large collection" (fn [jobs _]
                                     (let [padded (into (vec (range 5000)) (map :tasks jobs))
                                           job (dissoc (last jobs) :tasks)]
                                       (dotimes [index 20]
                                         (ls/dosync (when (= 19 index)
                                                      (finish-job! (assoc job :tasks (last padded))))))))
           "on a channel opened by name" (fn [jobs channel-name]
                                           (let [client *client*
                                                 jobs (mapv #(dissoc % :channel) jobs)]
                                             (ls/dosync
                                              (finish-job! (assoc (last jobs)
                                                                  :channel (lsa/chan client channel-name))))))
           "in a binding" (fn [jobs _] (binding [*job* (last jobs)] (ls/dosync (finish-bound-job!))))
           "in a Var" (fn [jobs _] (with-redefs [global-job (last jobs)] (ls/dosync (finish-global-job!))))}]
    (testing [task label]
      (let [channel-name (create-name)
            channel (cond-> (lsa/chan *client* channel-name 10) (keyword? task) lsa/deliveries)
            counter (ls/atom *client* (create-name) 0)]
        (doseq [[value key] [[task 1] [task 2] [:after-first 1] [:after-second 2]]]
          (lsa/put! channel value {:key key}))
        (finish-second! (vec (repeatedly 2 #(create-job channel counter (take-value channel))))
                        channel-name)
        (is (= [:after-second nil] [(get-value (a/poll! channel)) (a/poll! channel)]))))))

(def ^:private global-tasks nil)

(defn- acknowledge-others! [channel tasks retained-task]
  (doseq [task tasks :when (not (identical? task retained-task))]
    (lsa/ack! channel task)))

(deftest object-that-is-captured-twice-keeps-its-identity
  (doseq [[value convert-port] [[{:id 1} identity] [7 identity] ["text" identity] [(byte-array 1) identity]
                                [:tick lsa/deliveries] [{:id 1} lsa/deliveries]]
          [label finish-others!]
          {"in locals" (fn [channel tasks task] (ls/dosync (acknowledge-others! channel tasks task)))
           "in a Var and a local" (fn [channel tasks task]
                                    (with-redefs [global-tasks tasks]
                                      (ls/dosync (acknowledge-others! channel global-tasks task))))
           "in a collection that enough calls capture to promote it"
           (fn [channel tasks task]
             (let [padded (into tasks (range 10000))]
               (dotimes [index 70]
                 (ls/dosync (when (= 69 index) (acknowledge-others! channel (take 3 padded) task))))))}]
    (testing [value label]
      (let [channel (convert-port (open-channel value value value))
            tasks (vec (repeatedly 3 #(take-value channel)))]
        (finish-others! channel tasks (second tasks))
        (is (= [false true false] (map #(lsa/held? channel %) tasks)))))))

(defn- use-job [{:keys [channel tasks] :as job}]
  (mapv #(try (%) (catch clojure.lang.ExceptionInfo e (:type (ex-data e))))
        [#(lsa/held? channel (first tasks))
         #(ls/dosync (check-job job))
         #(ls/dosync (finish-job! job))
         #(lsa/ack! channel (first tasks))]))

(deftest timed-out-handler-cannot-use-the-redelivery-on-any-thread
  (doseq [[task convert-port] [[{:id 1} identity] [7 identity] [:tick lsa/deliveries]]]
    (testing task
      (let [channel (convert-port (open-channel task))
            counter (ls/atom *client* (create-name) 0)
            [late-use consumer closed] (repeatedly promise)]
        (deliver consumer
                 (lsa/consume channel
                              (fn [value]
                                (deliver late-use #(use-job (create-job channel counter value)))
                                (CompletableFuture.))
                              {:timeout-ms 1
                               :retry-delay-ms 0
                               :on-failure (fn [& _] (deliver closed (.close ^Closeable @consumer)))}))
        (await-value closed)
        (let [redelivered (a/<!! channel)]
          (is (= [false false :lockstep/delivery-revoked :lockstep/delivery-revoked]
                 (await-value (start-plain-thread (await-value late-use)))))
          (is (= [true true nil :lockstep/delivery-revoked]
                 (use-job (create-job channel counter redelivered))))
          (is (= 1 @counter)))))))

(deftest failed-handler-cannot-use-the-redelivery
  (let [channel (open-channel {:id 1})
        [failed-value consumer] (repeatedly promise)]
    (deliver consumer (lsa/consume channel
                                   (fn [value]
                                     (.close ^Closeable @consumer)
                                     (deliver failed-value value)
                                     (throw (ex-info "failed" {})))
                                   {:retry-delay-ms 0 :on-error identity}))
    (is (= [false true]
           (mapv #(lsa/held? channel %) [(await-value failed-value) (take-value channel)])))))

(deftest acknowledgement-after-a-deletion-is-revoked
  (doseq [deleting-client [*client* *other-client*]]
    (let [channel-name (create-name)
          channel (doto (lsa/chan *client* channel-name 1) (lsa/put! {:id 1}))
          task (take-value channel)]
      (lsa/delete! (lsa/chan deleting-client channel-name))
      (is (= :lockstep/delivery-revoked (catch-type (lsa/ack! channel task)))))))

(defn- forward-task! [[output channel] task]
  (when (lsa/held? channel task)
    (lsa/put! output task)))

(deftest transaction-can-use-the-value-of-another-client
  (let [channels [(lsa/chan *other-client* (create-name) 4) (open-channel {:id 1})]
        task (take-value (peek channels))]
    (is (true? (ls/dosync (forward-task! channels task))))))

(deftest transaction-can-acknowledge-the-values-of-two-clients
  (let [channels [(open-channel {:id 1}) (doto (lsa/chan *other-client* (create-name) 1) (lsa/put! {:id 2}))]
        tasks (mapv take-value channels)]
    (ls/dosync (dorun (map lsa/ack! channels tasks)))
    (is (= [false false] (map lsa/held? channels tasks)))
    (is (= [0 0] (map (comp :held lsa/get-stats) channels)))))

(deftest value-of-another-cluster-identifies-no-delivery
  (with-cluster [other-cluster {:nodes 1 :shards 4}]
    (with-open [foreign-client (ls/connect (servers other-cluster))]
      (let [channel-name (create-name)
            channels (mapv #(doto (lsa/chan % channel-name 1) (lsa/put! {:id 1})) [*client* foreign-client])
            [task foreign-task] (map take-value channels)
            channel (first channels)]
        (is (= :lockstep/function-rejected
               (catch-type (lsa/ack! channel foreign-task))
               (catch-type (ls/dosync (lsa/held? channel task) (lsa/ack! channel foreign-task)))))
        (is (true? (lsa/held? channel task)))))))

(defn- count-task-if-held! [counter-client counter-name queue-client channel-name task]
  (ls/dosync
    (let [counter (ls/ref counter-client counter-name)]
      (when (lsa/held? (lsa/chan queue-client channel-name) task)
        (alter counter inc)))))

(deftest handler-that-builds-its-handles-with-two-clients-holds-its-value
  (doseq [value [{:id 1} :tick]]
    (let [[counter-name channel-name] (repeatedly create-name)
          [counter-client queue-client] [*other-client* *client*]
          counter (ls/ref counter-client counter-name 0)
          channel (doto (lsa/chan queue-client channel-name 1) (lsa/put! value) a/close!)]
      (await-value
       (.getCompletion
        (lsa/consume channel #(count-task-if-held! counter-client counter-name queue-client channel-name %))))
      (is (= 1 @counter)))))

(deftest handler-that-builds-its-handles-in-two-clusters-is-refused
  (with-cluster [other-cluster {:nodes 1 :shards 1}]
    (with-open [counter-client (ls/connect (servers other-cluster))]
      (let [[counter-name channel-name] (repeatedly create-name)
            queue-client *client*
            counters (mapv #(ls/ref % counter-name 0) [counter-client queue-client])
            channel (doto (lsa/chan queue-client channel-name 1) (lsa/put! {:id 1}) a/close!)
            dead-letters (a/chan 1)
            errors (atom [])]
        (await-value
         (.getCompletion
          (lsa/consume channel
                       #(count-task-if-held! counter-client counter-name queue-client channel-name %)
                       {:max-attempts 1 :dead-letter dead-letters :on-error #(swap! errors conj %)})))
        (is (= [:lockstep/function-rejected] (map (comp :type ex-data) @errors)))
        (is (= [{:id 1} 0 0] (cons (a/poll! dead-letters) (map deref counters))))))))

(defn- acknowledge! [channel task]
  (lsa/ack! channel task))

(deftest transaction-can-acknowledge-the-value-of-a-promise-channel
  (doseq [value [{:id 1} :tick]]
    (let [channel (doto (lsa/promise-chan *client* (create-name)) (lsa/put! value))
          tasks (lsa/deliveries (open-channel value))
          counter (ls/ref *client* (create-name) 0)
          [promised task] (map take-value [channel tasks])]
      (ls/dosync (alter counter inc) (lsa/ack! channel promised))
      (ls/dosync (alter counter inc) (dotimes [_ 2] (acknowledge! channel promised)) (acknowledge! tasks task))
      (ls/dosync (when (lsa/held? channel promised) (alter counter inc) (lsa/ack! channel promised)))
      (is (= :lockstep/delivery-revoked
             (catch-type (ls/dosync (alter counter inc) (lsa/ack! channel promised) (lsa/ack! tasks task)))))
      (is (= [2 value 0] [@counter (take-value channel) (:held (lsa/get-stats tasks))])))))

(deftest derived-port-of-a-promise-channel-accepts-its-delivery
  (let [channel (doto (lsa/promise-chan *client* (create-name)) (lsa/put! :tick))
        delivery (take-value (lsa/deliveries channel))]
    (doseq [port [(lsa/deliveries channel) (lsa/auto-ack channel)]]
      (is (nil? (ls/dosync (lsa/ack! port delivery)))))))

(defn- requeue! [channel task]
  (lsa/put! channel task)
  (lsa/ack! channel task))

(deftest requeue-in-a-helper-needs-no-room
  (doseq [transact! [#(ls/dosync (requeue! %1 %3))
                     #(ls/dosync (lsa/put! %1 %3) (acknowledge! %1 %3))
                     #(ls/dosync (requeue! @%2 %3))]]
    (let [channel (doto (lsa/chan *client* (create-name) 1) (lsa/put! {:id 1}))
          channel-ref (ls/ref *client* (create-name) channel)
          first-task (take-value channel)]
      (lsa/put! channel {:id 1})
      (reduce (fn [task _] (transact! channel channel-ref task) (take-value channel)) first-task (range 10))
      (is (= [1 1] ((juxt :buffered :held) (lsa/get-stats channel)))))))

(def ^:private results-after-settlement [false false :lockstep/delivery-revoked :lockstep/delivery-revoked])

(deftest settled-object-does-not-stand-for-the-delivery-of-another-thread
  (doseq [settle! [lsa/ack! lsa/nack!]
          take-from [a/<!! take-value #(first (a/alts!! [%]))]]
    (let [channel (open-channel {:id 1} {:id 1})
          task (a/<!! channel)]
      (settle! channel task)
      (let [other-task (await-value (start-plain-thread #(take-from channel)))]
        (is (= results-after-settlement
               (use-job (create-job channel (ls/atom *client* (create-name) 0) task))))
        (is (true? (lsa/held? channel other-task)))))))

(deftest handler-that-has-acknowledged-does-not-stand-for-another-handler
  (doseq [[task expected] [[:tick (repeat 4 :lockstep/function-rejected)] [{:id 1} results-after-settlement]]]
    (let [channel (open-channel task task)
          counter (ls/atom *client* (create-name) 0)
          [first-started results] (repeatedly promise)]
      (with-open [_ (lsa/consume channel
                                 #(if (deliver first-started true)
                                    (await-value results)
                                    (do (lsa/ack! channel %)
                                        (deliver results (use-job (create-job channel counter %)))))
                                 {:concurrency 2})]
        (is (= expected (await-value results)))))))

(deftest repeated-acknowledgement-in-a-transaction-has-no-effect
  (let [channel (open-channel {:id 1} {:id 1})
        [task] (mapv take-value [channel channel])]
    (is (= :lockstep/delivery-revoked (catch-type (ls/dosync (dotimes [_ 2] (lsa/ack! channel task))))))
    (is (= [true nil false] (ls/dosync [(lsa/held? channel task) (lsa/ack! channel task) (lsa/held? channel task)])))
    (is (= 1 (:held (lsa/get-stats channel))))))

(deftest copy-or-shared-object-is-refused-outside-its-handler
  (doseq [task [{:id 1} 7 "text" :tick true [] (java.time.LocalTime/of 9 0)
                java.nio.charset.StandardCharsets/ISO_8859_1 (java.util.Locale/forLanguageTag "zh-Hans-CN")]]
    (testing task
      (let [channel (open-channel task)
            counter (ls/atom *client* (create-name) 0)]
        (a/<!! channel)
        (is (= (repeat 4 :lockstep/function-rejected) (use-job (create-job channel counter task))))
        (is (thrown-with-msg? clojure.lang.ExceptionInfo #"lsa/deliveries" (lsa/nack! channel task)))
        (is (= :lockstep/function-rejected
               (catch-type (ls/dosync (swap! counter inc) (try (lsa/ack! channel task) (catch Exception _ nil))))))
        (is (= [0 1] [@counter (:held (lsa/get-stats channel))]))))))

(deftest value-of-another-channel-is-refused
  (let [[channel other-channel] (repeatedly #(open-channel {:id 1}))
        [task] (mapv take-value [channel other-channel])]
    (is (= (repeat 4 :lockstep/function-rejected)
           (use-job (create-job other-channel (ls/atom *client* (create-name) 0) task))))))

(defn- call-in-handler
  "Returns the result of f, which a handler of channel calls on its first value."
  [channel f]
  (let [[started result] (repeatedly promise)]
    (with-open [_ (lsa/consume channel #(when (deliver started true) (deliver result [(f %)]) nil))]
      (first (await-value result)))))

(deftest equal-value-identifies-the-delivery-only-on-the-thread-of-its-handler
  (doseq [task [{:id 1} 7 :tick true]]
    (testing task
      (let [channel (open-channel task)
            job (create-job channel (ls/atom *client* (create-name) 0) task)]
        (is (= [(repeat 4 :lockstep/function-rejected) [true true nil :lockstep/function-rejected]]
               (call-in-handler channel (fn [_] [@(future (use-job job)) (use-job job)]))))
        (is (= [1 0] [@(:counter job) (:held (lsa/get-stats channel))]))))))

(defn- finish-held-tasks! [channel counter tasks]
  (doseq [task tasks]
    (when (lsa/held? channel task)
      (swap! counter inc)
      (lsa/ack! channel task))))

(deftest handler-cannot-finish-the-keywords-of-other-takers
  (let [channel (apply open-channel (repeat 4 :tick))
        counter (ls/atom *client* (create-name) 0)
        batch (vec (repeatedly 3 #(take-value channel)))]
    (is (= [:lockstep/function-rejected 4]
           (call-in-handler channel
                            (fn [task]
                              [(catch-type (ls/dosync (finish-held-tasks! channel counter (conj batch task))))
                               (:held (lsa/get-stats channel))]))))
    (is (zero? @counter))))

(deftest second-check-of-a-handlers-revoked-keyword-throws
  (let [channel-name (create-name)
        channel (doto (lsa/chan *client* channel-name 1) (lsa/put! :tick))]
    (is (= [false :lockstep/delivery-revoked]
           (call-in-handler channel
                            (fn [task]
                              (lsa/delete! (lsa/chan *other-client* channel-name))
                              [(ls/dosync (lsa/held? channel task))
                               (catch-type (ls/dosync (mapv #(lsa/held? channel %) [task task])))]))))))

(deftest every-kind-of-take-from-a-deliveries-port-yields-a-delivery
  (doseq [take-from [a/<!! a/poll! take-value #(first (a/alts!! [%]))
                     #(a/<!! (a/go (a/<! %))) #(a/<!! (a/go (first (a/alts! [%]))))]]
    (let [channel (open-channel :tick :tick)
          values (ls/ref *client* (create-name) [])
          [delivery other-delivery] (mapv take-from (repeat 2 (lsa/deliveries channel)))]
      (is (= [:tick 1] [@delivery (lsa/delivery-count channel delivery)]))
      (ls/dosync (alter values conj @delivery) (lsa/ack! channel delivery))
      (is (= [:tick :tick] (conj @values (peek (swap! (ls/atom *client* (create-name) []) #(conj % @delivery))))))
      (is (= [false true] (map #(lsa/held? channel %) [delivery other-delivery]))))))

(deftest server-acquires-a-delivery-whose-channel-the-body-does-not-capture
  (dotimes [_ 12]
    (let [channel (open-channel {:id 1} {:id 1})
          channel-ref (ls/ref *client* (create-name) channel)
          tasks (mapv take-value [channel channel])]
      (is (= [{:id 1} {:id 1}] (ls/dosync @channel-ref tasks)))
      (ls/dosync (lsa/ack! @channel-ref (peek tasks)))
      (is (= [true false] (map #(lsa/held? channel %) tasks)))
      (is (= 1 (:held (lsa/get-stats channel)))))))

(deftest transaction-can-capture-more-held-values-than-it-may-use
  (let [channel (lsa/chan *client* (create-name) 2100)
        _ (dotimes [index 2100] (a/put! channel {:id index}))
        tasks (mapv await-value (mapv (fn [_] (.takeAsync ^lockstep.client.channel.RemoteChannel channel)) (range 2100)))]
    (is (= 2100 (ls/dosync (lsa/held? channel (first tasks)) (count tasks))))
    (is (= :lockstep/limit-exceeded (catch-type (ls/dosync (lsa/ack! channel (peek tasks))))))
    (ls/dosync (run! #(lsa/ack! channel %) (take 1000 tasks)))
    (is (= 1100 (:held (lsa/get-stats channel))))))

(deftest stale-handle-of-a-promise-channel-acknowledges-a-later-value-once
  (let [channel-name (create-name)
        stale-channel (doto (lsa/promise-chan *client* channel-name) lsa/delete!)
        task (a/<!! (doto (lsa/chan *client* channel-name 1) (lsa/put! {:id 1})))]
    (ls/dosync (lsa/ack! stale-channel task))
    (is (= :lockstep/delivery-revoked (catch-type (ls/dosync (lsa/ack! stale-channel task)))))))

(deftest equal-handle-of-another-client-checks-and-settles-a-delivery
  (doseq [[settle! expected-stats] [[lsa/ack! [0 0 0]]
                                    [(comp deref lsa/ack-async!) [0 0 0]]
                                    [lsa/nack! [1 0 0]]
                                    [#(lsa/nack! %1 %2 {:delay-ms 3600000}) [0 1 0]]]
          create-port [identity lsa/deliveries]]
    (let [channel (doto (lsa/chan *client* (create-name) 1) (lsa/put! {:id 1}))
          other-handle (lsa/get-chan *other-client* (name channel))
          task (take-value (create-port channel))]
      (is (true? (lsa/held? other-handle task)))
      (is (nil? (settle! other-handle task)))
      (is (= expected-stats ((juxt :buffered :delayed :held) (lsa/get-stats channel))))
      (is (false? (lsa/held? channel task))))))
