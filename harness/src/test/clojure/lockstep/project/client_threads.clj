(ns lockstep.project.client-threads
  "The script of ClientThreadsTest: prints the threads that a client has added to this JVM.")

(set! *warn-on-reflection* true)

(defn- list-threads []
  (set (keys (Thread/getAllStackTraces))))

(def ^:private initial-threads (list-threads))

(defn- list-new-thread-names []
  (vec (sort (map #(.getName ^Thread %) (remove initial-threads (list-threads))))))

(require '[clojure.core.async :as a] '[lockstep.async :as lsa] '[lockstep.core :as ls])

(println "after loading:" (list-new-thread-names))

(let [[servers credential-file] *command-line-args*]
  (with-open [^java.io.Closeable client (ls/connect servers {:tls credential-file})]
    (let [total (ls/atom client "total" 0)
          tasks (lsa/chan client "tasks" 8)
          change (promise)]
      (add-watch total :key (fn [_ _ _ value] (deliver change value)))
      ;; Closing the client must also end this consumer and the watch.
      (lsa/consume tasks (fn [task] (ls/dosync (lsa/ack! tasks task) (swap! total + task))))
      (a/>!! tasks 5)
      @change
      @(ls/swap-async! total #(* 2 %))
      (println "while open:" (list-new-thread-names)))))

;; Shorter than the 60 s after which an executor that was never shut down ends its idle threads.
(let [deadline (+ (System/nanoTime) (* 30 1000000000))]
  (while (and (seq (list-new-thread-names)) (< (System/nanoTime) deadline))
    (Thread/sleep 50)))

(println "after closing:" (list-new-thread-names))
