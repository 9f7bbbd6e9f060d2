(ns lockstep.project.direct-linking
  "The script of DirectLinkingTest: prints how operations end that were direct-linked before
  lockstep.async loaded, and after it."
  (:require [clojure.core.async :as a]))

(set! *warn-on-reflection* true)

(defmacro catch-error [form]
  `(try ~form (catch Exception e# (or (:type (ex-data e#)) (ex-message e#)))))

(defn- compile-operations
  "The compiler links an alts! directly only if it has options."
  []
  (binding [*compiler-options* {:direct-linking true}]
    (eval '{:takes [#(catch-error (a/<!! %)) #(a/<!! (a/go (catch-error (a/<! %))))]
            :puts [#(catch-error (a/>!! % :value)) #(a/<!! (a/go (catch-error (a/>! % :value))))]
            :selections [#(catch-error (first (a/alts!! [%] :priority true)))
                         #(a/<!! (a/go (catch-error (first (a/alts! [%] :priority true)))))]})))

(def ^:private early-operations (compile-operations))

(require '[lockstep.async :as lsa] '[lockstep.core :as ls])

(def ^:private late-operations (compile-operations))

(defn- call-each [operations channel]
  (mapv #(% channel) operations))

(let [channel (with-open [^java.io.Closeable client (ls/connect (first *command-line-args*))]
                (let [channel (lsa/auto-ack (lsa/chan client "values" 2))]
                  (prn :early-puts (call-each (:puts early-operations) channel))
                  (run! #(prn :early-selection %) (call-each (:selections early-operations) channel))
                  (prn :early-takes (call-each (:takes early-operations) channel))
                  (prn :late-puts (call-each (:puts late-operations) channel))
                  (prn :late-selections (call-each (:selections late-operations) channel))
                  channel))]
  (prn :late-errors (distinct (call-each (mapcat val late-operations) channel)))
  (require 'clojure.core.async 'lockstep.async.waiting :reload)
  (prn :reloaded-selection (catch-error (a/alts!! [channel])))
  (shutdown-agents))
