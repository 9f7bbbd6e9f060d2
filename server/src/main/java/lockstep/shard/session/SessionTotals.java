package lockstep.shard.session;

/** Sums over the open sessions of a shard, which each {@link Session} keeps current. */
final class SessionTotals {
  long resultCount;
  long retainedBytes;
  long parkedBytes;
  int deferredCount;
}
