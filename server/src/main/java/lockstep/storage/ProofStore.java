package lockstep.storage;

import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a {@link RestartProof} from one boot to the next: in the host marker, and after a clean
 * stop also in a stop token in the data directory. Used by one thread at a time.
 */
public final class ProofStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProofStore.class);
  private static final Codec<Marker> MARKER_CODEC = Codec.of(Marker.class);

  /** The boot that wrote a marker or a token. */
  record Writer(long bootCounter, long bootId) {}

  /** {@code bootIds} is the history of the disk that the writer ran on. */
  record Marker(Writer writer, List<Long> bootIds, RestartProof proof) {}

  record StopToken(
      Writer writer,
      long syncedPosition,
      long hostId,
      List<Integer> shards,
      List<Integer> holderIds) {}

  private final NodeStorage storage;
  private final MarkerStore markers;
  private final AtomicFile<StopToken> tokenFile;
  private final Writer writer;

  /** The host id of this boot if it has no marker, and that of the boot after a clean stop. */
  private final long initialHostId;

  private final long nextHostId;

  private volatile RestartProof proof;

  private ProofStore(NodeStorage storage, Disk disk, MarkerStore markers, RandomGenerator random) {
    this.storage = storage;
    this.markers = markers;
    tokenFile = new AtomicFile<>(disk, FileNames.STOP_TOKEN, Codec.of(StopToken.class));
    writer = new Writer(storage.getBootCounter(), storage.getBootId());
    initialHostId = random.nextLong(1, Long.MAX_VALUE);
    nextHostId = random.nextLong(1, Long.MAX_VALUE);
    proof = new RestartProof(initialHostId, initialHostId, List.of(), List.of(), 0, List.of());
  }

  /**
   * Reads the proof of an earlier boot, if any, and writes the marker of this one.
   *
   * @throws DamagedStorageException if the marker or the token shows that the disk was rolled back
   */
  public static ProofStore open(
      NodeStorage storage, Disk disk, MarkerStore markers, RandomGenerator random)
      throws IOException {
    ProofStore store = new ProofStore(storage, disk, markers, random);
    MarkerStore.Content content = markers.open(storage.getIncarnation());
    boolean isAdopted = disk.listFiles().contains(FileNames.ADOPTED);
    if (!isAdopted) {
      store.loadProof(content);
    }
    markers.setPosition(storage.getWal().getSyncedPosition());
    store.writeMarker();
    if (isAdopted) {
      disk.deleteFile(FileNames.ADOPTED);
      disk.syncDirectory();
    }
    return store;
  }

  private void loadProof(MarkerStore.@Nullable Content content) throws IOException {
    List<Long> bootIds = storage.listBootIds();
    if (bootIds.size() == 1) {
      return;
    }
    long previousBootId = bootIds.get(bootIds.size() - 2);
    if (content != null) {
      Marker marker = MARKER_CODEC.decode(content.state());
      boolean isCurrent = !isBehind(marker.writer(), content.syncedPosition());
      // A disk that has run elsewhere since its rollback may have been repaired there.
      if (!isCurrent && marker.bootIds().contains(previousBootId)) {
        throw createRollbackException("host marker", marker.writer(), content.syncedPosition());
      }
      if (isCurrent && bootIds.contains(marker.writer().bootId())) {
        proof = marker.proof();
        if (marker.writer().bootId() == previousBootId) {
          return;
        }
      }
    }
    StopToken token = readToken();
    if (token != null && token.writer().bootId() == previousBootId) {
      if (isBehind(token.writer(), token.syncedPosition())) {
        throw createRollbackException("stop token", token.writer(), token.syncedPosition());
      }
      // Each copy of the token proposes another id, so only one can replace it at every holder.
      proof =
          new RestartProof(
              initialHostId,
              token.hostId(),
              token.shards(),
              token.holderIds(),
              token.holderIds().size(),
              List.of());
    }
  }

  private @Nullable StopToken readToken() throws IOException {
    try {
      return tokenFile.exists() ? tokenFile.read().value() : null;
    } catch (DamagedStorageException damage) {
      LOGGER.warn("Ignoring the stop token: {}", damage.getMessage());
      return null;
    }
  }

  private boolean isBehind(Writer earlier, long syncedPosition) {
    return storage.isBehind(earlier.bootCounter(), earlier.bootId(), syncedPosition);
  }

  private static DamagedStorageException createRollbackException(
      String source, Writer earlier, long syncedPosition) {
    return new DamagedStorageException(
        "its %s has boot %d and log position %d, which it no longer has"
            .formatted(source, earlier.bootCounter(), syncedPosition));
  }

  /** Thread-safe. */
  public RestartProof getProof() {
    return proof;
  }

  public void saveProof(RestartProof next) throws IOException {
    if (!next.equals(proof)) {
      proof = next;
      writeMarker();
    }
  }

  /** Returns why this boot leaves no marker, or null. Thread-safe. */
  public @Nullable String getMarkerFailure() {
    return markers.getFailure();
  }

  /**
   * Retires the host id into a stop token. The proof must have no unaware peer, and the node must
   * send nothing afterwards.
   *
   * @param requiredHolderCount how many of {@code holderIds} the marker needs from now on, so that
   *     the token and the marker cannot both be used
   */
  public void saveStopToken(List<Integer> holderIds, int requiredHolderCount) throws IOException {
    long position = storage.getWal().getSyncedPosition();
    StopToken token = new StopToken(writer, position, proof.hostId(), proof.shards(), holderIds);
    saveProof(
        new RestartProof(
            nextHostId, proof.hostId(), proof.shards(), holderIds, requiredHolderCount, List.of()));
    tokenFile.write(token);
  }

  private void writeMarker() throws IOException {
    markers.write(MARKER_CODEC.encode(new Marker(writer, storage.listBootIds(), proof)));
  }
}
