(ns lockstep.async.identity-test
  "Which of several equal deliveries an acknowledgement or a check stands for."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value catch-type create-name run-with-cluster
                     take-value wait-until]]
            [lockstep.core :as ls]
            [lockstep.testing :refer [servers with-cluster]])
  (:import [java.io Closeable]
           [java.util.concurrent CompletableFuture]))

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

(defn- finish-job! [{:keys [channel counter tasks]}]
  (swap! counter inc)
  (lsa/ack! channel (first tasks)))

(defn- check-job [{:keys [channel tasks]}]
  (lsa/held? channel (first tasks)))

(defn- create-job [channel counter task]
  {:channel channel :counter counter :tasks #{task}})

(deftest handlers-of-equal-tasks-each-take-effect
  (doseq [task [{:item :tyre} 123456 7 "text" :restock true []]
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
            consumer (lsa/consume channel
                                  #(if (= ::marker %)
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
  (doseq [task [{:id 1} 5 (byte-array 1) {:photo (byte-array 1) :weight ##NaN}]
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
            channel (lsa/chan *client* channel-name 10)
            counter (ls/atom *client* (create-name) 0)]
        (doseq [[value key] [[task 1] [task 2] [:after-first 1] [:after-second 2]]]
          (lsa/put! channel value {:key key}))
        (finish-second! (vec (repeatedly 2 #(create-job channel counter (take-value channel))))
                        channel-name)
        (is (= [:after-second nil] [(a/poll! channel) (a/poll! channel)]))))))

(deftest each-acknowledgement-of-a-transaction-finishes-another-equal-delivery
  (doseq [task [:tick {:id 1}]]
    (let [channel (apply open-channel (repeat 3 task))
          values (vec (repeatedly 3 #(take-value channel)))]
      (ls/dosync (dotimes [_ 3] (lsa/ack! channel (peek values))))
      (is (zero? (:held (lsa/get-stats channel)))))))

(deftest thread-acknowledges-the-keyword-that-it-took
  (let [channel (open-channel)]
    (doseq [[value key] [[:tick 1] [:tick 2] [:after-first 1] [:after-second 2]]]
      (lsa/put! channel value {:key key}))
    (a/<!! channel)
    (await-value (start-plain-thread #(lsa/ack! channel (a/<!! channel))))
    (is (= [:after-second nil] [(a/poll! channel) (a/poll! channel)]))))

(defn- use-job [{:keys [channel tasks] :as job}]
  (mapv #(try (%) (catch clojure.lang.ExceptionInfo e (:type (ex-data e))))
        [#(lsa/held? channel (first tasks))
         #(ls/dosync (check-job job))
         #(ls/dosync (finish-job! job))
         #(lsa/ack! channel (first tasks))]))

(deftest timed-out-handler-cannot-use-the-redelivery-on-any-thread
  (doseq [[task wrap-function check-result] [[{:id 1} identity false]
                                             [7 identity false]
                                             [:tick bound-fn* false]
                                             [:tick identity :lockstep/delivery-revoked]]]
    (testing [task wrap-function]
      (let [channel (open-channel task)
            counter (ls/atom *client* (create-name) 0)
            [late-use consumer closed] (repeatedly promise)]
        (deliver consumer
                 (lsa/consume channel
                              (fn [value]
                                (deliver late-use
                                         (wrap-function #(use-job (create-job channel counter value))))
                                (CompletableFuture.))
                              {:timeout-ms 1
                               :retry-delay-ms 0
                               :on-failure (fn [& _] (deliver closed (.close ^Closeable @consumer)))}))
        (await-value closed)
        (let [redelivered (a/<!! channel)]
          (is (= [check-result check-result :lockstep/delivery-revoked :lockstep/delivery-revoked]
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

(deftest delivery-of-a-deleted-channel-refuses-at-most-one-acknowledgement
  (doseq [[deleting-client expected] [[*client* [:committed]]
                                      [*other-client* [:lockstep/delivery-revoked :committed]]]]
    (let [channel-name (create-name)
          acquire #(doto (lsa/chan *client* channel-name 1) (lsa/put! :permit) take-value)
          channel (acquire)]
      (lsa/delete! (lsa/chan deleting-client channel-name))
      (acquire)
      (is (= expected
             (mapv (fn [_] (try (ls/dosync (lsa/ack! channel :permit) :committed)
                                (catch clojure.lang.ExceptionInfo e (:type (ex-data e)))))
                   expected))))))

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

(deftest transaction-runs-on-the-client-that-holds-its-value
  (doseq [value [{:id 1} :tick]]
    (let [channels [(lsa/chan *other-client* (create-name) 4) (open-channel value)]
          task (take-value (peek channels))]
      (is (true? (ls/dosync (forward-task! channels task)))))))

(deftest transaction-on-the-values-of-two-clients-is-refused
  (let [channel (open-channel {:id 1})
        other-channel (doto (lsa/chan *other-client* (create-name) 1) (lsa/put! {:id 2}))
        [task other-task] (map take-value [channel other-channel])]
    (is (= :lockstep/function-rejected
           (catch-type (ls/dosync [(lsa/held? channel task) (lsa/held? other-channel other-task)]))))))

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
          tasks (open-channel value)
          counter (ls/ref *client* (create-name) 0)
          [promised task] (map take-value [channel tasks])]
      (ls/dosync (alter counter inc) (lsa/ack! channel promised))
      (ls/dosync (alter counter inc) (dotimes [_ 2] (acknowledge! channel promised)) (acknowledge! tasks task))
      (ls/dosync (when (lsa/held? channel promised) (alter counter inc) (lsa/ack! channel promised)))
      (is (= :lockstep/delivery-revoked
             (catch-type (ls/dosync (alter counter inc) (lsa/ack! channel promised) (lsa/ack! tasks task)))))
      (is (= [2 value 0] [@counter (take-value channel) (:held (lsa/get-stats tasks))])))))

(defn- requeue! [channel task]
  (lsa/put! channel task)
  (lsa/ack! channel task))

(deftest requeue-in-a-helper-needs-no-room
  (doseq [transact! [#(ls/dosync (requeue! %1 %2))
                     #(ls/dosync (lsa/put! %1 %2) (acknowledge! %1 %2))]]
    (let [channel (doto (lsa/chan *client* (create-name) 1) (lsa/put! :tick))
          task (take-value channel)]
      (lsa/put! channel :tick)
      (dotimes [_ 10]
        (transact! channel task)
        (take-value channel))
      (is (= [1 1] ((juxt :buffered :held) (lsa/get-stats channel)))))))

(def ^:private results-after-settlement [false false :lockstep/delivery-revoked :lockstep/delivery-revoked])

(deftest settled-object-does-not-stand-for-the-delivery-of-another-thread
  (doseq [settle! [lsa/ack! lsa/nack!]
          take-from [a/<!! #(first (a/alts!! [%]))]]
    (let [channel (open-channel {:id 1} {:id 1})
          task (a/<!! channel)]
      (settle! channel task)
      (let [other-task (await-value (start-plain-thread #(take-from channel)))]
        (is (= results-after-settlement
               (use-job (create-job channel (ls/atom *client* (create-name) 0) task))))
        (is (true? (lsa/held? channel other-task)))))))

(deftest handler-that-has-acknowledged-does-not-stand-for-another-handler
  (doseq [task [:tick {:id 1}]]
    (let [channel (open-channel task task)
          counter (ls/atom *client* (create-name) 0)
          [first-started results] (repeatedly promise)]
      (with-open [_ (lsa/consume channel
                                 #(if (deliver first-started true)
                                    (await-value results)
                                    (do (lsa/ack! channel %)
                                        (deliver results (use-job (create-job channel counter %)))))
                                 {:concurrency 2})]
        (is (= results-after-settlement (await-value results)))))))

(deftest unidentified-check-survives-the-end-of-other-handlers
  (let [channel (open-channel)
        checks (atom [])]
    (dotimes [_ 10000] (a/put! channel :tick))
    (with-open [_ (lsa/consume channel
                               (fn [task] (start-plain-thread #(swap! checks conj (lsa/held? channel task))))
                               {:concurrency 8})]
      (doseq [check-count (range 500 10001 500)]
        (wait-until #(<= check-count (count @checks)))))
    (is (= {true 10000} (frequencies @checks)))))

(defn- recreate-with-permit! [channel-name]
  (lsa/delete! (lsa/chan *other-client* channel-name))
  (doto (lsa/chan *client* channel-name 1) (lsa/put! :permit)))

(defn- check-permit [channel]
  (mapv #(try (%) (catch clojure.lang.ExceptionInfo e (:type (ex-data e))))
        [#(lsa/held? channel :permit)
         #(ls/dosync (lsa/held? channel :permit))
         #(ls/dosync (or (lsa/held? channel :permit) (lsa/ack! channel :permit)))
         #(lsa/held? channel :permit)]))

(deftest unidentified-holder-of-a-revoked-keyword-never-passes-the-fence
  (let [channel-name (create-name)
        channel (doto (recreate-with-permit! channel-name) take-value)]
    (take-value (recreate-with-permit! channel-name))
    (is (= (repeat 4 :lockstep/delivery-revoked) (check-permit channel)))
    (is (nil? (ls/dosync (lsa/ack! channel :permit))))
    (is (zero? (:held (lsa/get-stats channel))))))

(deftest thread-that-takes-again-after-a-revocation-passes-the-fence
  (let [channel-name (create-name)
        channel (doto (recreate-with-permit! channel-name) take-value)]
    (recreate-with-permit! channel-name)
    (is (false? (lsa/held? channel :permit)))
    (take-value channel)
    (is (= (repeat 4 true) (check-permit channel)))
    (is (= (repeat 4 :lockstep/delivery-revoked) (await-value (start-plain-thread #(check-permit channel)))))
    (take-value (recreate-with-permit! channel-name))
    (is (= (repeat 4 :lockstep/delivery-revoked) (check-permit channel)))))

(deftest go-blocks-and-callbacks-identify-the-keyword-that-they-took
  (doseq [[label take-and-call] {"<!" (fn [channel f] (a/go (binding [*job* 1] (a/<! channel) (f))))
                                 "alts!" (fn [channel f] (a/go (a/alts! [channel]) (a/<! (a/timeout 1)) (f)))
                                 "thread" (fn [channel f] (a/go (a/<! channel) (a/thread (f))))
                                 "take!" (fn [channel f] (a/take! channel (fn [_] (f))))}]
    (testing label
      (let [channel-name (create-name)
            acquire #(let [channel (recreate-with-permit! channel-name)
                           check (promise)]
                       (take-and-call channel (fn [] (deliver check (bound-fn [] (check-permit channel)))))
                       (await-value check))
            check-revoked (acquire)
            check-held (acquire)]
        (is (= [true true true true] (check-held)))
        (is (= [false false :lockstep/delivery-revoked false] (check-revoked)))
        (is (= [true true true true] (check-held)))))))

(deftest go-loop-continues-after-a-revoked-keyword
  (let [channel-name (create-name)
        channel (recreate-with-permit! channel-name)
        use-permit! (fn [revoke?]
                      (if revoke? (recreate-with-permit! channel-name) (lsa/put! channel :permit))
                      [(lsa/held? channel :permit) (catch-type (lsa/ack! channel :permit))])
        results (a/go-loop [results []]
                  (if (= 40 (count results))
                    results
                    (do (a/<! channel)
                        (recur (conj results (a/<! (a/thread (use-permit! (empty? results)))))))))]
    (is (= (cons [false :lockstep/delivery-revoked] (repeat 39 [true :lockstep.async.fixtures/nothing-thrown]))
           (take-value results)))))

(deftest object-that-the-jdk-caches-identifies-no-delivery
  (doseq [task [(java.time.LocalTime/of 9 0) (java.time.ZoneOffset/of "+05:30")
                java.nio.charset.StandardCharsets/ISO_8859_1 (java.util.Locale/forLanguageTag "zh-Hans-CN")]]
    (let [channel (open-channel)]
      (doseq [[value key] [[task 1] [task 2] [:after-first 1] [:after-second 2]]]
        (lsa/put! channel value {:key key}))
      (let [value (a/<!! channel)]
        (await-value (start-plain-thread #(a/<!! channel)))
        (lsa/ack! channel value))
      (is (= [:after-first nil] [(a/poll! channel) (a/poll! channel)])))))

(deftest check-after-an-acknowledgement-finds-only-the-callers-other-deliveries
  (doseq [taken-count [1 2 3]]
    (let [channel (apply open-channel (repeat 4 :tick))
          counter (ls/atom *client* (create-name) 0)
          _ (await-value (start-plain-thread #(a/<!! channel)))
          task (last (repeatedly taken-count #(a/<!! channel)))]
      (ls/dosync
       (when (lsa/held? channel task) (swap! counter inc) (lsa/ack! channel task))
       (when (lsa/held? channel task) (swap! counter inc) (lsa/ack! channel task))
       (when (lsa/held? channel task) (swap! counter inc) (lsa/ack! channel task)))
      (is (= [taken-count 1] [@counter (:held (lsa/get-stats channel))])))))

(defn- finish-while-held! [channel results task]
  (while (lsa/held? channel task)
    (lsa/put! results task)
    (lsa/ack! channel task)))

(deftest loop-of-checks-finishes-only-the-callers-deliveries
  (doseq [taker [:go-block :thread]
          taken-count [1 3 40]]
    (testing [taker taken-count]
      (let [channel (apply open-channel (repeat (+ 20 taken-count) :tick))
            results (open-channel)
            finish-tasks (fn [] (ls/dosync (finish-while-held! channel results :tick)) true)]
        (take-value (a/go (dotimes [_ 20] (a/<! channel)) true))
        (take-value (case taker
                      :go-block (a/go (dotimes [_ taken-count] (a/<! channel)) (finish-tasks))
                      :thread (a/thread (dotimes [_ taken-count] (a/<!! channel)) (finish-tasks))))
        (is (= [taken-count 20] [(:buffered (lsa/get-stats results)) (:held (lsa/get-stats channel))]))))))

(deftest loop-of-checks-ignores-the-batch-of-a-sibling-go-block
  (doseq [taken-count [1 100]]
    (let [channel (apply open-channel (repeat (+ 100 taken-count) :tick))
          commands (open-channel :start)
          results (open-channel)
          finish-tasks (fn [] (ls/dosync (finish-while-held! channel results :tick)) true)]
      (take-value (a/go (a/<! commands)
                        (a/<! (a/go (dotimes [_ 100] (a/<! channel))))
                        (a/<! (a/go (dotimes [_ taken-count] (a/<! channel)) (finish-tasks)))))
      (is (= [taken-count 100] [(:buffered (lsa/get-stats results)) (:held (lsa/get-stats channel))])))))

(deftest batch-of-unpredicted-keywords-is-finished
  (doseq [taker [:go-block :thread]]
    (let [channel (apply open-channel (repeat 40 :tick))
          batch (take-value (case taker
                              :go-block (a/into [] (a/take 40 channel))
                              :thread (a/thread (vec (repeatedly 40 #(a/<!! channel))))))]
      (ls/dosync (run! (fn [task] (when (lsa/held? channel task) (lsa/ack! channel task))) batch))
      (is (zero? (:held (lsa/get-stats channel))))))
  (testing "an ack! that depends on no check also finishes deliveries that the caller was passed"
    (let [channel (apply open-channel (repeat 40 :tick))
          batch (conj (take-value (a/into [] (a/take 39 channel))) (a/<!! channel))]
      (ls/dosync (run! (fn [task] (lsa/held? channel task) (lsa/ack! channel task)) batch))
      (is (zero? (:held (lsa/get-stats channel)))))))

(deftest batch-that-the-caller-took-in-part-is-finished
  (doseq [taker [:go-block :thread]
          task [:tick true []]
          batch-size [2 10 100]]
    (testing [taker task batch-size]
      (let [channel (apply open-channel (repeat (+ 3 batch-size) task))
            counter (ls/atom *client* (create-name) 0)
            take-remainder #(a/into [%] (a/take (dec batch-size) channel))
            finish-batch (fn [batch]
                           (ls/dosync
                            (doseq [value batch]
                              (when (lsa/held? channel value) (swap! counter inc) (lsa/ack! channel value)))))]
        (take-value (a/go (dotimes [_ 3] (a/<! channel))))
        (take-value (case taker
                      :go-block (a/go (finish-batch (a/<! (take-remainder (a/<! channel)))))
                      :thread (a/thread (finish-batch (a/<!! (take-remainder (a/<!! channel)))))))
        (is (= [batch-size 3] [@counter (:held (lsa/get-stats channel))]))))))

(deftest check-after-an-acknowledgement-ignores-another-go-block
  (doseq [taker [:go-block :thread]
          taken-count [1 2]]
    (let [channel (apply open-channel (repeat 3 :tick))
          counter (ls/atom *client* (create-name) 0)
          finish-task (fn [task]
                        (ls/dosync
                         (when (lsa/held? channel task) (swap! counter inc) (lsa/ack! channel task))
                         (when (lsa/held? channel task) (swap! counter inc) (lsa/ack! channel task))
                         (lsa/held? channel task)))]
      (take-value (a/go (a/<! channel)))
      (is (false? (take-value
                   (case taker
                     :go-block (a/go (when (= 2 taken-count) (a/<! channel)) (finish-task (a/<! channel)))
                     :thread (a/thread (finish-task (last (repeatedly taken-count #(a/<!! channel)))))))))
      (is (= [taken-count 1] [@counter (:held (lsa/get-stats channel))])))))
