# `set!` after a take in `go` is no difference from core.async

A program that ran `(binding [*tenant* 1] (<! c) (set! *tenant* 2) ...)` in a `go` block sometimes returned nil on a Lockstep channel.

The `set!` threw "Can't set!: *tenant* from non-binding thread". Clojure allows it only on the thread that made the binding, and a block that parks can resume on another.
A local take of a buffered value does not park, and a remote one does. With a local channel that was filled 5 ms late, and without Lockstep loaded, 189 of 200 runs threw the same error.
On a Lockstep channel 124 of 200 did. Without the `set!`, all 200 saw the right bindings and values.
