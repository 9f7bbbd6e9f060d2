/**
 * Enforces permissions and quotas. Each kind of access has one check:
 *
 * <ul>
 *   <li>An operation, a read or a scan is checked against {@link RequiredPermissions} at its
 *       admission, and again after each wait.
 *   <li>A transaction is checked on its coordinator: first each name that a run resolves, and then
 *       its writes ({@code TransactionAccess}).
 *   <li>A watch is checked when it starts or resumes, and at each change of the policy.
 *   <li>Demand, deliveries and parked requests end in the entry that logs a policy which denies
 *       them ({@code Revocations}).
 * </ul>
 *
 * <p>Until a forced shard has confirmed its copy of the policy ({@code PolicyExchange}), it refuses
 * the sessions of principals, delays their reads and declines their forwarded calls.
 *
 * <p>Each leader reports its usage of quotas to shard 0 every second, and sooner the less room is
 * left ({@code UsageExchange}).
 */
package lockstep.shard.leader.access;
