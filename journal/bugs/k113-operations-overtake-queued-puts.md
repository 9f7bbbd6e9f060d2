# A thread's operations overtook its queued puts

**Replaced.** [One queue per channel](../channel-queue.md) now orders the operations of all a client's threads.

Found by a model that wrote none of the code, testing history. Beyond 7,168 or 8 MiB of unanswered puts, `poll!` on a sliding buffer returned value 31 of 60, and a recreated
channel delivered values that were put before `delete!`. Earlier, another had seen `offer!` time out behind such puts.

Only writes kept their order behind queued puts. Takes cannot simply queue too, since on a full channel the puts wait for them, and the client is not told that a put has parked.

So the client sends a request without effect. If its reply comes before that of an earlier put, the channel is full, and passing the puts is what core.async does;
a queued offer then fails. Otherwise the operation waits until the thread's last put is sent. Other threads do not wait, or a producer would throttle a consumer in
its process. A deletion holds back the queued writes, and ends them when it succeeds.

The tests of `QueuedPutsTest` on polls, offers and deletions failed without the fix. It costs nothing while no put is queued.
