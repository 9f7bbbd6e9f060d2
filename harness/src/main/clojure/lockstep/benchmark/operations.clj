(ns lockstep.benchmark.operations
  "The operations of the benchmarks. A function that writes returns a CompletableFuture."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.core :as ls])
  (:import (java.util.concurrent CompletableFuture)
           (java.util.function Function)))

(set! *warn-on-reflection* true)

(defn create-text
  "Returns a string of `length` letters."
  [length]
  (apply str (take length (cycle "abcdefghijklmnopqrstuvwxyz"))))

(defn load-atom!
  "Sets the atom `handle` to `value`, and creates it if no earlier run has."
  [handle value]
  (ls/dosync-async
   (when-not (ls/create! handle value)
     (reset! handle value))
   nil))

(defn load-ref!
  "Sets the ref `handle` to `value`, and creates it with `validator` if no earlier run has."
  [handle value validator]
  (ls/dosync-async
   (when-not (ls/create! handle value :validator validator)
     (ref-set handle value))
   nil))

(defn read-async
  "Returns a future of `(convert @handle)`."
  [handle convert]
  (.thenApply (ls/deref-async handle)
              (reify Function
                (apply [_ value] (convert value)))))

(defn put-async! [channel value]
  (let [result (CompletableFuture.)]
    (a/put! channel value
            (fn [accepted?]
              (if (true? accepted?)
                (.complete result nil)
                (.completeExceptionally result (IllegalStateException. (str channel " refused a put")))))
            true)
    result))

(defn increment-counter! [counter]
  (ls/swap-async! counter inc))

(defn load-key! [client name payload]
  (load-atom! (ls/atom client name) {:count 0 :payload payload}))

(defn- increment-count [value]
  (update value :count inc))

(defn update-key! [client name]
  (ls/swap-async! (ls/atom client name) increment-count))

(defn open-channels
  "Returns `channel-count` channels whose sliding buffers need no taker."
  [client prefix channel-count]
  (mapv #(lsa/chan client (str prefix %) (a/sliding-buffer 1000))
        (range channel-count)))

(defn update-and-put! [client name [channel]]
  (let [counter (ls/atom client name)]
    (ls/dosync-async
     (swap! counter increment-count)
     (lsa/put! channel 1))))

(defn update-and-put-four! [client name [channel-0 channel-1 channel-2 channel-3]]
  (let [counter (ls/atom client name)]
    (ls/dosync-async
     (swap! counter increment-count)
     (lsa/put! channel-0 1)
     (lsa/put! channel-1 1)
     (lsa/put! channel-2 1)
     (lsa/put! channel-3 1))))

(defn update-and-put-each! [client name channel-array]
  (let [counter (ls/atom client name)
        channels (into [] channel-array)]
    (ls/dosync-async
     (swap! counter increment-count)
     (doseq [channel channels]
       (lsa/put! channel 1)))))

(defn read-key-count [client name]
  (read-async (ls/atom client name) :count))

(defn- valid-account? [account]
  (nat-int? (:balance account)))

(defn load-account! [client name balance]
  (load-ref! (ls/ref client name) {:balance balance} valid-account?))

(defn transfer! [client from-name to-name amount]
  (let [from (ls/ref client from-name)
        to (ls/ref client to-name)]
    (ls/dosync-async
     (alter from update :balance - amount)
     (alter to update :balance + amount)
     nil)))

(defn read-balance [client name]
  (read-async (ls/ref client name) :balance))
