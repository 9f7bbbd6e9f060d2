(ns lockstep.project.handler-timeout
  "A script of ClientThreadsTest: prints how a stuck handler ends once the only client is closed."
  (:require [lockstep.async :as lsa]
            [lockstep.async.fixtures :refer [await-value]]
            [lockstep.core :as ls])
  (:import [java.util.concurrent CompletableFuture]))

(set! *warn-on-reflection* true)

(let [^java.io.Closeable client (ls/connect (first *command-line-args*))
      [started error] (repeatedly promise)
      consumer (lsa/consume (doto (lsa/chan client "tasks" 1) (lsa/put! :task))
                            (fn [_] (deliver started true) (CompletableFuture.))
                            {:timeout-ms 3000 :on-error error})]
  (await-value started)
  (.close client)
  (await-value (.getCompletion consumer))
  (println "error:" (.getName (class @error))))
