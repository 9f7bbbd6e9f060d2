package lockstep.storage;

import java.util.List;

/**
 * A node's claim that its disk has everything that it has promised in {@code shards}. The claim
 * holds only together with peers that store {@code hostId} or {@code previousHostId} for the node.
 *
 * @param hostId random and positive; it exists in one host marker, and never on a disk while in use
 * @param previousHostId the id that a clean stop has retired, or {@code hostId} if there is none
 * @param holderIds the peers that stored {@code previousHostId} at that stop
 * @param requiredHolderCount how many of them must still replace it by {@code hostId}
 */
public record RestartProof(
    long hostId,
    long previousHostId,
    List<Integer> shards,
    List<Integer> holderIds,
    int requiredHolderCount) {

  /** Returns a claim for {@code newShards} that needs no holder. */
  public RestartProof withShards(List<Integer> newShards) {
    return new RestartProof(hostId, previousHostId, newShards, List.of(), 0);
  }
}
