package lockstep.peer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import lockstep.peer.ControlMessage.HostClaim;
import lockstep.storage.ProofStore;
import lockstep.storage.RestartProof;
import org.jspecify.annotations.Nullable;

/**
 * Checks this node's {@link RestartProof} with its peers, and theirs for them. A peer counts as
 * alive only once it stores this node's host id, which changes by compare-and-set. Any id there
 * that the proof does not name may belong to a run that the disk lacks, so it voids the proof. A
 * peer with no id may have lost such an id, so it confirms nothing. RestartProofModel checks these
 * rules. Runs on the control loop, unless noted.
 *
 * <p>A host marker knows only its own host, so a start without one draws a random host id. Peers
 * keep the ids only in memory, so a server that was stopped during a {@code force} confirms no disk
 * from before it. A disk that is behind its marker is quarantined, unless it has run on another
 * host since, which only leaves it without a proof. These rules exclude a false proof:
 *
 * <ul>
 *   <li>A proof lists only shards that were proven, or were verified with a synced log. Otherwise a
 *       replica that is still waiting could prove itself by restarting.
 *   <li>The disk may have run on a second host before an old copy returned to the first. That run
 *       needed a majority of the other voters, which store its id, and so void the proof. A peer
 *       with no id counts as absent, also in later starts.
 *   <li>That run may have changed the membership. So the reports must be a majority of the latest
 *       membership and of the disk's own, and a sole voter needs one peer.
 *   <li>Every holder must accept a stop token, so it cannot be used at one peer and again at
 *       another. The marker of that stop needs a holder too, so only one of the two can be used.
 *   <li>Two copies of a disk may present one token. The id that replaces it is drawn at the start,
 *       and exists only in that host's marker.
 *   <li>With five replicas, a reporting peer may be rolled back too. So a stop needs two holders,
 *       and one unverified reporter counts as absent.
 * </ul>
 *
 * <p>The model has one node with two hosts and two peers. Only the simulator covers membership
 * changes and a second damaged disk.
 */
public final class RestartProver {
  private record PeerDisk(int nodeId, long incarnation) {}

  private static final long NO_HOST_ID = 0;

  private final ProofStore store;

  /**
   * Only in this process. While it is stopped, {@code force} can let a peer run without replacing
   * its id here, and a stored id would then confirm that peer's old disk.
   */
  private final Map<PeerDisk, Long> hostIdsByPeer = new HashMap<>();

  private final Set<Integer> registeredPeerIds = new TreeSet<>();

  /** The ids that peers have answered instead of this node's. */
  private final Map<Integer, Long> otherIdsByPeer = new HashMap<>();

  /** The shards in which this boot has been verified, with all that this took on the disk. */
  private final Set<Integer> verifiedShards = new TreeSet<>();

  /** The proof for the gates of this boot. {@link #store} has the one for the next boot. */
  private volatile RestartProof currentProof;

  /** Whether every replica that has a majority has had the time to use {@link #currentProof}. */
  private boolean hasSettled;

  private final boolean hasInheritedShards;
  private volatile boolean isVerified;
  private volatile @Nullable Integer voidingPeerId;

  public RestartProver(ProofStore store) {
    this.store = store;
    currentProof = store.getProof();
    hasInheritedShards = !store.getProof().shards().isEmpty();
  }

  /**
   * Returns whether the disk has all that it promised in {@code shard}, provided that a majority of
   * the shard is alive and {@link #canConfirm} it. Call it after testing that. Thread-safe.
   */
  public boolean isProven(int shard) {
    RestartProof proof = currentProof;
    return proof.requiredHolderCount() == 0 && proof.shards().contains(shard);
  }

  /** Returns whether live {@code peerId} has always stored the proof's host id. Thread-safe. */
  public boolean canConfirm(int peerId) {
    return !currentProof.unawarePeerIds().contains(peerId);
  }

  /** Returns whether the proof for the next boot lists all replicas of this start. Thread-safe. */
  public boolean isVerified() {
    return isVerified;
  }

  /** Explains why a replica of this node waits although it has a majority. Thread-safe. */
  public String describeMissingProof() {
    RestartProof proof = currentProof;
    String markerFailure = store.getMarkerFailure();
    if (!hasInheritedShards) {
      return markerFailure != null
          ? "it can keep no host marker (" + markerFailure + "), and has no stop token"
          : "it has neither a host marker nor a stop token that lists a shard, as after a power loss or an upgrade";
    } else if (voidingPeerId != null) {
      return "node " + voidingPeerId + " stored the host id of another run";
    } else if (!proof.unawarePeerIds().isEmpty()) {
      return "nodes "
          + proof.unawarePeerIds()
          + " did not know its host id, as after their own restart";
    } else if (proof.requiredHolderCount() > 0) {
      return "%d of nodes %s, which ran when it stopped, must answer"
          .formatted(proof.requiredHolderCount(), proof.holderIds());
    }
    return "it was already waiting when it stopped, or too few of the replicas that it knows are verified";
  }

