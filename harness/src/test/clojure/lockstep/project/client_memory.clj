(ns lockstep.project.client-memory
  "The script of ClientHeapTest: overloads a client with a small heap, and prints what happens."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.core :as ls])
  (:import [java.io Closeable]
           [lockstep.client.session ClientMemoryBudget$Share]
           [lockstep.client.runtime ClientRuntime]))

(set! *warn-on-reflection* true)

(def ^:private servers (first *command-line-args*))
(def ^:private large-value (String. (char-array 100000 \x)))

(def ^:private skip-report (promise))

(Thread/setDefaultUncaughtExceptionHandler
 (reify Thread$UncaughtExceptionHandler
   (uncaughtException [_ _ error]
     (when (re-find #"callback is too slow" (str (ex-message error)))
       (deliver skip-report (:type (ex-data error))))
     (when-not (:type (ex-data error))
       (println "unexpected:" error)))))

(defn- repeat-until-refused
  "Calls f with increasing indexes until it throws. Prints the error type, and returns the count."
  [subject f]
  (loop [index 0]
    (if-let [error (try (f index) nil (catch Exception e e))]
      (do (println subject (:type (ex-data error))) index)
      (recur (inc index)))))

(defn- overload-puts [client]
  (let [channel (lsa/auto-ack (lsa/chan client "puts" 1))
        put-count (repeat-until-refused "large puts:" #(a/put! channel [% large-value]))]
    (println "waiting put:" (a/>!! (lsa/chan client "other" 1) :value))
    (println "other put:" (a/put! (lsa/chan client "idle" 1) :value))
    (println "puts in order:"
             (= (range put-count) (repeatedly put-count #(first (a/<!! channel)))))
    (repeat-until-refused "small puts:" #(a/put! channel %))))

(defn- overload-takes [client]
  (let [channel (lsa/chan client "takes")]
    (repeat-until-refused "takes:" (fn [_] (a/take! channel identity)))
    (println "other request:" @(ls/atom client "idle-atom" :value))))

(defn- overload-deliveries [client]
  (let [channel (lsa/chan client "deliveries" 1)]
    (repeat-until-refused "deliveries:" (fn [_] (a/>!! channel large-value) (a/<!! channel)))
    (println "other take:" (a/<!! (doto (lsa/chan client "small" 1) (a/>!! :value))))))

(defn- overload-decoded-values [client]
  (let [channel (lsa/chan client "decoded" 1)
        value (mapv (fn [index] {:ids [index]}) (range 10000))]
    (repeat-until-refused "decoded values:" (fn [_] (a/>!! channel value) (a/<!! channel)))))

(defn- overload-consumer [client]
  (let [channel (lsa/chan client "prefetched" 1200)
        indexes (atom [])]
    (dotimes [index 1200] (a/>!! channel [index large-value]))
    (a/close! channel)
    @(.getCompletion (lsa/consume channel
                                  (fn [[index]] (Thread/sleep 2) (swap! indexes conj index))
                                  {:prefetch 4800}))
    (println "consumed in order:" (= (range 1200) @indexes))))

(defn- overload-batches
  "Each backlog is larger than the heap: the first when it is encoded, the others when decoded."
  [client]
  (let [nested-value (mapv (fn [index] {:ids [index]}) (range 10000))]
    (doseq [[name value value-count auto-ack?] [["large batches" large-value 1200 false]
                                                ["nested batches" nested-value 100 false]
                                                ["auto-ack batches" nested-value 100 true]]]
      (let [channel (cond-> (lsa/chan client name value-count) auto-ack? lsa/auto-ack)
            finish-value (fn [taken] (when-not auto-ack? (lsa/ack! channel taken)) (first taken))]
        (dotimes [index value-count] (a/>!! channel [index value]))
        (a/close! channel)
        (println name "in order:"
                 (= (range value-count)
                    (loop [indexes []]
                      (if-let [batch (lsa/take-batch! channel 4096)]
                        (recur (into indexes (map finish-value) batch))
                        indexes))))))))

(defn- overload-bundles [client]
  (let [size (ls/atom client "size" 0)]
    (dotimes [index 200]
      (intern 'lockstep.project.client-memory 'table (str index (.repeat "x" 400000)))
      (swap! size (eval '(fn [_] (count lockstep.project.client-memory/table)))))
    (println "last table:" @size)))

(defn- overload-watches [client]
  (let [release (promise)
        last-index (promise)
        busy (ls/atom client "busy" [0 large-value])]
    (doseq [key (range 4)]
      (add-watch busy key (fn [_ _ _ [index]] @release (when (= 1500 index) (deliver last-index index)))))
    (dotimes [_ 1500] (swap! busy update 0 inc))
    (add-watch (ls/atom client "idle-watched" 0) :key (fn [& _]))
    (deliver release true)
    (println "last event:" @last-index (deref skip-report 0 :unreported))
    (repeat-until-refused "watches:" #(add-watch (ls/atom client (str %) large-value) :key (fn [& _])))))

(defn- overload-watched-values [client]
  (let [handler (Thread/getDefaultUncaughtExceptionHandler)
        outcomes (java.util.concurrent.LinkedBlockingQueue.)
        atoms (mapv #(ls/atom client (str "growing/" %) 0) (range 200))]
    (Thread/setDefaultUncaughtExceptionHandler
     (reify Thread$UncaughtExceptionHandler
       (uncaughtException [_ _ error] (.add outcomes (:type (ex-data error) :unexpected)))))
    (run! #(add-watch % :key (fn [& _] (.add outcomes :event))) atoms)
    (run! #(reset! % large-value) atoms)
    (println "grown values:" (into (sorted-set) (repeatedly (count atoms) #(.take outcomes))))
    (run! ls/delete! atoms)
    (Thread/setDefaultUncaughtExceptionHandler handler)))

(defn- list-used-bytes []
  (let [budget ClientRuntime/PROCESS_BUDGET]
    (mapv #(.getUsedBytes ^ClientMemoryBudget$Share %)
          [(.puts budget) (.requests budget) (.deliveries budget) (.watches budget)])))

(doseq [overload [overload-puts overload-takes overload-deliveries overload-decoded-values
                  overload-consumer overload-batches overload-bundles overload-watches
                  overload-watched-values]]
  (with-open [^Closeable client (ls/connect servers)]
    (overload client))
  (let [deadline (+ (System/nanoTime) (* 30 1000000000))]
    (while (and (not-every? zero? (list-used-bytes)) (< (System/nanoTime) deadline))
      (Thread/sleep 10))))

(println "used after closing:" (list-used-bytes))
