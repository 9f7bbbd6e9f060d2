package lockstep.shard.leader.transaction.origin;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.PoolHint;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.leader.term.Term;
import lockstep.shard.routing.BusyKey;

/** Tells a client whose transaction was forwarded how to send the next one to its coordinator. */
final class ClientHints {
  private static final int FORWARDS_PER_ORIGIN_HINT = 16;
  private static final int MAX_POOL_HINTS = 16;

  private final Term term;
  private long forwardCount;

  ClientHints(Term term) {
    this.term = term;
  }

  void sendHints(ClientEndpoint client, Operation.Transact operation, int coordinator) {
    // A client that has chosen the home of no key has an outdated hint, which it must forget.
    boolean isMisrouted = findKeyIndex(operation, term.shard) < 0;
    List<PoolHint> hints = new ArrayList<>(0);
    addPoolHints(hints, operation.keys(), /* arePutKeys= */ false, isMisrouted);
    addPoolHints(hints, operation.putChannels(), /* arePutKeys= */ true, isMisrouted);
    if (!hints.isEmpty()) {
      term.context.sendToClientImmediately(client, new ServerMessage.PoolHints(hints));
      return;
    }
    int keyIndex = findKeyIndex(operation, coordinator);
    if (keyIndex >= 0
        && operation.keys().size() > 1
        && ++forwardCount % FORWARDS_PER_ORIGIN_HINT == 0) {
      term.context.sendToClientImmediately(
          client,
          new ServerMessage.OriginHint(
              operation.call().bundleId(), operation.keys().get(keyIndex), keyIndex));
    }
  }

  private void addPoolHints(
      List<PoolHint> hints, List<ObjectName> names, boolean arePutKeys, boolean includesUnpooled) {
    for (int index = 0; index < names.size() && hints.size() < MAX_POOL_HINTS; index++) {
      BusyKey key = term.keyTable.findKey(names.get(index), arePutKeys);
      if (key != null && key.isPooled()) {
        hints.add(new PoolHint(key.name(), arePutKeys, key.shard()));
      } else if (includesUnpooled) {
        hints.add(new PoolHint(names.get(index), arePutKeys, null));
      }
    }
  }

  /** Returns the index of the first key of {@code operation} whose home is {@code shard}, or -1. */
  private int findKeyIndex(Operation.Transact operation, int shard) {
    for (int index = 0; index < operation.keys().size(); index++) {
      if (term.shardMap.getOwner(operation.keys().get(index)) == shard) {
        return index;
      }
    }
    return -1;
  }
}
