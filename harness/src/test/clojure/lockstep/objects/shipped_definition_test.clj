(ns lockstep.objects.shipped-definition-test
  "Shipped code sees the Vars, classes and values that local code sees, and changes none that calls share."
  (:require [clojure.string :as string]
            [clojure.test :refer [are deftest is use-fixtures]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture :refer [catch-error-type client create-atom create-ref]])
  (:import (java.util ArrayList Date)))

(use-fixtures :once fixture/with-client)

(defn- matches-local? [value f] (= (f value) (swap! (create-atom value) f)))

(defmulti normalize-label class)
(defmethod normalize-label String [_] "normalized")

(deftest redefined-built-ins-travel
  (doseq [replacement [#'normalize-label normalize-label {"north" "mapped"} :key]]
    (with-redefs [string/capitalize replacement]
      (is (matches-local? "north" #(string/capitalize %)))))
  (with-redefs [char-escape-string {\a "escaped"}]
    (is (matches-local? \a #(char-escape-string %))))
  (binding [*assert* false *flush-on-newline* false]
    (is (matches-local? nil (fn [_] [*assert* *flush-on-newline*])))))

(deftest the-global-hierarchy-cannot-be-changed
  (are [f] (= :lockstep/function-rejected (catch-error-type (swap! (create-atom ::van) f ::vehicle)))
    derive
    underive
    #(derive %1 %2))
  (is (matches-local? (make-hierarchy) #(-> % (derive ::a ::b) (derive ::b ::c) (underive ::a ::b)))))

(defprotocol Sized (get-size [this]))

(deftest tables-may-hold-the-classes-of-earlier-loads
  (dotimes [load-index 3]
    (let [functions (binding [*ns* (the-ns 'lockstep.objects.shipped-definition-test)]
                      (eval '(do (defrecord Van [capacity])
                                 (extend-type Van Sized (get-size [van] (.-capacity van)))
                                 (derive Van ::vehicle)
                                 (defmulti get-capacity class)
                                 (defmethod get-capacity Van [^Van van] (.-capacity van))
                                 (prefer-method get-capacity Van ::other)
                                 (defmulti get-load (fn [van unit] [(class van) unit]))
                                 (defmethod get-load [Van :kg] [van _] (instance? Van van))
                                 [#(get-capacity (->Van %)) #(get-load (->Van %) :kg) #(get-size (->Van %))
                                  #(isa? (class (->Van %)) ::vehicle)])))]
      (doseq [f functions]
        (is (matches-local? load-index f))))))

(def shared-numbers (long-array [1 2]))
(def shared-list (ArrayList. [1]))

(deftest a-change-to-shared-data-is-refused-even-if-it-is-undone
  (are [f] (= :lockstep/function-rejected (catch-error-type (swap! (create-atom 9) f)))
    #(do (aset ^longs shared-numbers 0 (long %)) (aset ^longs shared-numbers 0 1))
    #(do (aset shared-numbers 0 %) (aset shared-numbers 0 1))
    #(do (aset-long shared-numbers 0 %) (aset-long shared-numbers 0 1))
    #(doseq [n [% 1]] (System/arraycopy (long-array [n]) 0 shared-numbers 0 1))
    #(do (.add ^ArrayList shared-list %) (.remove ^ArrayList shared-list ^Object %)))
  (is (matches-local? 9 #(vec (doto (aclone ^longs shared-numbers) (aset 0 (long %)))))))

(deftest string-join-iterates-once
  (is (matches-local? ["a" "b"] #(let [iterator (.iterator ^Iterable %)]
                                   (String/join "," (reify Iterable (iterator [_] iterator)))))))

(deftest values-keep-their-identity-where-it-shows
  (is (matches-local? [(Boolean. false) false] #(mapv (fn [flag] (if flag :truthy :falsey)) %)))
  (is (matches-local? [(Boolean. true) true] #(mapv true? %)))
  (let [date (Date. 0)]
    (is (matches-local? [(Date. 0) date date] #(mapv (partial identical? (peek %)) %)))))

(def local-stock (ref 0))

(deftest a-body-runs-locally-whatever-it-reaches-first
  (let [attempt-count (atom 0)
        remote-stock (create-ref 0)
        registry (atom remote-stock)]
    (is (= 1 (ls/dosync (swap! attempt-count inc) (alter local-stock inc))))
    (is (= 2 (ls/dosync (swap! attempt-count inc))))
    (is (= "text" (with-out-str (ls/dosync (print (eval "text"))))))
    (are [target] (= :lockstep/function-rejected
                     (catch-error-type (ls/dosync (swap! attempt-count inc) (alter target inc))))
      remote-stock
      @registry)
    (is (= 2 @attempt-count))))

(defrecord Stop [minute]
  Comparable
  (compareTo [_ other] (compare minute (:minute other))))

(deftest a-scan-continues-after-a-value-that-does-not-decode
  (let [define-here #(binding [*ns* (the-ns 'lockstep.objects.shipped-definition-test)] (eval %))]
    (ls/atom client "{scanned}/1" (sorted-set (->Stop 1) (->Stop 2)))
    (doseq [index [0 2]] (ls/atom client (str "{scanned}/" index) index))
    (define-here '(defrecord Stop [minute]))
    (is (= 3 (count (set (map first (ls/scan client "{scanned}/"))))))
    (is (= #{0 :undecodable 2}
           (into #{}
                 (map #(try (let [[_ value] %] value) (catch lockstep.wire.MalformedDataException _ :undecodable)))
                 (ls/scan client "{scanned}/"))))))

(defprotocol Service (lookingAt [this]))

(defrecord HttpServer [listenPort socket]
  java.io.Closeable
  (close [_] (.close ^java.net.ServerSocket socket)))

(defrecord FileWatcher [path] Service (lookingAt [_] (slurp path)))

(defrecord Harbor [listenPort])

(deftest unhinted-interop-is-refused-only-for-the-records-that-it-uses
  (is (matches-local? {"listenPort" "a"} #(.toUpperCase (get % "listenPort"))))
  (is (matches-local? "ab" #(.lookingAt (identity (re-matcher #"a" %)))))
  (is (matches-local? (->Harbor 1) #(.-listenPort %)))
  (let [watcher (create-atom (->FileWatcher "path"))]
    (is (= :lockstep/function-rejected (catch-error-type (swap! watcher #(.lookingAt %)))))))
