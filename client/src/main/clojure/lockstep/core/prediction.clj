(ns ^:no-doc lockstep.core.prediction
  "Expands `lockstep.core/dosync`, and predicts from the source of its body which keys it will use.

  A form is *predictable* if it only selects from, or computes a name from, values that exist before
  the transaction. Its *predictor* is an expression that yields the same value or nil, and that runs
  no application code. The walk enters function calls and the core forms that it knows, and leaves
  any other macro untouched.

  A scope has `:environment` (the macro's &env), `:predictors` (for each local that the body binds,
  its predictor or nil), `:conditional?`, `:hoistable` (see `expand-transaction`) and `:findings`."
  (:import (lockstep.handle Prediction Prediction$Put)))

(set! *warn-on-reflection* true)

(def ^:private scalar-functions
  '#{clojure.core/str clojure.core/name clojure.core/keyword clojure.core/inc clojure.core/dec
     clojure.core/+ clojure.core/- clojure.core/* clojure.core/quot clojure.core/rem
     clojure.core/mod clojure.core/min clojure.core/max clojure.core/long clojure.core/hash})

(defn- local? [{:keys [environment predictors]} form]
  (or (contains? predictors form) (contains? environment form)))

(defn- resolve-var [scope form]
  (when (and (symbol? form) (not (local? scope form)))
    (let [resolved (try (resolve form) (catch ClassNotFoundException _ nil))]
      (when (var? resolved)
        resolved))))

(defn- resolve-name [scope form]
  (some-> (resolve-var scope form) symbol))

(declare find-predictor)

(defn- find-symbol-predictor [{:keys [environment predictors] :as scope} form]
  (cond
    (contains? predictors form) (predictors form)
    (contains? environment form) (with-meta form nil)
    :else (when-let [^clojure.lang.Var v (resolve-var scope form)]
            (when-not (or (.isMacro v) (.isDynamic v) (fn? (.getRawRoot v)))
              (with-meta form nil)))))

(defn- create-selection
  "Returns the predictor that applies the static `method` to a collection and a key."
  [method collection key]
  (when (and collection key)
    (with-meta (list method `(identity ~collection) `(identity ~key))
      {::root (if (symbol? collection) collection (::root (meta collection)))
       ::reference? true})))

(defn- find-call-predictor [scope [head & arguments]]
  (let [head-name (resolve-name scope head)
        argument-count (count arguments)
        predict #(find-predictor scope (nth arguments %))
        look-up (partial create-selection `Prediction/lookUp)]
    (cond
      (scalar-functions head-name)
      (let [predictors (mapv predict (range argument-count))]
        (when (every? some? predictors)
          `(Prediction/compute ~head-name ~predictors)))

      (and ('#{lockstep.core/atom lockstep.core/ref} head-name) (>= argument-count 2))
      (let [client (predict 0) object-name (predict 1)]
        (when (and client object-name)
          (with-meta `(Prediction/createHandle (identity ~client) (identity ~object-name)
                                               ~(= head-name 'lockstep.core/ref))
            {::reference? true})))

      :else
      (case [head-name argument-count]
        [clojure.core/get 2] (look-up (predict 0) (predict 1))
        [clojure.core/nth 2] (create-selection `Prediction/getNth (predict 0) (predict 1))
        [clojure.core/first 1] (create-selection `Prediction/getNth (predict 0) 0)
        [clojure.core/second 1] (create-selection `Prediction/getNth (predict 0) 1)
        [clojure.core/get-in 2] (let [path (second arguments)]
                                  (when (and (vector? path) (seq path))
                                    (reduce look-up (predict 0)
                                            (map #(find-predictor scope %) path))))
        (when (= argument-count 1)
          (if (keyword? head)
            (look-up (predict 0) head)
            (create-selection `Prediction/invoke (find-predictor scope head) (predict 0))))))))

(defn- find-predictor
  "Returns the predictor of `form`, or nil."
  [scope form]
  (cond
    (or (keyword? form) (string? form) (int? form) (char? form)) form
    (symbol? form) (find-symbol-predictor scope form)
    (and (seq? form) (seq form))
    (if ('#{clojure.core/-> clojure.core/->>} (resolve-name scope (first form)))
      (find-predictor scope (macroexpand-1 form))
      (find-call-predictor scope form))))

(defn- record-finding! [scope category finding]
  (vswap! (:findings scope) update category (fnil conj []) finding))

(defn- find-symbols [form]
  (filter symbol? (tree-seq coll? seq form)))

(defn- find-bound-names
  "Returns exactly the locals that `pattern` binds. A further name could hide a macro from the walk."
  [pattern]
  (try (take-nth 2 (destructure [pattern nil]))
       ;; The expansion of `let` reports an invalid pattern.
       (catch Exception _ nil)))

(defn- bind-pattern
  "Returns `scope` with the locals that the destructuring `pattern` binds to `predictor`."
  [scope pattern predictor]
  (let [bound-names (find-bound-names pattern)
        predictors (cond
                     (symbol? pattern) {pattern predictor}

                     (and (vector? pattern) (every? symbol? pattern) (not-any? #{'&} pattern))
                     (into {} (map-indexed
                               #(vector %2 (create-selection `Prediction/getNth predictor %1))
                               pattern))

                     (and (map? pattern) (every? #{:keys :as} (keys pattern)))
                     (into {} (for [element (:keys pattern)]
                                [(symbol (name element))
                                 (create-selection `Prediction/lookUp predictor
                                                   (keyword element))])))]
    (doseq [element-predictor (vals predictors) :when (::reference? (meta element-predictor))]
      (record-finding! scope :keys element-predictor))
    (update scope :predictors merge (zipmap bound-names (repeat nil)) predictors)))

(declare walk-form)

(defn- walk-forms [scope forms]
  (mapv #(walk-form scope %) forms))

(defn- walk-let [scope [head bindings & body] conditional?]
  (let [[body-scope walked-bindings]
        (reduce (fn [[scope walked] [pattern expression]]
                  (let [walked-expression (walk-form scope expression)]
                    [(bind-pattern scope pattern (find-predictor scope expression))
                     (conj walked pattern walked-expression)]))
                [scope []]
                (partition 2 bindings))]
    (list* head (with-meta walked-bindings (meta bindings))
           (walk-forms (cond-> body-scope conditional? (assoc :conditional? true)) body))))

(defn- record-put!
  "A reservation waits while the channel is full, so only a certain put is predicted."
  [scope [head channel _ & options]]
  (when-let [target (and (= 'lockstep.async/put! (resolve-name scope head)) (find-predictor scope channel))]
    (let [key-form (if (map? (first options))
                     (:key (first options))
                     (some (fn [[option form]] (when (= :key option) form)) (partition 2 options)))
          key-predictor (find-predictor scope key-form)
          certain? (not (:conditional? scope))]
      (cond
        key-predictor (record-finding! scope :puts `(Prediction$Put. (identity ~target) (identity ~key-predictor) ~certain?))
        certain? (record-finding! scope :puts target)))))

(defn- walk-list [scope [head & arguments :as form]]
  (let [head-name (if (special-symbol? head) head (resolve-name scope head))
        bindings? (and (vector? (first arguments)) (even? (count (first arguments))))]
    (case head-name
      (clojure.core/-> clojure.core/->>) (walk-form scope (macroexpand-1 form))
      clojure.core/let (if bindings? (walk-let scope form false) form)
      clojure.core/when-let (if bindings? (walk-let scope form true) form)
      (do lockstep.core/dosync) (list* head (walk-forms scope arguments))

      (if clojure.core/if-not clojure.core/when clojure.core/when-not clojure.core/cond
          clojure.core/and clojure.core/or)
      (list* head (concat (walk-forms scope (take 1 arguments))
                          (walk-forms (assoc scope :conditional? true) (rest arguments))))

      (if (or (keyword? head)
              (local? scope head)
              (when-let [v (resolve-var scope head)] (not (:macro (meta v)))))
        (do (record-put! scope form)
            (list* head (walk-forms scope arguments)))
        form))))

(defn- hoist-selection
  "Returns a form that uses the handle that `predictor` selected, if it found one."
  [scope form predictor root]
  (let [handle (gensym "handle")]
    (record-finding! scope :hoisted {:root root :handle handle :predictor predictor})
    (letfn [(rename [element]
              (cond (= element root) ((:hoistable scope) root)
                    (seq? element) (with-meta (apply list (map rename element)) (meta element))
                    (vector? element) (mapv rename element)
                    :else element))]
      `(or ~handle ~(rename form)))))

(defn- walk-form
  "Records the findings in `form`, and returns it with its hoistable selections replaced."
  [scope form]
  (cond
    (vector? form) (with-meta (walk-forms scope form) (meta form))

    ;; A replaced element could change the order of evaluation, so nothing is hoisted.
    (or (set? form) (and (map? form) (not (record? form))))
    (do (walk-forms (assoc scope :hoistable {}) form) form)

    (and (seq? form) (seq form))
    (let [predictor (find-predictor scope form)
          root (::root (meta predictor))
          selects-from-local? (and (contains? (:environment scope) root)
                                   (not (contains? (:predictors scope) root))
                                   (= 1 (count (filter #{root} (find-symbols form)))))
          walked (do (when (::reference? (meta predictor))
                       (record-finding! scope :keys predictor))
                     (when selects-from-local?
                       (record-finding! scope :roots root))
                     (cond
                       (and selects-from-local? (contains? (:hoistable scope) root))
                       (hoist-selection scope form predictor root)

                       root form
                       :else (walk-list scope form)))]
      (if (seq? walked) (vary-meta walked merge (meta form)) walked))

    :else form))

(defn- walk-body [environment body hoistable]
  (let [findings (volatile! {})
        scope {:environment environment :predictors {} :hoistable hoistable :findings findings}
        walked-body (walk-forms scope body)]
    (assoc @findings :body walked-body)))

(defn expand-transaction
  "Returns a form that calls `runner` with `body` as a function, and with its prediction.

  A local is *hoistable* if the body only selects from it, as in `(alter (depots index) inc)`. Those
  selections run before the transaction. If each finds a handle, the function captures the handles
  and not the collection, which is then neither encoded nor sent."
  [runner environment body]
  (let [use-counts (frequencies (find-symbols body))
        hoistable (into {} (for [[root selection-count]
                                 (frequencies (:roots (walk-body environment body {})))
                                 :when (= selection-count (use-counts root))]
                             [root (gensym root)]))
        {:keys [body hoisted puts] key-predictors :keys} (walk-body environment body hoistable)]
    `(let [~@(mapcat (fn [{:keys [handle predictor]}]
                       [handle `(Prediction/filterReference ~predictor)])
                     hoisted)
           ~@(mapcat (fn [[root selections]]
                       [(hoistable root) `(when-not (and ~@(map :handle selections)) ~root)])
                     (group-by :root hoisted))]
       (~runner (fn [] ~@body)
                ~(when (or key-predictors puts)
                   `(Prediction. ~(vec (distinct key-predictors))
                                 ~(vec (distinct puts))))))))
