(ns ^:no-doc lockstep.core.arguments
  "Checks the arguments of the public functions. Shipped functions may reach this code."
  (:import (lockstep.handle Store)))

(set! *warn-on-reflection* true)

(defn check-argument [valid? expected actual]
  (when-not valid?
    (throw (IllegalArgumentException.
            (str "expected " expected ", but got "
                 (cond (nil? actual) "nil"
                       (or (keyword? actual) (number? actual)) actual
                       :else (class actual)))))))

(defn convert-ttl
  "Returns `ttl-ms` as a Duration, or nil for no limit."
  ^java.time.Duration [ttl-ms]
  (when (some? ttl-ms)
    (check-argument (pos-int? ttl-ms) "a positive integer or nil as the TTL in milliseconds" ttl-ms)
    (java.time.Duration/ofMillis ttl-ms)))

(defn check-client-and-name [client name]
  (check-argument (instance? Store client) "a client from ls/connect" client)
  (check-argument (string? name) "a string as the object's name" name))
