(ns lockstep.objects.transaction-test
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type client create-atom create-ref generate-name]])
  (:import (com.sun.management ThreadMXBean)
           (java.lang.management ManagementFactory)
           (lockstep.testing TestCluster)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(defn- create-refs [values]
  (mapv deref (mapv #(ls/ref-async client (generate-name) %) values)))

(defn transfer! [from to amount]
  (ls/dosync (alter from - amount)
             (alter to + amount)))

(deftest ref-operations
  (let [[x y] (create-refs [1 2])]
    (is (= [11 3 5 5] (ls/dosync [(alter x + 10) (commute y inc) (ref-set x 5) (ensure x)])))
    (is (= [5 3] [@x @y]))
    (is (= [5 3] @(ls/dosync-async [@x @y])))
    (is (= 3 (ls/dosync (+ 1 (ls/dosync 2)))))
    (is (thrown-with-msg? IllegalStateException #"Can't set after commute"
                          (ls/dosync (commute x inc) (alter x inc))))
    (is (thrown-with-msg? IllegalStateException #"I/O in transaction"
                          (ls/dosync (alter x inc) (io! :effect))))
    (is (thrown-with-msg? IllegalStateException #"No transaction running" (alter x inc)))
    (is (thrown-with-msg? IllegalStateException #"No transaction running"
                          (ls/dosync (map #(alter % inc) [x y]))))
    (doseq [operation [#(dosync (alter x inc)) #(dosync @x) #(dosync (ls/dosync (alter x inc)))]]
      (is (thrown-with-msg? IllegalStateException #"ls/dosync" (operation))))
    (is (= [5 3] [@x @y]))))

(deftest local-refs-commit-with-the-body
  (testing "a lazy result is realized after the commit"
    (is (= [[4 [1 4]]]
           (ls/dosync (let [changes (atom nil)
                            local (add-watch (ref 1) :key (fn [_ _ old new] (reset! changes [old new])))]
                        (alter local inc)
                        (commute local * 2)
                        (lazy-seq [[@local @changes]]))))))
  (testing "a later transaction of the run can write the ref"
    (is (= [3] (ls/dosync (let [local (ref 1)]
                            (alter local inc)
                            (lazy-seq [(dosync (alter local inc))]))))))
  (testing "a validator runs at the commit"
    (is (thrown-with-msg? IllegalStateException #"Invalid reference state"
                          (ls/dosync (alter (ref 1 :validator odd?) inc)))))
  (testing "the writes of a failed body reach no later transaction"
    (dotimes [_ 32]
      (is (thrown? ArithmeticException (ls/dosync (/ (alter (ref 1 :validator odd?) inc) 0))))
      (is (= [:done] (ls/dosync (ensure (ref 1)) (lazy-seq [(io! :done)])))))))

(deftest nested-transactions-join
  (let [[x y z] (create-refs [10 0 0])]
    (ls/dosync (transfer! x y 3) (transfer! y z 1))
    (is (thrown? ArithmeticException (ls/dosync (transfer! x y 3) (/ @x 0))))
    (is (= [7 2 1] (map deref [x y z])))))

(deftest ref-validators-run-at-the-commit-and-atom-validators-at-once
  (let [x (create-ref 1 :validator nat-int?)
        y (create-ref 0)
        counter (create-atom 1 :validator nat-int?)]
    (is (= 2 (ls/dosync (alter x - 5) (alter x + 6))))
    (is (thrown? IllegalStateException (ls/dosync (swap! counter inc) (transfer! x y 3))))
    (is (thrown? IllegalStateException (ls/dosync (swap! counter - 5) (swap! counter + 6))))
    (is (= [2 0 1] (map deref [x y counter])))))

(deftest creation-and-deletion-are-atomic
  (let [old (create-atom :old)
        new-name (generate-name)
        limit 5]
    (is (thrown? ArithmeticException
                 (ls/dosync (ls/delete! old) (ls/ref client new-name 1) (/ limit 0))))
    (is (= [:old :lockstep/not-found] [@old (catch-error-type @(ls/ref client new-name))]))
    (let [created (ls/dosync (ls/delete! old)
                             (doto (ls/ref client new-name 1 :validator #(< % limit)) (alter inc)))]
      (is (= [2 :lockstep/not-found] [@created (catch-error-type @old)]))
      (is (thrown? IllegalStateException (ls/dosync (ref-set created limit))))
      (is (= :lockstep/not-found (ls/dosync (catch-error-type @old)))))))

(deftest keys-chosen-from-what-the-body-reads
  (let [head (reduce (fn [next-node index] (create-ref {:index index :next next-node}))
                     nil (range 6))]
    (is (= [5 4 3 2 1 0]
           (ls/dosync (loop [node head indexes []]
                        (if node (recur (:next @node) (conj indexes (:index @node))) indexes)))))))

(deftest missed-key-has-no-effect-even-if-the-body-catches-everything
  (let [names (vec (repeatedly 20 generate-name))
        refs (mapv #(ls/ref client % 1) names)
        total (create-ref 0)]
    (ls/dosync (doseq [object-name names]
                 (try (alter total + @(ls/ref client object-name))
                      (catch Throwable _ (alter total + 1000)))))
    (is (= (count refs) @total))))

(deftest hundreds-of-refs
  (let [refs (create-refs (range 600))]
    (ls/dosync (doseq [r refs] (alter r inc)))
    (is (= (reduce + (range 1 601)) (ls/dosync (reduce #(+ %1 @%2) 0 refs))))
    (is (= 4 (ls/dosync (some #(when (= 4 @%) @%) refs))))))

(deftest too-many-keys-are-refused
  (let [prefix (generate-name)]
    (is (= :lockstep/limit-exceeded
           (catch-error-type (ls/dosync (dotimes [index 3000]
                                          (ls/atom client (str prefix "/" index) 0))))))
    (is (= :lockstep/not-found (catch-error-type @(ls/atom client (str prefix "/0")))))))

(deftest concurrent-transfers-conserve-the-total
  (let [refs (create-refs (repeat 6 100))
        workers (mapv (fn [seed]
                        (let [random (java.util.Random. seed)]
                          (future (dotimes [_ 50]
                                    (let [from (.nextInt random 6) to (.nextInt random 6)]
                                      (ls/dosync (transfer! (refs from) (refs to) 7)))))))
                      (range 6))]
    (dotimes [_ 50]
      (is (= 600 (ls/dosync (reduce + (map deref refs))))))
    (run! deref workers)
    (is (= 600 (reduce + (map deref refs))))))

(deftest handles-of-two-clusters-are-refused
  (with-open [other-cluster (TestCluster/start)
              other-client (ls/connect (.getServerList other-cluster))]
    (let [local (ls/ref client "shared-name" 1)
          foreign (ls/ref other-client "shared-name" 2)]
      (is (= :lockstep/function-rejected (catch-error-type (ls/dosync (+ @local @foreign)))))
      (is (= :lockstep/function-rejected
             (catch-error-type (a/>!! (lsa/chan client (generate-name) 1) {:stock foreign})))))))

(deftest every-client-of-a-transaction-belongs-to-one-cluster
  (with-open [other-cluster (TestCluster/start)
              first-client (ls/connect (.getServerList other-cluster))
              second-client (ls/connect (.getServerList other-cluster))]
    (let [ref-name (generate-name)
          local (ls/ref client ref-name 0)
          foreign (ls/ref first-client ref-name 0)
          increment-last! (fn [clients] (ls/dosync (alter (ls/ref (peek clients) ref-name) inc)))
          mixed-refs (conj (mapv #(ls/ref client (str ref-name "/" %)) (range 20)) foreign)]
      (testing "captured clients"
        (is (= :lockstep/function-rejected (catch-error-type (increment-last! [client first-client])))))
      (testing "a captured client, and one in a Var"
        (is (= :lockstep/function-rejected
               (catch-error-type
                (ls/dosync (ref-set (ls/ref client ref-name) (+ 10 @(ls/ref first-client ref-name))))))))
      (testing "a collection of over 16 handles"
        (is (= :lockstep/function-rejected (catch-error-type (ls/dosync (alter (peek mixed-refs) inc))))))
      (increment-last! [first-client second-client])
      (is (= [0 1] [@local @foreign])))))

(def ^:private ^:dynamic *region-client* nil)
(def ^:private ^:dynamic *region* nil)

(deftest binding-replaces-the-client-of-a-root
  (with-open [other-cluster (TestCluster/start)
              other-client (ls/connect (.getServerList other-cluster))]
    (with-redefs [*region-client* client
                  *region* {:client client}]
      (let [ref-name (generate-name)
            refs (mapv #(ls/ref % ref-name 0) [client other-client])
            increment! #(ls/dosync (alter (ls/ref *region-client* ref-name) inc))]
        (increment!)
        (binding [*region-client* other-client]
          (increment!)
          @(ls/dosync-async (alter (ls/ref *region-client* ref-name) inc))
          (testing "the client of the root is reached in another way"
            (is (= :lockstep/function-rejected
                   (catch-error-type (ls/dosync [*region-client* (alter (ls/ref client ref-name) inc)]))))
            (is (= :lockstep/function-rejected
                   (catch-error-type (ls/dosync [*region-client* (alter (ls/ref (:client *region*) ref-name) inc)]))))
            (is (= :lockstep/function-rejected
                   (catch-error-type (ls/dosync (alter (ls/ref (.getRawRoot #'*region-client*) ref-name) inc)))))))
        (binding [*region* {:client other-client}]
          (ls/dosync (alter (ls/ref (:client *region*) ref-name) inc)))
        (increment!)
        (is (= [2 3] (map deref refs)))))))

(defrecord Region [client options])
(defrecord Options [retry-count])

(def ^:private ^:dynamic *fallback-region* nil)
(def ^:private default-region nil)
(def ^:private default-options (->Options 3))

(deftest references-into-a-dynamic-root-are-encoded-in-linear-space
  (let [^ThreadMXBean threads (ManagementFactory/getThreadMXBean)
        rates (java.util.HashMap. ^java.util.Map (zipmap (range 10000) (range 10000)))
        regions (mapv #(->Options [% rates]) (range 3000))]
    (with-redefs [*region* {:client client :regions regions}
                  default-region regions]
      (let [start-bytes (.getCurrentThreadAllocatedBytes threads)]
        (is (= [3000 3000] (ls/dosync [(count (:regions *region*)) (count default-region)])))
        (is (< (- (.getCurrentThreadAllocatedBytes threads) start-bytes) 300e6))))))

(deftest reference-into-a-bound-root-reaches-the-cluster-of-its-handle
  (with-open [other-cluster (TestCluster/start)
              other-client (ls/connect (.getServerList other-cluster))]
    (let [ref-name (generate-name)
          [local foreign] (mapv #(ls/ref % ref-name 0) [client other-client])
          regions (conj (vec (repeatedly 20 #(->Region foreign nil))) (->Region local nil))]
      (with-redefs [*region* regions
                    default-region (peek regions)]
        (binding [*region* (pop regions)]
          (is (= :lockstep/function-rejected
                 (catch-error-type (ls/dosync (alter (:client (first *region*)) inc)
                                              (alter (:client default-region) inc)))))))
      (is (= [0 0] [@local @foreign])))))

(deftest captured-object-of-a-bound-root-reaches-the-cluster-of-its-handle
  (with-open [other-cluster (TestCluster/start)
              other-client (ls/connect (.getServerList other-cluster))]
    (let [ref-name (generate-name)
          [local foreign] (mapv #(ls/ref % ref-name 0) [client other-client])
          options (java.util.ArrayList.)
          regions (vec (repeatedly 61 #(->Region foreign options)))
          target (->Region local options)
          increment! (fn [region] (alter (get region :client) inc))]
      (with-redefs [*region* (conj regions target)
                    default-region regions]
        (binding [*region* regions]
          (is (= :lockstep/function-rejected
                 (catch-error-type (ls/dosync (count default-region)
                                              (increment! (first *region*))
                                              (increment! target)))))))
      (is (= [0 0] [@local @foreign])))))

(deftest binding-replaces-the-client-of-a-root-with-identity
  (with-open [other-cluster (TestCluster/start)
              other-client (ls/connect (.getServerList other-cluster))]
    (doseq [[label create-region get-client]
            [["a record" #(->Region % default-options) :client]
             ["a map with a record" #(hash-map :client % :options default-options) :client]
             ["a delay" #(delay %) force]
             ["a closure" constantly #(%)]
             ["a Java list" #(java.util.ArrayList. [% default-options]) first]]
            :let [root (create-region client)
                  ref-name (generate-name)
                  refs (mapv #(ls/ref % ref-name 0) [client other-client])
                  increment! #(alter (ls/ref (get-client %) ref-name) inc)]]
      (testing label
        (with-redefs [*region* root
                      *fallback-region* root
                      default-region root]
          (binding [*region* (create-region other-client)]
            (is (nil? (catch-error-type (ls/dosync (increment! *region*) nil))))
            (testing "another Var shares an object without a client, in both orders of encoding"
              (is (nil? (catch-error-type (ls/dosync (increment! *region*) (:retry-count default-options) nil))))
              (is (nil? (catch-error-type (ls/dosync (:retry-count default-options) (increment! *region*) nil)))))
            (testing "two bound Vars share the root"
              (binding [*fallback-region* *region*]
                (is (nil? (catch-error-type (ls/dosync (run! increment! [*region* *fallback-region*])))))))
            (testing "the root is also reached through"
              (let [many-roots (vec (repeat 100 root))]
                (doseq [[path transact!]
                        {"a local" #(ls/dosync (run! increment! [*region* root]))
                         "a large collection" #(ls/dosync (run! increment! [*region* (peek many-roots)]))
                         "a later Var" #(ls/dosync (run! increment! [*region* default-region]))
                         "an earlier Var" #(ls/dosync (run! increment! [default-region *region*]))
                         "a later dynamic Var" #(ls/dosync (run! increment! [*region* *fallback-region*]))
                         "an earlier dynamic Var" #(ls/dosync (run! increment! [*fallback-region* *region*]))
                         "another binding" #(binding [*fallback-region* root]
                                              (ls/dosync (run! increment! [*region* *fallback-region*])))}]
                  (is (= :lockstep/function-rejected (catch-error-type (transact!))) path)))))
          (ls/dosync (increment! *region*))
          (is (= [1 5] (map deref refs))))))))

(deftest refs-compare-as-equal-only-within-a-cluster
  (with-open [other-cluster (TestCluster/start)
              first-client (ls/connect (.getServerList other-cluster))
              second-client (ls/connect (.getServerList other-cluster))]
    (let [ref-name (generate-name)]
      (is (= 2 (count (into (sorted-set) (map #(ls/ref % ref-name)) [client first-client second-client])))))))

(deftest handles-are-equal-only-within-a-cluster
  (with-open [other-cluster (TestCluster/start)
              first-client (ls/connect (.getServerList other-cluster))
              second-client (ls/connect (.getServerList other-cluster))]
    (doseq [open-handle [ls/atom ls/ref lsa/chan]]
      (let [object-name (generate-name)
            [local foreign same-foreign] (map #(open-handle % object-name 1)
                                              [client first-client second-client])]
        (is (not= local foreign))
        (is (= foreign same-foreign))))
    (let [channel-name (generate-name)
          local (lsa/chan client channel-name 1)
          foreign (lsa/chan first-client channel-name 1)]
      (a/>!! foreign {:task 1})
      (is (= :foreign (a/alt!! local :local foreign :foreign))))))

(defn finish! [channel task]
  (lsa/ack! channel task))

(deftest acknowledgement-is-part-of-the-transaction
  (doseq [[label transact!]
          {"in the body" (fn [tasks task done] (ls/dosync (swap! done inc) (lsa/ack! tasks task)))
           "in a helper" (fn [tasks task done] (ls/dosync (swap! done inc) (finish! tasks task)))
           "in a collection" (fn [tasks task done]
                               (let [batch [task]]
                                 (ls/dosync (swap! done inc) (run! #(finish! tasks %) batch))))}
          value [{:id 1} 7 (byte-array [1 2])]]
    (testing [label value]
      (let [tasks (lsa/chan client (generate-name) 4)
            _ (a/>!! tasks value)
            task (a/<!! tasks)
            done (create-atom 0 :validator zero?)]
        (is (thrown? IllegalStateException (transact! tasks task done)))
        (set-validator! done nil)
        (transact! tasks task done)
        (is (= :lockstep/delivery-revoked (catch-error-type (transact! tasks task done))))
        (is (= :lockstep/delivery-revoked (catch-error-type (lsa/nack! tasks task))))
        (is (= 1 @done))))))

(deftest caught-revocation-still-aborts
  (let [tasks (doto (lsa/chan client (generate-name) 4) (lsa/put! {:id 1}))
        task (doto (a/<!! tasks) (->> (lsa/nack! tasks)))
        done (create-atom 0)]
    (is (= :lockstep/delivery-revoked
           (catch-error-type (ls/dosync (swap! done inc)
                                        (try (lsa/ack! tasks task)
                                             (catch Exception _ nil))))))
    (is (= 0 @done))))

(deftest put-is-part-of-the-transaction
  (let [output (lsa/chan client (generate-name) 4)
        counter (create-atom 0)]
    (is (thrown? ArithmeticException (ls/dosync (lsa/put! output :aborted) (/ @counter 0))))
    (is (true? (ls/dosync (lsa/put! output (swap! counter inc)))))
    (ls/dosync (when (pos? @counter) (lsa/put! output 2) (lsa/put! output 3)))
    (a/close! output)
    (is (= :lockstep/not-found (catch-error-type (ls/dosync (lsa/put! output 4)))))
    (is (= [1 2 3] (a/<!! (a/into [] (lsa/auto-ack output)))))))

(deftest transaction-that-puts-on-a-closed-channel-commits-nothing
  (dotimes [_ 8]
    (let [[tasks open closed] (repeatedly #(lsa/chan client (generate-name) 4))
          counter (create-atom 0)
          task (do (lsa/put! tasks {:id 1}) (a/<!! tasks))]
      (a/close! closed)
      (is (thrown-with-msg? clojure.lang.ExceptionInfo #"is closed"
                            (ls/dosync (swap! counter inc)
                                       (lsa/put! open task)
                                       (lsa/put! closed task {:key 1})
                                       (lsa/ack! tasks task))))
      (is (= [0 nil true] [@counter (a/poll! open) (lsa/held? tasks task)])))))

(deftest repeatedly-captured-refs-keep-working-once-promoted
  (let [refs (mapv #(ls/ref client (str (generate-name) (apply str (repeat 200 "x")) %)) (range 100))
        increment! (fn [context index] (alter (get-in context [:refs index]) inc))
        context {:refs refs}]
    (ls/dosync (run! #(ls/create! % 0) refs))
    (run! deref (mapv (fn [index] (ls/dosync-async (increment! context (mod index 100)))) (range 300)))
    (is (= (repeat 100 3) (ls/dosync (mapv deref refs))))))

(deftest channel-mistakes-name-the-fix
  (let [tasks (lsa/chan client (generate-name) 4)
        local (a/chan 1)
        counter (create-atom 0)]
    (is (thrown-with-msg? Exception #"put with lsa/put!" (ls/dosync (a/>!! tasks @counter))))
    (is (thrown-with-msg? Exception #"use one from lsa/chan" (ls/dosync (lsa/put! local @counter))))
    (is (thrown-with-msg? Exception #"use one from lsa/chan" (a/>!! tasks {:reply local})))
    (is (thrown-with-msg? Exception #"a string as the object's name" (lsa/chan client :tasks)))
    (is (thrown-with-msg? Exception #"a client from ls/connect" (lsa/chan "tasks" 4)))
    (is (thrown-with-msg? Exception #"a channel from lsa/chan" (lsa/consume local identity)))
    (is (thrown-with-msg? Exception #"unknown option :size" (lsa/consume tasks identity :size 1)))))
