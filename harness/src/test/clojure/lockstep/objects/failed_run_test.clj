(ns lockstep.objects.failed-run-test
  "A run that exceeds a limit, is refused or reads a guessed value decides nothing."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type catch-exception client create-ref generate-name]]))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(defn- create-refs [values]
  (mapv deref (mapv #(ls/ref-async client (generate-name) %) values)))

(defmacro ^:private run-with-catch
  "Returns the error type of a transaction that catches what `body` throws, and its commit count."
  [& body]
  `(let [commit-count# (create-ref 0)]
     [(catch-error-type (ls/dosync (alter commit-count# inc)
                                   (try ~@body nil (catch Throwable _# nil))))
      @commit-count#]))

(deftest catch-does-not-receive-an-exceeded-limit
  (let [small-refs (create-refs (repeat 2100 1))
        large-refs (create-refs (repeat 20 (.repeat "x" 1000000)))
        channel (lsa/chan client (generate-name) 2000)
        expected [:lockstep/limit-exceeded 0]]
    (is (= expected (run-with-catch (run! #(alter % dec) small-refs))))
    (is (= expected (run-with-catch (run! deref large-refs))))
    (is (= expected (run-with-catch (dotimes [index 1100] (lsa/put! channel index)))))
    (is (= expected (run-with-catch (lsa/put! channel (nth (iterate vector 1) 5000)))))
    (is (= expected (run-with-catch (lsa/put! channel 1 {:key (.repeat "k" 5000)}))))
    (is (nil? (a/poll! channel)))))

(deftest catch-does-not-receive-a-refusal
  (let [channel (lsa/chan client (generate-name) 10)
        target (create-ref 0)
        expected [:lockstep/function-rejected 0]]
    (is (= expected (run-with-catch (lsa/put! channel {:callback inc}))))
    (is (= expected (run-with-catch (add-watch target :key vector))))
    (is (= expected (run-with-catch (ls/delete! channel))))))

(deftest lazy-exception-data-has-the-values-of-the-refs
  (doseq [ref-count [8 300]]
    (let [index (create-ref (create-refs (range ref-count)))]
      (is (= {:stock (range ref-count)}
             (ex-data (catch-exception
                       (ls/dosync (throw (ex-info "no stock" {:stock (map deref @index)}))))))))))

(deftest validator-of-a-ref-cannot-delete-a-ref
  (let [other (create-ref :kept)
        target (create-ref 0 :validator #(or (zero? %) (do (ls/delete! other) true)))]
    (is (thrown-with-msg? IllegalStateException #"a validator writes"
                          (ls/dosync (alter target inc))))
    (is (= [0 :kept] [@target @other]))))
