# Moves of large validators and copies of grown keys exhausted the heap

Found by a model that tested moves. The limit of a move counted only the record, while each `Adopt` and `Return` carried the validator's bundle: 400 refs with one of 6 MB stopped two servers.
With a server down, a pool could release no return, so at 8 MiB no key returned. Keys then grew to 2 MB in the pool, and one scan copied them all.

- The size of a key includes the code of its validator.
- A write that would take a moved key beyond 128 KiB does not commit. Its coordinator recalls the key, and the call runs again once it is home.
  The recall goes through the home, which keeps the key for 5 s, because the key is still small and busy and would move out again.
- A pool that cannot retain further returns refuses adoptions, not returns.

Under version 4 only the pool or the home can recall a key. A write of a third coordinator then commits as before, so the tick still returns oversized keys.
Sending a bundle once per link would keep such keys movable, but needs state for each link, which a forced recovery can lose.

The cases of `MovedKeySizeTest` failed without the fix.

Costs: keys with large validators are not pooled. The first large write of a moved key runs several times, and waits while the home is unreachable. A long outage stops new moves.
