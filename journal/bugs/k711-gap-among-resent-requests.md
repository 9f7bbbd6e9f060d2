# A failover reordered one thread's asynchronous swaps and puts

Found by a model that tested recorded histories, with 60 clients and arguments of 8 kB. The log has only the sequence number of a deferred request, so its client
sends it again to a new leader. A leader whose memory for inputs is full drops a packet, and handles the next. It noticed a gap only before a new sequence number,
so later copies ran first, and all calls succeeded.

`AwaitedCopies` lists the deferred requests at the start of a term. A request that would pass a missing copy now detaches the session, as any other gap does, and the client sends all again.
Detaching at the drop would cover only that one place, and a gateway drops packets too.

`LostCopyTest` failed without the fix. A new leader visits each unreleased request once.
