(ns build
  "Compiles the client for `clojure -X:deps prep`."
  (:require [clojure.java.io :as io]
            [clojure.tools.build.api :as b]))

(set! *warn-on-reflection* true)

(def ^:private staging-directory "target/deps.partial")

(defn- compile-module [basis module class-directories]
  (b/javac {:src-dirs [(str module "/src/main/java")]
            :class-dir (str staging-directory "/" module)
            :basis (assoc-in basis [:libs 'lockstep/modules :paths] class-directories)
            :javac-opts ["--release" "17" "-encoding" "UTF-8" "-proc:none"]}))

(defn compile-java
  "Compiles each module into a directory of its own, because function shipping recognizes the
  classes that servers have by their code source. target/deps exists only after a complete build."
  [_]
  (let [basis (b/create-basis {})]
    (run! #(b/delete {:path %}) [staging-directory "target/deps"])
    (compile-module basis "common" [])
    (compile-module basis "client" [(str staging-directory "/common")])
    (when-not (.renameTo (io/file staging-directory) (io/file "target/deps"))
      (throw (ex-info (str "cannot rename " staging-directory " to target/deps") {})))))
