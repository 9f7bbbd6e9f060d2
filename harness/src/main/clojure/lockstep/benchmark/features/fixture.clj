(ns lockstep.benchmark.features.fixture
  "Creates, audits and removes the objects of one row.

  A fixture has `:access`, `:api`, `:scale`, `:in-flight`, its own `:client` and name `:prefix`, and
  the atoms `:audits` and `:cleanups`, which hold functions."
  (:require [lockstep.benchmark.features.apis :as apis]
            [lockstep.benchmark.operations :as operations]
            [lockstep.core :as ls])
  (:import (java.io Closeable PrintWriter Writer)
           (java.util.concurrent.atomic AtomicLongArray)
           (lockstep.benchmark.workload Bulk Bulk$Request ClojureApi)))

(set! *warn-on-reflection* true)

(defn check-equal [subject expected actual]
  (when-not (= expected actual)
    (throw (IllegalStateException.
            (str subject ": expected " (pr-str expected) ", but got " (pr-str actual))))))

(defn add-audit! [fixture audit]
  (swap! (:audits fixture) conj audit))

(defn add-cleanup! [fixture cleanup]
  (swap! (:cleanups fixture) conj cleanup))

(defn connect!
  "Returns `fixture` with a new client."
  [fixture]
  (let [client (ClojureApi/connect (:access fixture))]
    (add-cleanup! fixture #(.close ^Closeable client))
    (assoc fixture :client client)))

(defn create-fixture [settings]
  (connect! (assoc settings
                   :prefix (str "features/" (subs (str (random-uuid)) 0 8) "/")
                   :audits (atom ())
                   :cleanups (atom ()))))

(defn scale-count
  "Returns `full-count` times the scale, and at least `min-count`."
  [fixture full-count min-count]
  (max min-count (long (* full-count (:scale fixture)))))

(defn run-bulk!
  "Calls `request`, which may return a future, on each index below `request-count`."
  [request-count request]
  (.run (Bulk. (vec (range 4)) (PrintWriter. (Writer/nullWriter)))
        "a bulk request"
        request-count
        (reify Bulk$Request (start [_ _ index] (apis/to-future (request index))))))

(defn create-value
  "Returns a value that encodes to about `byte-count` bytes, of which most are small maps."
  [{:keys [api]} byte-count]
  ((:convert-value api)
   {"count" 0
    "items" (mapv (fn [id] {:id id :status :stored :label (operations/create-text 16)})
                  (range (quot byte-count 42)))}))

(defn create-objects!
  "Creates `object-count` objects, and returns their `:handles` and `:counts`. The audit compares
  each object with its element of `:counts`, which the caller keeps with `record-increment!`."
  [{:keys [client prefix api] :as fixture} object-count
   & {:keys [create-handle value operation] :or {create-handle ls/atom operation :create}}]
  (let [value (or value (create-value fixture 100))
        handles (mapv #(create-handle client (str prefix %)) (range object-count))
        counts (AtomicLongArray. (int object-count))
        create (operation (if (= apis/java api) api apis/async))]
    (run-bulk! object-count #(create (handles %) value))
    (add-cleanup! fixture (fn [] (run-bulk! object-count #(ls/delete-async! (handles %)))))
    (add-audit! fixture
                (fn []
                  (run-bulk! object-count
                             (fn [index]
                               (apis/then (ls/deref-async (handles index))
                                          #(check-equal (handles index) (.get counts index)
                                                        (apis/get-count %)))))))
    {:handles handles :counts counts}))

(defn record-increment!
  "Returns the count that object `index` has after one more increment."
  [objects index]
  (.incrementAndGet ^AtomicLongArray (:counts objects) index))
