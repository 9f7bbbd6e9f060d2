package lockstep.replica.leader;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import lockstep.cluster.ClusterDescriptor;
import lockstep.protocol.CommitReceipt;
import lockstep.raft.EntryId;
import lockstep.raft.RaftLog;
import lockstep.replica.recovery.RecoveryGate;
import lockstep.replica.recovery.RemovalCheck;
import lockstep.shard.ReceiptStatus;
import lockstep.shard.link.Epochs;
import org.jspecify.annotations.Nullable;

/** Signs and checks the {@link CommitReceipt}s of one term of leadership. */
final class ReceiptIssuer {
  private final int shard;
  private final RaftLog log;
  private final long term;
  private final long recoveryId;

  /** Random, the same on all servers for the life of the cluster, and never sent to a client. */
  private final long key;

  private final MessageDigest digest;
  private final ByteBuffer signedBytes = ByteBuffer.allocate(5 * Long.BYTES);

  /** By the low bits of the index. Replies name the commit index, the last or the open entry. */
  private final @Nullable CommitReceipt[] recentReceipts = new CommitReceipt[8];

  ReceiptIssuer(int shard, RaftLog log, long term, ClusterDescriptor descriptor) {
    this.shard = shard;
    this.log = log;
    this.term = term;
    recoveryId = Epochs.getRecoveryId(log.getMembership(log.getLastIndex()).nextReplicaId());
    key = descriptor.founders().stream().mapToLong(ClusterDescriptor.Founder::incarnation).sum();
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  /** {@code index} may be that of the next entry. */
  CommitReceipt createReceipt(long index) {
    int slot = (int) (index % recentReceipts.length);
    CommitReceipt receipt = recentReceipts[slot];
    if (receipt == null || receipt.index() != index) {
      long entryTerm = index > log.getLastIndex() ? term : log.getTerm(index);
      EntryId entry = new EntryId(entryTerm, index, log.getTermId(entryTerm));
      receipt =
          new CommitReceipt(entryTerm, index, computeSignature(entry), recoveryId, entry.termId());
      recentReceipts[slot] = receipt;
    }
    return receipt;
  }

  ReceiptStatus checkReceipt(CommitReceipt receipt) {
    if (receipt.index() > 0 && receipt.recoveryId() < recoveryId) {
      return ReceiptStatus.DISCARDED;
    } else if (receipt.index() <= 0
        || (log.contains(receipt.index(), receipt.term())
            && !log.hasOtherTermId(receipt.term(), receipt.termId()))) {
      return ReceiptStatus.PRESENT;
    }
    EntryId entry = new EntryId(receipt.term(), receipt.index(), receipt.termId());
    if (!RemovalCheck.containsCommit(log, entry)
        && RecoveryGate.hasSkippedTerms(receipt.term(), term)) {
      return ReceiptStatus.DISCARDED;
    } else if (!log.lacksEntry(entry)) {
      return ReceiptStatus.PRESENT;
    }
    return receipt.signature() == computeSignature(entry)
        ? ReceiptStatus.MISSING
        : ReceiptStatus.FORGED;
  }

  /** The input has a fixed length, so a hash that starts with the key is a sound MAC. */
  private long computeSignature(EntryId entry) {
    signedBytes.clear().putLong(key).putLong(shard);
    signedBytes.putLong(entry.term()).putLong(entry.index()).putLong(entry.termId());
    return ByteBuffer.wrap(digest.digest(signedBytes.array())).getLong();
  }
}
