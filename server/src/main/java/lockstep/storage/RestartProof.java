package lockstep.storage;

import java.util.List;
import java.util.stream.Stream;

/**
 * A node's claim that its disk has everything that it has promised in {@code shards}. The claim
 * holds only together with peers that store {@code hostId} or {@code previousHostId} for the node.
 *
 * @param hostId random and positive; it exists in one host marker, and never on a disk while in use
 * @param previousHostId the id that a clean stop has retired, or {@code hostId} if there is none
 * @param holderIds the peers that stored {@code previousHostId} at that stop
 * @param requiredHolderCount how many of them must still replace it by {@code hostId}
 * @param unawarePeerIds the peers that have answered with no id. They cannot confirm the claim,
 *     because they may have stored the id of another run before their own restart
 */
public record RestartProof(
    long hostId,
    long previousHostId,
    List<Integer> shards,
    List<Integer> holderIds,
    int requiredHolderCount,
    List<Integer> unawarePeerIds) {

  /** Returns a claim for {@code verifiedShards}, in which no earlier run can matter. */
  public RestartProof withVerifiedShards(List<Integer> verifiedShards) {
    return new RestartProof(hostId, previousHostId, verifiedShards, List.of(), 0, List.of());
  }

  /** Returns a claim for {@code newShards} that needs no holder. */
  public RestartProof withShards(List<Integer> newShards) {
    return new RestartProof(hostId, previousHostId, newShards, List.of(), 0, unawarePeerIds);
  }

  public RestartProof withUnawarePeer(int peerId) {
    List<Integer> peerIds =
        Stream.concat(unawarePeerIds.stream(), Stream.of(peerId)).distinct().toList();
    return new RestartProof(
        hostId, previousHostId, shards, holderIds, requiredHolderCount, peerIds);
  }
}
