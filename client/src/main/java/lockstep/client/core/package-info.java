/**
 * The client's side of the protocol, on encoded bytes. docs/protocol.md is the overview, and {@link
 * ClientCore} is the entry point.
 *
 * <h2>Routing</h2>
 *
 * <p>After {@code NotLeader} the client retries after 5 to 320 ms, or at the next route. Once the
 * retries have outlasted an election, its gateway may be the cause, so it also connects to the
 * shard's replicas ({@link ShardClient}). {@code ReadRefused} fails a read, and after {@code
 * AttachRefused} the client tries again with backoff. It resends requests at once to a new leader,
 * and otherwise after {@code Attached}.
 *
 * <p>A transaction goes to the lowest known pool of its keys and channels, or else to the shard of
 * its first key. A channel's shard gets it only if no atom or ref is predicted. While the gateway
 * reports that shard as unreachable, a {@code dosync} that has not been sent goes to another.
 * {@link PoolCache} and {@link OriginHints} learn better choices from the servers' hints. The
 * client reads a moved key at its pool unless it watches the key, and returns to the home after
 * {@code ReadMoved} or in an outage of the pool. Ordered calls always go to the home.
 *
 * <p>A {@code dosync} with no predicted name and no delivery goes to a default shard. Every {@code
 * dosync} is first marked as fail-fast. After {@code ShardUnreachable} the client reads from the
 * named shard. If that answers within 2 s, the transaction moves there, at most twice. Otherwise it
 * fails fast, or is sent to its first shard again, as its caller chose ({@link CallRequest}).
 *
 * <h2>Sessions</h2>
 *
 * <p>Every request carries {@code releaseBelow}. A separate {@code Release} goes out after 2,048
 * results or 32 KiB, after one to two idle seconds, and after each attach. Closing sends what was
 * submitted, and after 100 ms abandons the writes that wait for room. It sends {@code CloseSession}
 * when all requests are answered and no transaction lists a delivery of the session ({@link
 * ClientShutdown}). It gives up after 2 s.
 *
 * <p>Transactions that acknowledge nothing may use 15/16 of a session's {@code RequestWindow}, so
 * that channel operations and acknowledging transactions can pass them. Requests that can park, and
 * transactions that are predicted to put, also need {@code ParkingCredit}.
 *
 * <h2>Takes</h2>
 *
 * <ul>
 *   <li>A take sends {@code AddDemand}, which concurrent takes share. Its cancellation sends {@code
 *       ReduceDemand}, and a take whose value is already under way gets that value.
 *   <li>A consumer sends {@code SetWindow}, and again only when its size changes. {@code
 *       GetAttemptNumber} or {@code StartAttempt} precedes a handler if attempts are limited, or on
 *       a redelivery.
 *   <li>A closing consumer, or a client with a full memory budget, gives values back by a {@code
 *       Nack} that uses no attempt. {@code CancelDemand} precedes that if more values may follow.
 *   <li>A take in {@code alts!} sends {@link Poll}, which only checks for a value if it precedes
 *       the turn of its clause. Between polls it waits with {@code AwaitNotice} ({@link
 *       TakeClause}). {@code SetQueuedClauses} counts the clauses beyond 256.
 *   <li>{@code held?} sends {@code CheckDelivery}. A client also checks each channel's oldest
 *       delivery when their memory has doubled or is full, to forget those of deleted channels.
 *   <li>{@code ack!} or {@code held?} in a transaction uses the deliveries that {@code Transact}
 *       lists. A move to a dead-letter channel is a {@code Transact} with the stored bytes, and no
 *       function.
 * </ul>
 *
 * <p>{@code TakerExpired}, or a higher epoch in {@code Attached}, revokes the session's deliveries
 * and demand, and the client asks again for its waiting takes. On a promise channel it does so
 * after every {@code Attached}, because those deliveries are not resent. {@code ChannelDrained}
 * ends only the takes that started before a request that the shard had admitted. The client answers
 * with {@code CancelDemand}, and asks again for its other takes.
 *
 * <h2>Puts</h2>
 *
 * <ul>
 *   <li>A put through a transducer is one {@code PutAll} with all outputs.
 *   <li>A put in {@code alts!} sends {@code Reserve}, and then {@code PutReserved} or {@code
 *       CancelReservation}.
 *   <li>{@code close!} sends {@code CloseChannel}. If earlier puts are blocked in the client,
 *       {@code StartClose} passes them and {@code FinishClose} follows them.
 * </ul>
 *
 * <p>{@code ChannelQueue} orders a client's operations on a channel, and its barrier is a {@code
 * CancelReservation} of no reservation. It sends refused writes again in order. During a shortage
 * it first retries the oldest, at intervals that grow to 1 s.
 *
 * <p>{@code Transact} lists the channels with unadmitted puts of its client ({@code EarlierPuts}).
 * A run that puts on one gets {@code ChannelFull}, and the client sends the call again after those
 * puts. A predicted put waits before its first run. If the runs have used random numbers or the
 * clock, the refusal arrives inside {@code RejectedAfterRun}, whose seed and readings the next
 * {@code Transact} carries.
 *
 * <h2>Watches</h2>
 *
 * <p>{@code ConfirmEvents} reports new positions every 250 ms. After a session expires, the client
 * watches again, and reports what it missed as one event. Before it removes a watch, it repeats
 * {@code Watch}, and waits for the events up to the version in that result ({@link WatchBarrier}).
 */
package lockstep.client.core;
