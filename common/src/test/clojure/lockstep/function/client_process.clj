(ns lockstep.function.client-process
  "A client in its own JVM. It writes the call of each corpus case, with its local result, to a file."
  (:require [clojure.java.io :as io]
            [lockstep.function.support :refer [client-codec encode-call]])
  (:import (lockstep.function CapturedCall TestServer)))

(set! *warn-on-reflection* true)

(defn -main [output-file gensym-offset & [compile-path]]
  (.startWarmUp TestServer/ENCODER)
  (dotimes [_ (parse-long gensym-offset)]
    (gensym)
    (System/identityHashCode (Object.)))
  (if compile-path
    (binding [*compile-path* compile-path] (compile 'lockstep.function.corpus))
    (require 'lockstep.function.corpus))
  (let [cases (for [[case-name f state & arguments] ((resolve 'lockstep.function.corpus/create-cases))
                    :let [^CapturedCall call (apply encode-call f (.encode client-codec state) arguments)]]
                [case-name (.bundle call) (.payload (.call call)) (.encode client-codec (apply f state arguments))])]
    (io/copy (.encode client-codec cases) (io/file output-file)))
  ;; Libraries read every manifest on the class path, which now has the agent's deleted jar.
  (run! slurp (enumeration-seq (ClassLoader/getSystemResources "META-INF/MANIFEST.MF")))
  ;; Like SIGKILL, this runs no shutdown hook.
  (.halt (Runtime/getRuntime) 0))
