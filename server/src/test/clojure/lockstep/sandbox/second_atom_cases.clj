(ns lockstep.sandbox.second-atom-cases
  "The functions of SecondAtomTest.")

(defn create-loop
  "The loop takes much of a call's steps, and uses no handle. The read after it shows that it ended."
  [other]
  (fn [value]
    (when (= value @other)
      (dotimes [_ 10000000]))
    @other))

(defn create-validator [other]
  (fn [value] (or (zero? value) (reset! other value))))
