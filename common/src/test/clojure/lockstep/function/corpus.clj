(ns lockstep.function.corpus
  "Functions as people write them. Each case is a name, a function, a state and arguments."
  (:require [clojure.data :as data]
            [clojure.math :as math]
            [clojure.set :as set]
            [clojure.string :as string]
            [clojure.walk :as walk]
            [clojure.zip :as zip]))

(def tax-rate 1/5)
(def prices {:tyre 80 :bolt 1})
(def lookup-table (long-array [10 20 30]))
(def squares (delay (mapv #(* % %) (range 5))))
(def missing (Object.))
(def ^:dynamic *discount* 0)
(def by-length (sorted-set-by #(compare [(count %1) %1] [(count %2) %2]) "ccc" "a" "bb"))

(defn- add-tax [amount] (* amount (inc tax-rate)))
(defn compute-total [cart] (add-tax (reduce-kv #(+ %1 (* %3 (prices %2))) 0 cart)))
(defn apply-discount [price] (- price *discount*))
(defn compute-hypotenuse ^double [^double a ^double b] (Math/sqrt (+ (* a a) (* b b))))
(defn format-options [x & {:keys [prefix] :or {prefix "#"}}] (str prefix x))
(defn missing? [x] (identical? x missing))

(declare is-odd)
(defn is-even [n] (or (zero? n) (is-odd (dec n))))
(defn is-odd [n] (and (pos? n) (is-even (dec n))))

(defprotocol Shape
  (get-area [shape])
  (scale-by [shape] [shape factor]))

(defprotocol Lifecycle
  (start! [component]))

(defprotocol Labeled
  :extend-via-metadata true
  (get-label [x]))

(defrecord Square [side]
  Shape
  (get-area [_] (* side side))
  (scale-by [this] (scale-by this 2))
  (scale-by [this factor] (update this :side * factor))
  Lifecycle
  (start! [_] (spit "log" "unreachable, so it does not make the record unshippable")))

(defrecord Circle [^double radius])
(defrecord Point [x y])
(defrecord Money [cents]
  Object
  (toString [_] (str "$" (/ cents 100.0))))

(deftype Interval [low high]
  Shape
  (get-area [_] (- high low)))

(extend-protocol Shape
  Circle (get-area [circle] (* 3 (:radius circle) (:radius circle)))
  Number (get-area [n] n)
  nil (get-area [_] 0))

(extend-protocol Labeled
  Object (get-label [_] :unlabeled))

(derive ::truck ::vehicle)
(derive ::truck ::asset)
(defmulti describe-item :kind)
(defmethod describe-item ::vehicle [_] :drives)
(defmethod describe-item ::asset [_] :depreciates)
(defmethod describe-item :default [item] (count item))
(prefer-method describe-item ::vehicle ::asset)

(defmulti classify-value class)
(defmethod classify-value Point [_] :point)
(defmethod classify-value Number [_] :number)

(defn create-cases []
  (let [amount 4, item :tyre, ratio 0.5, zeta "z", alpha [1 2], unboxed (long (count alpha))]
    [["built-in function" inc 1]
     ["built-in arguments" update {:k 1} :k + 1]
     ["built-in defined in a let" inst-ms #inst "2020-01-01"]
     ["keyword" :a {:a 1}]
     ["set" #{1 2} 1]
     ["Var" #'compute-total {:tyre 1}]
     ["built-in Var" #'inc 1]
     ["captured locals" #(assoc % item amount :r ratio :z zeta :a alpha :u (inc unboxed)) {}]
     ["nested closures" (fn [xs] (mapv (fn [x] (mapv #(str zeta x % item amount) alpha)) xs)) [1 2]]
     ["helpers and Vars" compute-total {:tyre 2 :bolt 5}]
     ["mutual recursion" is-even 11]
     ["named recursion" (fn factorial [n] (if (zero? n) 1 (*' n (factorial (dec n))))) 25]
     ["comp" (comp str inc -) 3]
     ["long comp" (comp inc inc inc inc dec) 3]
     ["partial" (partial + 1 2 3 4) 3]
     ["fnil" update {} :n (fnil inc 0)]
     ["juxt" (juxt inc dec - str) 3]
     ["complement" (complement nil?) 3]
     ["constantly" (constantly alpha) 3]
     ["every-pred" (every-pred pos? odd?) 3]
     ["some-fn" (some-fn :a :b) {:b 2}]
     ["captured transducer" (let [xf (comp (map inc) (filter odd?) (take 2) (partition-all 1) cat (distinct))]
                              #(into [] xf %)) (range 9)]
     ["destructuring" (fn [{:keys [a] [b & more] :v :as all}] [a b more (count all)]) {:a 1 :v [2 3 4]}]
     ["keyword arguments" #(format-options % :prefix zeta) 1]
     ["for" #(for [x % y alpha :when (not= x y) :let [sum (+ x y amount)]] sum) [1 2 3]]
     ["lazy-seq" (fn [n] (take n ((fn step [a b] (lazy-seq (cons a (step b (+ a b))))) 0 1))) 10]
     ["case" #(case % :a 1 ("x" "y") 2 [1 2] 3 sym 4 5) 'sym]
     ["try" #(inc (try (/ amount %) (catch ArithmeticException _ -1) (finally (str zeta)))) 0]
     ["loop" #(loop [i 0 sum 0.0] (if (< i (long %)) (recur (inc i) (+ sum ratio)) sum)) 5]
     ["primitive hints" #(compute-hypotenuse % 4.0) 3.0]
     ["function metadata" (with-meta inc {:a 1}) 1]
     ["metadata literal" (let [f ^{:n amount} (fn [] zeta)] (fn [_] [(f) (:n (meta f))])) 1]
     ["letfn inside" #(letfn [(a [n] (if (pos? n) (b (dec n)) zeta)) (b [n] (if (odd? n) (c n) (a n)))
                              (c [n] (if (> n amount) (b (dec n)) (a n)))]
                        (a %)) 9]
     ["captured letfn cycle" (letfn [(ping [n] (if (zero? n) item (pong (dec n))))
                                     (pong [n] (if (zero? n) zeta (ping (dec n))))]
                               ping) 5]
     ["clojure.string" #(string/replace (string/upper-case (string/join "," %)) #"A(?i)b" "-") ["ab" "c"]]
     ["clojure.set" set/union #{1} #{2}]
     ["clojure.walk" (partial walk/postwalk #(if (number? %) (inc %) %)) {:a [1 {:b 2}]}]
     ["clojure.math" #(math/floor-div % 2) 7]
     ["clojure.zip" #(-> % zip/vector-zip zip/down zip/right (zip/edit inc) zip/root) [1 2]]
     ["clojure.data" data/diff {:a 1 :b [1 2]} {:a 1 :b [1 3]}]
     ["hinted interop" #(.substring ^String % 1) "abc"]
     ["unhinted interop" #(.length %) "abc"]
     ["unhinted static call" #(Math/abs %) -3]
     ["array in a Var" #(aget ^longs lookup-table %) 1]
     ["delay in a Var" #(nth @squares %) 3]
     ["sentinel" (let [default missing] #(missing? (get % :a default))) {}]
     ["function identity" (let [f compute-total] (fn [_] (= f compute-total))) nil]
     ["binding inside" #(binding [*discount* amount] (apply-discount %)) 10]
     ["record constructors" (fn [x] [(->Point x 1) (map->Point {:x x :z 3}) (Point. x x)]) 5]
     ["record keyword access" #(+ (:x %) (.-y ^Point %)) (->Point 1 2)]
     ["unhinted record field" #(.-y %) (->Point 1 2)]
     ["unhinted record method" #(.get_area %) (->Square 3)]
     ["list" #(map list % %) [1 2]]
     ["record without its class" assoc (->Point 1 2) :x 3 :z 4]
     ["dissoc of a record field" dissoc (->Point 1 2) :x]
     ["record properties" (juxt record? hash pr-str str seq count keys) (assoc (->Point 1 2) :z 3)]
     ["record equality" #(vector (= % {:x 1 :y 2}) (= {:x 1 :y 2} %) (= % %2)) (->Point 1 2) (->Point 1 2)]
     ["record conj" #(merge (conj % [:a 1]) {:x 5} nil) (->Point 1 2)]
     ["record toString" (let [price (->Money 150)] #(str % price)) "costs "]
     ["protocol on state" #(mapv (fn [shape] (get-area shape)) %) [(->Square 2) (->Circle 1.0) 7 nil]]
     ["protocol as a value" #(mapv get-area %) [(->Square 2) (->Circle 1.0) 7 nil]]
     ["protocol as the function" scale-by (->Square 2)]
     ["protocol by metadata" #(vector (get-label %) (get-label (with-meta % {`get-label count}))) [1]]
     ["satisfies?" #(mapv (partial satisfies? Shape) %) [(->Square 2) 1 "s"]]
     ["missing implementation" #(try (get-area %) (catch IllegalArgumentException e (ex-message e))) "s"]
     ["reify inside" #(get-area (reify Shape (get-area [_] (* % amount ratio)))) 3]
     ["captured reify" (let [shape (reify Shape (get-area [_] amount))] #(+ % (get-area shape))) 3]
     ["deftype" (let [interval (->Interval 1 5)] #(+ (get-area interval) (get-area (Interval. 0 %)))) 3]
     ["multimethod" #(mapv describe-item %) [{:kind ::truck} {:kind ::asset} {:kind :other}]]
     ["multimethod as the function" describe-item {:kind ::truck}]
     ["multimethod on class" #(mapv classify-value %) [(->Point 1 2) 1]]
     ["global hierarchy" #(vector (isa? % ::vehicle) (parents %) (descendants ::asset)) ::truck]
     ["sorted set in a Var" #(vec (conj by-length %)) "b"]
     ["sorted map created" #(into (sorted-map-by (fn [a b] (compare (mod a amount) (mod b amount)))) %) {3 :a 5 :b}]
     ["built-in comparator" #(keys (assoc % 2 :x)) (sorted-map-by > 1 :a 3 :b)]
     ["comparator in state" #(vec (conj % "zz")) by-length]
     ["ex-info" #(try (throw (ex-info zeta {:n %})) (catch Exception e (ex-data e))) 1]]))
