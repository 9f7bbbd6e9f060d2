(ns lockstep.benchmark.cluster-startup
  "Measures how long lockstep.testing takes to give a cold JVM a cluster."
  (:require [lockstep.testing :as testing])
  (:import (com.sun.management OperatingSystemMXBean)
           (java.lang.management ManagementFactory)))

(set! *warn-on-reflection* true)

(defn- read-clocks
  "Returns the wall-clock and CPU milliseconds since the JVM started."
  []
  [(.getUptime (ManagementFactory/getRuntimeMXBean))
   (quot (.getProcessCpuTime ^OperatingSystemMXBean (ManagementFactory/getOperatingSystemMXBean)) 1000000)])

(defn -main []
  (let [before (read-clocks)]
    (testing/with-cluster [_]
      (let [after (read-clocks)]
        (apply printf "start-cluster: %d ms, %d ms of CPU%n" (map - after before))
        (apply printf "since the JVM started: %d ms, %d ms of CPU%n" after)
        (flush)))))
