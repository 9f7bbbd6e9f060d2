# Sourced by bin/lockstep in a checkout. Builds the project if its sources have changed, and sets
# $runtime to a directory with the jars and a MODULE.classpath file for each module. The client
# reads server.classpath to open a backup.
# shellcheck shell=bash disable=SC2154 # bin/lockstep sets $root.

modules=(common client server examples harness)

# Prints a checksum of the checkout's path, and of the names and contents of the build's inputs.
compute_fingerprint() (
  cd "$root"
  {
    pwd
    find pom.xml ./*/pom.xml ./*/src/main -type f -exec cksum {} + | LC_ALL=C sort
  } | cksum | cut -d ' ' -f 1
)

# Creating a symbolic link is atomic everywhere. Its target is the id of the process that builds.
acquire_build_lock() {
  local owner has_reported=
  until ln -s $$ "$1" 2>/dev/null; do
    [[ -w $(dirname "$1") ]] || exit_with_error "cannot build: $(dirname "$1") is not writable"
    owner=$(readlink "$1") || continue
    if ! kill -0 "$owner" 2>/dev/null; then
      [[ $(readlink "$1") != "$owner" ]] || rm -f "$1"
    else
      [[ $has_reported ]] || echo "Waiting for the build in process $owner..." >&2
      has_reported=yes
      sleep 0.2
    fi
  done
}

# Builds into a directory of its own, so that a later build never replaces the jars of a running JVM.
build_runtime() {
  local staging=$runtime.partial module jar class_path jar_module
  command -v mvn >/dev/null || exit_with_error "mvn is not on the PATH: install Maven 3.8 or later"
  echo "Building Lockstep..." >&2
  (cd "$root" && mvn -B -q -Dmaven.test.skip package) </dev/null >&2 ||
    exit_with_error "the build failed; see Maven's output above"
  find "$(dirname "$runtime")" -mindepth 1 -maxdepth 1 -type d -mtime +6 -exec rm -rf {} +
  rm -rf "$staging"
  mkdir "$staging"
  for module in "${modules[@]}"; do
    jar=$root/$module/target/lockstep-$module.jar
    cp "$jar" "$staging/"
    class_path=$jar:$(<"$root/$module/target/classpath.txt")
    for jar_module in "${modules[@]}"; do
      class_path=${class_path//"$root/$jar_module/target/"/"$runtime/"}
    done
    echo "$class_path" >"$staging/$module.classpath"
  done
  mv "$staging" "$runtime"
}

runtime=$root/target/runtime/$(compute_fingerprint)
if [[ ! -d $runtime ]]; then
  mkdir -p "$root/target/runtime"
  lock=$root/target/runtime/build.lock
  acquire_build_lock "$lock"
  trap 'rm -f "$lock"' EXIT
  [[ -d $runtime ]] || build_runtime
  trap - EXIT
  rm -f "$lock"
fi
