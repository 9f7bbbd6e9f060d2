(ns ^:no-doc lockstep.core.printing
  "Makes Clojure's printers show a handle by its kind and name, with no I/O."
  (:require [clojure.pprint :as pprint])
  (:import (clojure.lang MultiFn)
           (lockstep.client.channel RemoteChannel RemoteTopic)
           (lockstep.handle AtomHandle HandlePrinter RefHandle)))

(set! *warn-on-reflection* true)

(doseq [^MultiFn printer [print-method pprint/simple-dispatch pprint/code-dispatch]
        handle-class [AtomHandle RefHandle RemoteChannel RemoteTopic]]
  (.addMethod printer handle-class HandlePrinter/INSTANCE))
