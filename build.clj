(ns build
  "Compiles the client for `clojure -X:deps prep`."
  (:require [clojure.java.io :as io]
            [clojure.tools.build.api :as b]))

(set! *warn-on-reflection* true)

(def ^:private staging-directory "target/deps.partial")

(defn compile-java
  "Compiles the Java classes into target/deps, which exists only after a complete build."
  [_]
  (run! #(b/delete {:path %}) [staging-directory "target/deps"])
  (b/javac {:src-dirs ["common/src/main/java" "client/src/main/java"]
            :class-dir staging-directory
            :basis (b/create-basis {})
            :javac-opts ["--release" "17" "-encoding" "UTF-8" "-proc:none"]})
  (when-not (.renameTo (io/file staging-directory) (io/file "target/deps"))
    (throw (ex-info (str "cannot rename " staging-directory " to target/deps") {}))))
