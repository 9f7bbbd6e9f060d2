(ns lockstep.sandbox.built-in-cases
  "A call of every allowed built-in Var. Arguments come from a search over sample values, or from
  `examples` where the samples do not fit or the result is not comparable."
  (:require [clojure.core.protocols]
            [clojure.math]
            [clojure.set]
            [clojure.string]
            [clojure.walk]))

(def namespaces
  '[clojure.core clojure.core.protocols clojure.math clojure.set clojure.string clojure.walk])

(defn list-public-names
  "Returns the qualified names of the public Vars. Macros expand in the client, and are left out."
  []
  (for [namespace-name namespaces
        [_ variable] (ns-publics namespace-name)
        :when (not (:macro (meta variable)))]
    (str (symbol variable))))

(def ^:dynamic *setting* 0)
(defprotocol Sized (size [value]))
(extend-protocol Sized String (size [text] (count text)))
(defmulti describe identity)
(defmethod describe 1 [_] :one)

(def sample-sources
  "Functions that create the samples, so that each call gets fresh mutable ones."
  [(fn [] 1) (fn [] inc) (fn [] [3 1 2]) (fn [] {:a 1}) (fn [] "a b") (fn [] :a) (fn [] #{{:a 1}})
   (fn [] +) (fn [] [:a]) (fn [] #"a") (fn [] (atom 1)) (fn [] (transient [1]))
   (fn [] (long-array [1 2])) (fn [] 1/2) (fn [] Long) (fn [] 'a)])

(defn normalize
  "Returns a finite printed form of `result` without identity hashes."
  [result]
  (binding [*print-length* 10 *print-level* 5]
    (-> (pr-str (if (fn? result) :function result))
        (clojure.string/replace #"0x[0-9a-f]+|@[0-9a-f]+|shipped\.|_+\d+" ""))))

(defn call-with-samples [function sample-indexes]
  (normalize (apply function (map #((sample-sources %)) sample-indexes))))

(def examples
  "Functions that take the built-in function, by its name."
  {"->Eduction" (fn [f] (vec (f (map inc) [1])))
   "accessor" (fn [f] (let [basis (create-struct :a)] ((f basis :a) (struct basis 1))))
   "alter" (fn [f] (dosync (f (ref 1) inc)))
   "alter-meta!" (fn [f] (f (atom 1) assoc :a 1))
   "aset-boolean" (fn [f] (f (boolean-array 1) 0 true))
   "aset-byte" (fn [f] (f (byte-array 1) 0 1))
   "aset-char" (fn [f] (f (char-array 1) 0 \a))
   "aset-double" (fn [f] (f (double-array 1) 0 1))
   "aset-float" (fn [f] (f (float-array 1) 0 1))
   "booleans" (fn [f] (vec (f (boolean-array 1))))
   "bound?" (fn [f] (f #'*setting*))
   "bytes" (fn [f] (vec (f (byte-array 1))))
   "chars" (fn [f] (vec (f (char-array 1))))
   "chunk" (fn [f] (count (f (chunk-buffer 1))))
   "chunk-append" (fn [f] (f (chunk-buffer 1) 1))
   "chunk-cons" (fn [f] (f (chunk-first (seq [1])) nil))
   "chunk-first" (fn [f] (count (f (seq [1]))))
   "chunk-next" (fn [f] (f (seq [1])))
   "chunk-rest" (fn [f] (f (seq [1])))
   "commute" (fn [f] (dosync (f (ref 1) inc)))
   "derive" (fn [f] (f (make-hierarchy) ::a ::b))
   "disj!" (fn [f] (persistent! (f (transient #{1}) 1)))
   "dissoc!" (fn [f] (persistent! (f (transient {:a 1}) :a)))
   "doubles" (fn [f] (vec (f (double-array 1))))
   "eduction" (fn [f] (vec (f (map inc) [1])))
   "ensure" (fn [f] (dosync (f (ref 1))))
   "enumeration-seq" (fn [f] (f (reify java.util.Enumeration (hasMoreElements [_] false))))
   "ex-info" (fn [f] (ex-data (f "text" {:a 1})))
   "extenders" (fn [f] (f Sized))
   "extends?" (fn [f] (f Sized String))
   "floats" (fn [f] (vec (f (float-array 1))))
   "gensym" (fn [f] (symbol? (f)))
   "get-method" (fn [f] ((f describe 1) 1))
   "get-thread-bindings" (fn [f] (binding [*setting* 1] (get (f) #'*setting*)))
   "inst-ms" (fn [f] (f (java.util.Date. 1)))
   "inst-ms*" (fn [f] (f (java.util.Date. 1)))
   "ints" (fn [f] (vec (f (int-array 1))))
   "iteration" (fn [f] (vec (f inc :initk 0 :somef #(< % 3))))
   "iterator-seq" (fn [f] (f (.iterator [1])))
   "key" (fn [f] (f (first {:a 1})))
   "methods" (fn [f] (keys (f describe)))
   "pop-thread-bindings" (fn [f] (push-thread-bindings {#'*setting* 1}) (f) *setting*)
   "prefers" (fn [f] (f describe))
   "print-ctor" (fn [f] (with-out-str (f 1 print-method *out*)))
   "print-dup" (fn [f] (with-out-str (f {:a 1} *out*)))
   "print-method" (fn [f] (with-out-str (f {:a 1} *out*)))
   "print-simple" (fn [f] (with-out-str (f 1 *out*)))
   "push-thread-bindings" (fn [f] (f {#'*setting* 1}) (try *setting* (finally (pop-thread-bindings))))
   "rand" (fn [f] (< (f) 1))
   "rand-nth" (fn [f] (f [1]))
   "random-sample" (fn [f] (f 1 [1 2]))
   "random-uuid" (fn [f] (uuid? (f)))
   "re-groups" (fn [f] (f (doto (re-matcher #"(a)" "a") re-find)))
   "reader-conditional" (fn [f] (f '(:clj 1) false))
   "realized?" (fn [f] (f (delay 1)))
   "ref-history-count" (fn [f] (f (ref 1)))
   "ref-max-history" (fn [f] (f (ref 1)))
   "ref-min-history" (fn [f] (f (ref 1)))
   "ref-set" (fn [f] (dosync (f (ref 1) 2)))
   "rsubseq" (fn [f] (f (sorted-set 1 2 3) > 1))
   "satisfies?" (fn [f] [(f Sized "text") (f Sized 1)])
   "shorts" (fn [f] (vec (f (short-array 1))))
   "shuffle" (fn [f] (sort (f [1 2 3])))
   "sorted-map" (fn [f] (f 2 :b 1 :a))
   "sorted-map-by" (fn [f] (f > 1 :a 2 :b))
   "struct" (fn [f] (f (create-struct :a) 1))
   "struct-map" (fn [f] (f (create-struct :a) :a 1))
   "subseq" (fn [f] (f (sorted-set 1 2 3) > 1))
   "StackTraceElement->vec" (fn [f] (count (f (first (.getStackTrace (Exception.))))))
   "thread-bound?" (fn [f] (f #'*setting*))
   "Throwable->map" (fn [f] (:cause (f (ex-info "text" {}))))
   "transduce" (fn [f] (f (map inc) + [1 2]))
   "underive" (fn [f] (f (derive (make-hierarchy) ::a ::b) ::a ::b))
   "update-in" (fn [f] (f {:a {:b 1}} [:a :b] + 2))
   "val" (fn [f] (f (first {:a 1})))
   "var-get" (fn [f] (f #'*setting*))
   "var-set" (fn [f] (binding [*setting* 1] (f #'*setting* 2)))
   "vector-of" (fn [f] (conj (f :long 1) 2))
   "vreset!" (fn [f] (f (volatile! 1) 2))
   "with-bindings*" (fn [f] (f {#'*setting* 1} (fn [] *setting*)))
   "clojure.core.protocols/iterator-reduce!" (fn [f] (f (.iterator [1 2]) + 0))
   "clojure.math/random" (fn [f] (< (f) 1))})

(defn- list-index-tuples [length]
  (if (zero? length)
    [[]]
    (for [tuple (list-index-tuples (dec length))
          index (range (count sample-sources))]
      (conj tuple index))))

(defn- find-sample-calls
  "Returns, for each arity, a tuple of sample indexes with which `variable` returns normally."
  [variable]
  (vec (for [arity (distinct (map #(count (remove #{'&} %)) (:arglists (meta variable) [[] [0] [0 0]])))
             :when (< arity 4)
             tuple (take 1 (filter #(try (with-out-str (call-with-samples @variable %))
                                         (catch Exception _ false)
                                         (catch AssertionError _ false))
                                   (list-index-tuples arity)))]
         tuple)))

(defn create-case
  "Returns a function that uses the Var `qualified-name`, or nil if no arguments for it are known."
  [qualified-name]
  (let [variable (find-var (symbol qualified-name))
        example (examples (clojure.string/replace qualified-name "clojure.core/" ""))]
    (cond
      example (fn [] (normalize (example @variable)))
      (not (fn? @variable)) (fn [] (var? variable))
      :else (when-let [tuples (not-empty (find-sample-calls variable))]
              (fn []
                (let [results (volatile! nil)
                      output (with-out-str
                               (vreset! results (mapv #(call-with-samples @variable %) tuples)))]
                  [@results (normalize output)]))))))
