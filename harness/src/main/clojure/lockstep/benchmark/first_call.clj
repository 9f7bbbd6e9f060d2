(ns lockstep.benchmark.first-call
  "Measures the first swap! of newly compiled functions, from capture to the durable result."
  (:require [lockstep.core :as ls]
            [lockstep.testing :as testing])
  (:import (java.lang.management ManagementFactory)))

(set! *warn-on-reflection* true)

(def ^:private function-count 30)

(defn- compile-function
  "Returns a closure with two helper functions. Each `index` gives different code."
  [index]
  (binding [*ns* (the-ns 'user)]
    (eval `(do (defn ~'free? [driver#] (< (:trips driver#) ~(+ 1000 index)))
               (defn ~'book [driver# parcel#] (-> driver# (assoc :parcel parcel#) (update :trips inc)))
               (fn [driver#] (if (~'free? driver#) (~'book driver# ~index) driver#))))))

(defn- measure-call
  "Returns the wall-clock milliseconds of swap! with `f`, and the CPU milliseconds of its thread."
  [driver f]
  (let [threads (ManagementFactory/getThreadMXBean)
        read-clocks #(vector (System/nanoTime) (.getCurrentThreadCpuTime threads))
        before (read-clocks)]
    (swap! driver f)
    (mapv #(/ (- %1 %2) 1e6) (read-clocks) before)))

(defn- print-sample [label [wall-ms cpu-ms]]
  (println (format "%s: %.1f ms, %.1f ms of client CPU" label wall-ms cpu-ms)))

(defn -main []
  (testing/with-cluster [cluster]
    (with-open [client (ls/connect (testing/servers cluster))]
      (let [driver (ls/atom client "driver" {:trips 0})
            [first-sample & samples] (mapv #(measure-call driver (compile-function %))
                                           (range (inc function-count)))
            sorted-samples (vec (sort samples))]
        (assert (= (inc function-count) (:trips @driver)))
        (print-sample "first function of the process" first-sample)
        (print-sample "later functions, median" (sorted-samples (quot function-count 2)))
        (print-sample "later functions, maximum" (peek sorted-samples))))))
