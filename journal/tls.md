# Mutual TLS

## Problem

Servers need authenticated peers in three roles, and credentials must change without a restart.

## Decisions

- **One PEM file per credential**, with the key, the certificate and the trusted authorities. With three files, a
  reload can pair a new certificate with an old key. One file changes with one rename, and is the only setting.
- **Servers are identified by role, not by host name.** Each cluster has its own authority and nodes trust each other
  completely, so a host name would add no protection, and every change of address would need a new certificate.
- **The peer is verified again after the handshake**, and later whenever the file changes or the certificate expires.
  Connections live for months, so without this, removing an authority would revoke nothing.
- **The JDK's TLS**, with handshakes on worker threads so that they cannot delay heartbeats. A native provider was not
  tried. Bouncy Castle only issues certificates, for which the JDK has no public API; clients do not depend on it.

## Cost

Three servers on one machine, 300,000 swaps on 256 atoms of 200 bytes with 1,024 in flight, twice after a warm-up:

| | Swaps/s | Server CPU per swap |
|---|---|---|
| Plain | 29,957 and 50,175 | 94 and 50 µs |
| TLS | 42,665 and 49,368 | 58 and 49 µs |

The machine's load average rose above 100 during these runs, so they show only that the cost is smaller than that
noise. It has not been measured on an idle machine.

## Reconnecting 400 clients

A reconnection was slow even at 2,000 tasks/s, so the backlog was not the cause. A client without a connection dialed every server
within 250 ms, and never offered to resume a session, because its engine had no peer address. Both were changed together.

| One run each | Before | After |
|---|---|---|
| Latest task at 2,000/s on one busy machine: first and second reconnection | 1,688 and 1,032 ms | 1,327 and 868 ms |
| Tasks later than 1 s on separate machines, with other changes too | 4,276 | 0 |

A client still generates its key shares on the I/O thread. Calling `beginHandshake` on a worker before adding Netty's handler
made connections hang, and was dropped. One run with a profiler in every process stalled for 15 s after a reconnection; the
profiler is the suspected cause, which was not confirmed.
