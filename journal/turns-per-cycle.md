# Fewer turns in a cycle

## Problem

At 30,000 tasks a second from 400 clients, a task cost the servers 225 to 250 µs, and 97 µs at the highest rate of 16 clients. Temporary counters on three
unpinned servers (AMD EPYC, 32 virtual cores, JDK 17, full data) showed, for one server:

| | Per ms | Mean µs |
|---|---|---|
| Turns of the network loop | 1.5 | 473: reading 155, splitting and sending to peers 62, sending to clients 190 |
| Turns of shard loops | 30 | 51 |
| Wake-ups of workers | 6.5 | |
| Syncs | 1.2 | 549 |
| Entries of its leaders, from closing to release | 6.6 | 3,616 |

So each of the 16 loops had a turn in every cycle, and each sync added more. Two thirds of those turns only appended one entry and acknowledged it.

## Changes

| Change | Why it is safe |
|---|---|
| A follower encodes its acknowledgement when it appends, and the network loop holds it until the WAL is synced. A sync wakes a loop only for a vote, a copy of the log, or a commit that the leader's own sync completes | The acknowledgement leaves after the same sync as before. If a later leader replaces the entry meanwhile, the effect is that of a delayed message. It is bound to its connection, and a new connection makes the follower repeat it |
| With two or more messages in flight to a follower, only a majority gets an entry at once. The others get it with the next entry, or when their pipeline drains, the log commits or a ReadIndex round starts | It only delays messages. It needs no timer: a silent follower delays an entry until the next one, or until the other follower's last acknowledgement |
| A loop creates its state for a client at the client's first packet | Before, all 16 loops visited all 400 clients 20 times a second, although a third of them lead a shard |
| The deadline of a cycle is 0.1 ms plus twice the network loop's turn, up to the previous 0.7 ms | Pacing affects no safety property |