  /**
   * Adds {@code shards} to the proof.
   *
   * @param isComplete whether no other replica of this node is unverified
   */
  public void addVerifiedShards(Collection<Integer> shards, boolean isComplete) {
    verifiedShards.addAll(shards);
    RestartProof proof = currentProof;
    if (isComplete) {
      dropInheritedShards();
    } else if (proof.requiredHolderCount() == 0) {
      Set<Integer> listedShards = new TreeSet<>(verifiedShards);
      listedShards.addAll(proof.shards());
      saveProof(proof.withShards(List.copyOf(listedShards)));
    } else {
      saveProof(proof);
    }
    isVerified |= isComplete;
  }

  /**
   * From now on, a condition of the inherited proof no longer applies to the verified shards in the
   * next boot. A proof has one set of conditions, so the unverified shards then leave it.
   */
  public void markSettled() {
    hasSettled = true;
    saveProof(currentProof);
  }

  /** Returns the compare-and-set for the next ping of {@code peerId}. */
  HostClaim createClaim(int peerId) {
    RestartProof proof = currentProof;
    return new HostClaim(
        otherIdsByPeer.getOrDefault(peerId, proof.previousHostId()), proof.hostId());
  }

  /** Executes the compare-and-set of {@code peer}, and returns the id that it then has. */
  long handleClaim(PeerHello.Boot peer, HostClaim claim) {
    PeerDisk disk = new PeerDisk(peer.nodeId(), peer.incarnation());
    long storedId = hostIdsByPeer.getOrDefault(disk, NO_HOST_ID);
    if (storedId != claim.expectedHostId() || storedId == claim.hostId()) {
      return storedId;
    }
    hostIdsByPeer.put(disk, claim.hostId());
    return claim.hostId();
  }

  /** Returns whether {@code storedId} is this node's. If not, the next claim replaces it. */
  boolean handleStoredId(int peerId, long storedId) {
    RestartProof proof = currentProof;
    if (storedId != proof.hostId()) {
      handleMismatch(peerId, storedId);
      otherIdsByPeer.put(peerId, storedId);
      return false;
    }
    otherIdsByPeer.remove(peerId);
    registeredPeerIds.add(peerId);
    if (proof.requiredHolderCount() > 0
        && proof.holderIds().stream()
                .filter(registeredPeerIds::contains)
                .filter(this::canConfirm)
                .count()
            >= proof.requiredHolderCount()) {
      saveProof(proof.withShards(proof.shards()));
    }
    return true;
  }

  private void handleMismatch(int peerId, long storedId) {
    if (voidingPeerId != null || !hasInheritedShards || isVerified) {
      return;
    } else if (storedId == NO_HOST_ID) {
      saveProof(currentProof.withUnawarePeer(peerId));
    } else {
      voidingPeerId = peerId;
      dropInheritedShards();
    }
  }

  /**
   * Lets the next boot prove itself on another host, or after a reboot. Call it last.
   *
   * @param holderIds peers that are alive
   */
  public void saveStopToken(List<Integer> holderIds, int replicaCount) throws IOException {
    // Of this many, one has a sound disk if this node's is among the damaged minority.
    int minHolderCount = Math.max(1, (replicaCount - 1) / 2);
    if (holderIds.size() >= minHolderCount && store.getProof().requiredHolderCount() == 0) {
      if (!store.getProof().unawarePeerIds().isEmpty()) {
        dropInheritedShards();
      }
      store.saveStopToken(holderIds, minHolderCount);
      currentProof = store.getProof();
    }
  }

  private void dropInheritedShards() {
    saveProof(currentProof.withVerifiedShards(List.copyOf(verifiedShards)));
  }

  /** An outdated marker could prove a rolled-back disk, so a failure halts the node. */
  private void saveProof(RestartProof proof) {
    currentProof = proof;
    boolean hasCondition = proof.requiredHolderCount() > 0 || !proof.unawarePeerIds().isEmpty();
    try {
      store.saveProof(
          hasSettled && hasCondition && !verifiedShards.isEmpty()
              ? proof.withVerifiedShards(List.copyOf(verifiedShards))
              : proof);
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot replace or delete the host marker", failure);
    }
  }
}
