(ns lockstep.function.support
  "Runs functions the way a swap! does: on a linked copy, with state that passes through bytes."
  (:import (clojure.lang Var)
           (lockstep.function CapturedCall LinkedBundle TestServer)
           (lockstep.value TestHandles ValueCodec)))

(set! *warn-on-reflection* true)

(def ^ValueCodec client-codec (.createValueCodec TestServer/ENCODER TestHandles/INSTANCE))

(def ^:private empty-binding-frame
  (let [frame (promise)]
    (.start (Thread. ^Runnable #(deliver frame (Var/getThreadBindingFrame))))
    @frame))

(defn encode-call ^CapturedCall [& values]
  (.encode TestServer/ENCODER (object-array values)))

(defn get-bundle-id [& values]
  (some-> ^CapturedCall (apply encode-call values) .call .bundleId str))

(defn swap-bytes
  "Returns the encoded result of applying the shipped `f` to `state-bytes` and `arguments`."
  ^bytes [state-bytes f & arguments]
  (let [^CapturedCall call (apply encode-call f arguments)
        ^LinkedBundle linked (TestServer/linkCall call)
        decoded (.decodeCall linked (.payload (.call call)))
        [shipped-f & shipped-arguments] (.values decoded)
        codec (.getValueCodec linked)
        caller-frame (Var/getThreadBindingFrame)]
    ;; A server thread has none of the caller's bindings.
    (Var/resetThreadBindingFrame empty-binding-frame)
    (try
      (with-bindings (or (.bindings decoded) {})
        (.encode codec (apply shipped-f (.decode codec state-bytes) shipped-arguments)))
      (finally (Var/resetThreadBindingFrame caller-frame)))))

(defn run-shipped [f state & arguments]
  (.decode client-codec (apply swap-bytes (.encode client-codec state) f arguments)))
