/**
 * {@code bench features}. Each operation checks its result, and each row ends with an audit. {@code
 * CLIENT us} and {@code SERVER us} are CPU time per operation, and {@code PACKETS} is the data
 * packets that the clients send per operation.
 *
 * <p>The API {@code blocking} is one thread on the blocking Clojure API, which shows latency.
 * {@code async} and {@code java} keep {@code FLIGHT} operations in flight, which shows throughput
 * and CPU time. {@code process} runs one {@code bin/lockstep} command at a time, from its start to
 * its exit, and is omitted with TLS.
 *
 * <p>One operation of each row is:
 *
 * <ul>
 *   <li>{@code swap}, {@code deref}, {@code reset}, {@code compare-and-set}, {@code validator},
 *       {@code validator-refusal}: that operation on the caller's own atom. A value is a vector of
 *       small maps, of 100 bytes unless the row names a size.
 *   <li>{@code swap-hot}: a swap on one atom that all callers share. {@code swap-hot-watched-map}
 *       has a map of 10 keys, a validator and 4 watching clients.
 *   <li>{@code update-1MiB}, {@code swap-void-1MiB}: a swap that returns only the changed field, or
 *       nothing.
 *   <li>{@code swap-with-libraries}: a swap that checks a spec, formats a date and taps a value.
 *   <li>{@code swap-N-atoms}: a swap on one of that many atoms, chosen uniformly.
 *   <li>{@code create-and-delete}, {@code add-and-remove-watch}: both steps.
 *   <li>{@code create-and-expire}, {@code set-ttl}: the creation of an atom with a TTL of 100 ms,
 *       or the renewal of a TTL.
 *   <li>{@code scan-N}, {@code set-validators-N}: one call that covers that many atoms.
 *   <li>{@code watch}, {@code watch-16-clients}: a swap, until the other clients have its event.
 *   <li>{@code transaction-N}: a {@code dosync} that alters or reads N of 20,000 refs.
 *   <li>{@code hot-put-in-...}: a {@code dosync} that swaps one shared atom and puts on a channel,
 *       in its body, in a branch or in a helper function.
 *   <li>{@code set-40000-ids}: a {@code dosync} that replaces one element of a set in one shared
 *       ref.
 *   <li>{@code discovered-keys}, {@code captured-2000-refs}: a {@code dosync} on two refs that it
 *       reads from an atom, or that a helper selects from a captured vector.
 *   <li>{@code 300-functions}, {@code new-function}: a swap with one of 300 functions, or with one
 *       that {@code eval} has just compiled.
 *   <li>{@code channel}, {@code consume}, {@code alts-N}: a put, a take and an acknowledgement,
 *       also beside 5,000 waiting takes and behind a million values.
 *   <li>{@code alts-48-clients}: a put, until one of 48 clients that wait in {@code alts!!} on the
 *       same 4 channels has acknowledged the value.
 *   <li>{@code beside-...}: a blocking swap while a hot atom, a channel, large values or slow
 *       functions load the same shard.
 *   <li>{@code unrelated-atoms}: a blocking swap on one of 1,000 atoms on all shards, alone, beside
 *       {@code set-40000-ids}, and beside a scan.
 * </ul>
 */
package lockstep.benchmark.feature;
