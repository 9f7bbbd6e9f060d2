# A client's own waiting puts blocked its takes

Found by a model that wrote none of the code, testing channels. With 300 pending puts of 100 KB, the same client's `alts!` took one value and hung. With 300 such
transactions, its consumer stood still until they timed out.

The wait of an `alts!` queued behind the puts that only its take could unpark. And transactions could fill the whole request window, so that demand and
acknowledgements were not sent.

Puts, waits and putting transactions of a channel now queue in separate lanes, each of which can always send one request. A put can also be unpredicted, so no
transaction that acknowledges nothing gets the last sixteenth of the window. Letting only demand and acknowledgements pass would still have blocked a handler's `swap!`.

The first three tests of `QueuedPutsTest` failed without the fix. A session has at most 13,440 such transactions in flight, not 14,336, and 7,168 that put.
