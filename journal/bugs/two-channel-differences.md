# Two differences from core.async that are no bugs

**Replaced.** A transducer now [needs a buffer](../../docs/channels.md#transducers), and `close!` [passes the puts that a shortage refuses](../channel-queue.md).

## A transducer on an unbuffered channel

An `offer!` or an `alts!` put through a transducer succeeds even if the `alts!` take that it met then loses. core.async 1.9.865 has no such channel:
`(chan nil xform)` and `(chan 0 xform)` both throw. `lsa/chan` refuses nil too, so the case needs the size 0, or a channel that already exists without a buffer.
The handle then gets the behaviour of a buffer: the outputs stay, in order, for the next taker. Withdrawing them instead would need the transducer's step to be undone.

## `close!` during a shortage

`close!` waits behind its client's puts that a shortage has deferred, and can throw `:lockstep/unavailable` at its timeout, with no effect.
In core.async, a `put!` that has room is in the buffer before a later `close!` returns. If the close passed those puts, a producer that puts, closes and exits
would lose them, and its consumers would see a stream that had ended normally. `DeferredWritesTest` covers the order and the timeout.

Another client's `close!` does pass them. They have not completed, so they are concurrent with it, and they get false.
