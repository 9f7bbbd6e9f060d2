# Assumptions about the platform

## Problem

The simulator replaces the disk, the network and the threads, so it cannot find a wrong belief about the real ones. The
code that touches them was read against the sources of Temurin 25, Netty 4.2.21, Clojure 1.12.7 and core.async 1.9.865.
"Run" means that the behaviour was observed on Linux. No other operating system was tried, and JDK 17 was run but not
read.

## Mismatches

| Assumption | Fact | Change |
|---|---|---|
| `deleteOnExit` removes the agent's jar | It needs a normal exit, so every killed client left a file | Deleted right after the load; see below |
| A process's first function is not delayed by the background warm-ups | It waited for the agent, and competed with the sandbox's warm-up: 69 to 85 ms | `connect` and the server's start wait for them: 24 to 46 ms. The time moved into the start. |
| `System.Logger` writes to the server's log format | It uses `java.util.logging`, with two lines per record | The command line sets a one-line format |
| An `IOException` names its file | A failed write says only `No space left on device` | A failed start names the data directory |
| `FileChannel.force` is durable anywhere | Its documentation promises that only on a local device | The guarantees say so |
| A started server listens | A JVM needs seconds, and a supervisor returns at once, so `init` and `node add` failed in a script | They wait up to 15 s |

### The agent's jar

The JVM appends an agent's jar to the system class path, and `URLClassPath.getLoader` opens entries only when a lookup
reaches them.

| Option | Result |
|---|---|
| Delete it after the load | If it is not open yet, another user can later put a jar of that name on the class path. If it is open, a library that reads every manifest gets a URL that fails. |
| Load the `lockstep-common` jar itself | There is none in an uberjar or a Git dependency, and a container's system class loader would get our classes without their dependencies. |
| Delete the files of dead processes at the next start | The last file stays, and process ids are ambiguous between containers. |
| Open it in the class loader and in the cache of `jar:` URLs, then delete it | Chosen. A manifest scan that turns URL caching off still fails on this entry. |

## Confirmed

| Area | Assumption | Evidence |
|---|---|---|
| Files | Interrupting a thread closes the `FileChannel` that it uses | `FileChannelImpl.beginBlocking`. No server thread is interrupted: pools stop by `shutdown` and an emptied queue. |
| | Closing any channel of a file can release the process's lock on it | `FileLock`. The lock file is probed before it is locked, and a set refuses a second open in one JVM. |
| | Without a birth time, `creationTime` is the modification time | `UnixFileAttributes.creationTime`. `FileDisk` probes for it. |
| | A file's identity survives a change of JDK, and differs in a copy | Run: a rolling restart from JDK 17 to 25 quarantined nothing; `FormatFixtureTest` covers the copy. |
| | A full file system stops a server without damage | Run on a tmpfs: the start fails, and succeeds once there is space. |
| Netty | With `autoClose` off, a failed write closes only the output, so later writes fail and reads continue | `AbstractChannel.handleWriteError` |
| | Clearing `autoRead` from another thread takes effect later | `AbstractNioChannel.clearReadPending`. It is changed on the loop only. |
| | `SslHandler` respects a paused connection | `readIfNeeded` reads on only until it has one record, or during the handshake. |
| | `SslHandler` starts the handshake when it is added to an active channel | `handlerAdded` |
| | Closing a TLS connection cannot hang on a peer that does not read | The close_notify flush has a limit of 3 s. |
| | Registration is synchronous on the loop, and a channel can move to another loop | `AbstractChannel.register` |
| | Shutting a loop down closes its channels, runs queued tasks and cancels timers | `NioIoHandler.prepareToDestroy`, `confirmShutdown` |
| | Writability is not needed | `NettyConnection` counts its queued bytes itself, from write listeners. |
| TLS | A long-lived connection survives TLS 1.3 key updates | Run: `bench zipf --tls` with `jdk.tls.keyLimits` at 2^17 bytes passed its audit, and lost no peer connection. |
| | A resumed session skips the trust check | `HttpPortTest`. Both ports verify the peer again. |
| JVM | An agent loads through the `DiagnosticCommand` bean without a flag | Run on JDK 17 and 25 |
| | No result depends on clocks | Reads are confirmed by ReadIndex, not by a lease. |
| | Loading a namespace starts no thread, and `close` leaves none | Run on JDK 17 and 25; `ClientThreadsTest` |
| core.async | `lock-id` is 0 except in `alts!` | Both `fn-handler`s return 0; `alt-flag` counts from 1. |
| | A handler outside `alts!` is always active, so it can be committed early | `fn-handler` |
| | An `alts!` handler's `active?` needs no lock, and its lock is reentrant | `alt-flag` uses an atom and a `ReentrantLock`. |
| | `alts!` does not tell a port that its clause lost | `do-alts`. Parked clauses are swept. |
| | `dispatch/run` reads `:on-caller?` from the function's metadata | `dispatch/run` |
| | The adapter works on an older release | Run: the dispatch example on core.async 1.6.681 and Clojure 1.11.4 |
| Clojure | `alter`, `commute`, `ref-set`, `ensure` and `deref` call public methods of `Ref` that are not final | `core.clj`, `Ref`. The final `fn` calls `deref`. |
| | `Repeat.count` is negative in an infinite sequence | `Repeat.INFINITE` |
| | The other private fields that function capture reads exist in 1.11 and 1.12 | `ClientProcessTest` runs its corpus on both. |

## Not checkable here

Durability rests on POSIX: `force(false)` makes a file's data and size durable, a rename is atomic, and a synced
directory keeps its entries. `AtomicFile` and `BackupWriter` sync the file, rename it and sync the directory, in that
order. Whether a device honours a flush is outside the model.
