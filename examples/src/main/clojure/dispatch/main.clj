(ns dispatch.main
  "A producer and a worker for `dispatch.core`, as two programs. See examples/README.md."
  (:require [clojure.core.async :as a]
            [dispatch.core :as dispatch]
            [lockstep.async :as lsa]
            [lockstep.core :as ls])
  (:import (java.io Closeable)))

(set! *warn-on-reflection* true)

(defn- open-tasks [client]
  (lsa/chan client "tasks" 1024))

(defn produce!
  "Creates `task-count` parcels, and puts one task for each."
  [client task-count]
  (let [tasks (open-tasks client)
        next-id (ls/atom client "next-task-id" 0)
        drivers (mapv #(ls/atom client (str "driver/" %) {:parcel nil :version 0}) (range 10))
        depots (mapv #(ls/ref client (str "depot/" %) {:tyre 1000000}
                              :validator dispatch/valid-stock?)
                     (range 3))]
    (dotimes [_ task-count]
      (let [id (swap! next-id inc)
            [from to] (shuffle depots)]
        (a/>!! tasks {:id id
                      :distance-km (inc (rand-int 100))
                      :parcel (ls/atom client (str "parcel/" id)
                                       {:weight-kg 3 :leg-count 0 :charge 0})
                      :driver (rand-nth drivers)
                      :transfer {:from from :to to :item :tyre :quantity 1}
                      :counted? true})))))

(defn start-worker
  "Dispatches up to 16 tasks at a time until the returned worker is closed."
  ^Closeable [client]
  (let [tasks (open-tasks client)
        counter (ls/atom client "dispatch-count" 0)]
    (lsa/consume tasks
                 (fn [task]
                   (dispatch/dispatch! tasks task)
                   (let [total (dispatch/count-task! counter task)]
                     (locking *out*
                       (println "dispatched task" (:id task) "total" total))))
                 {:concurrency 16})))

(defn -main [& [servers role task-count]]
  (when-not (#{"produce" "work"} role)
    (binding [*out* *err*]
      (println "Usage: dispatch.main SERVERS produce [TASK_COUNT] | dispatch.main SERVERS work"))
    (System/exit 2))
  (with-open [^Closeable client (ls/connect servers)]
    (case role
      "produce" (produce! client (Long/parseLong (or task-count "100")))
      "work" (with-open [_ (start-worker client)]
               @(promise)))))
