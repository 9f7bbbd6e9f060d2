(ns lockstep.objects.lifecycle-test
  "Scans, TTLs and the replacement of validators."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [are deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type client create-atom create-ref generate-name wait-until]]))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(def ^:private day-ms 86400000)

(defn- create-atoms
  "Returns a map from each new atom to its value."
  [prefix atom-count]
  (->> (mapv #(ls/atom-async client (str prefix %) %) (range atom-count))
       (into {} (map-indexed (fn [index handle] [@handle index])))))

(defn- absent? [handle]
  (= :lockstep/not-found (catch-error-type @handle)))

(deftest scan-by-prefix
  (let [expected (assoc (create-atoms "scan/é/" 300) (ls/ref client "scan/é/" {:a 1}) {:a 1})
        found (ls/scan client "scan/é/")]
    (ls/atom client "scan/é" 0)
    (lsa/chan client "scan/é/channel")
    (is (= expected (into {} found)))
    (is (= 301 (count (seq found))))
    (is (= 2 (count (into [] (take 2) found))))
    (is (= expected (select-keys (into {} (ls/scan client "")) (keys expected))))
    (is (empty? (ls/scan client "scan/absent"))))
  (are [name-prefix prefix] (= (create-atoms name-prefix 20) (into {} (ls/scan client prefix)))
    "{tag}/" "{tag}"
    "{open}/" "{op"
    "{}/" "{}")
  (are [prefix] (thrown? IllegalArgumentException (ls/scan client prefix))
    nil
    (apply str (repeat 513 "x")))
  (is (= :lockstep/function-rejected (catch-error-type (ls/dosync (vec (ls/scan client "a")))))))

(deftest objects-expire
  (let [existing (ls/atom client "existing" 1)
        cleared (create-atom 1)
        recreated (create-atom 1)]
    (ls/atom client "existing" 2 :ttl-ms 1)
    (ls/dosync (ls/set-ttl! cleared 1)
               (ls/set-ttl! cleared nil)
               (ls/set-ttl! recreated 1)
               (ls/delete! recreated)
               (ls/create! recreated 2))
    (let [handles [(create-atom 1 :ttl-ms 50)
                   (create-ref 1 :ttl-ms 50)
                   @(ls/atom-async client (generate-name) 1 {:ttl-ms 50})
                   (ls/dosync (doto (ls/ref client "in-transaction") (ls/create! 1 :ttl-ms 50)))
                   (doto (create-atom 1 :ttl-ms day-ms) (ls/set-ttl! 50))]]
      (is (wait-until #(every? absent? handles)))
      (is (= [1 1 2] (map deref [existing cleared recreated])))
      (is (= :lockstep/not-found (catch-error-type (ls/set-ttl! (first handles) 1)))))))

(deftest channels-expire
  (doseq [channel [(lsa/chan client (generate-name) :ttl-ms 50)
                   (lsa/chan client (generate-name) 1 {:ttl-ms 50})
                   (lsa/chan client (generate-name) 1 (map inc) nil :ttl-ms 50)
                   (lsa/promise-chan client (generate-name) :ttl-ms 50)
                   (doto (lsa/chan client (generate-name) 1) (ls/set-ttl! 50))]]
    (is (= [nil channel] (a/alts!! [channel (a/timeout 60000)])))))

(deftest invalid-ttls
  (let [handle (create-atom 1)]
    (doseq [ttl-ms [0 -1 1.5 "1" Long/MAX_VALUE]]
      (testing (pr-str ttl-ms)
        (are [form] (thrown-with-msg? IllegalArgumentException #"TTL" form)
          (ls/set-ttl! handle ttl-ms)
          (ls/dosync (ls/set-ttl! handle ttl-ms))
          (ls/atom client "invalid-ttl" 1 :ttl-ms ttl-ms)
          (lsa/chan client "invalid-ttl" 1 :ttl-ms ttl-ms)))))
  (is (absent? (ls/atom client "invalid-ttl")))
  (is (thrown-with-msg? IllegalArgumentException #":ttl$" (lsa/chan client "invalid-ttl" 1 :ttl 1))))

(deftest validators-are-replaced-by-prefix
  (create-atoms "deploy/" 600)
  (let [outside (ls/atom client "deploy" 1000)
        accepted (ls/atom client "deploy/599")
        rejected (doto (ls/atom client "deploy/0") (set-validator! even?))
        result (ls/set-validators! client "deploy/" #(>= % 150))]
    (is (= {:replaced-count 450 :rejected-count 150} (dissoc result :rejections)))
    (is (= {IllegalStateException 100} (frequencies (map class (vals (:rejections result))))))
    (is (every? #(< @% 150) (keys (:rejections result))))
    (is (thrown? IllegalStateException (reset! accepted 2)))
    (is (thrown? IllegalStateException (reset! rejected 151)))
    (is (= [2 2] [(reset! rejected 2) (reset! outside 2)]))
    (is (= :lockstep/function-rejected
           (catch-error-type (ls/set-validators! client "deploy/" #(slurp %)))))
    (is (= 600 (:replaced-count (ls/set-validators! client "deploy/" nil))))
    (is (= 1 (reset! accepted 1)))))
