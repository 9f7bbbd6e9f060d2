package lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import lockstep.peer.RestartProver;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProofStoreTest {
  private static final List<Integer> SHARDS = List.of(0, 3);
  private static final List<Integer> HOLDER_IDS = List.of(1, 2);

  private final Random random = new Random(1);
  private final MemoryMarker marker = new MemoryMarker();

  @TempDir private Path directory;
  private FileDisk disk;
  private StorageFixture fixture;
  private ProofStore store;

  private static final class MemoryMarker implements MarkerStore {
    long position;
    byte @Nullable [] state;

    @Override
    public @Nullable Content open(long incarnation) {
      return state == null ? null : new Content(position, state);
    }

    @Override
    public void write(byte[] newState) {
      state = newState;
    }

    @Override
    public void setPosition(long syncedPosition) {
      position = syncedPosition;
    }

    @Override
    public @Nullable String getFailure() {
      return null;
    }
  }

  @BeforeEach
  void startFirstBoot() throws IOException {
    disk = FileDisk.open(directory);
    fixture = new StorageFixture(disk, random);
    store = ProofStore.open(fixture.storage, disk, marker, random);
    store.saveProof(store.getProof().withShards(SHARDS));
    fixture.commitRecords(100);
  }

  @AfterEach
  void closeFiles() throws IOException {
    fixture.storage.close();
    disk.close();
  }

  private void reopenStorage() throws IOException {
    fixture.storage.close();
    fixture = new StorageFixture(disk, random);
  }

  private RestartProof restart() throws IOException {
    reopenStorage();
    store = ProofStore.open(fixture.storage, disk, marker, random);
    return store.getProof();
  }

  @Test
  void markerCarriesTheProofOverABootThatItMissed() throws IOException {
    store.saveProof(store.getProof().withUnawarePeer(1));
    RestartProof proof = store.getProof();
    assertThat(restart()).isEqualTo(proof);

    reopenStorage();
    assertThat(restart()).isEqualTo(proof);
  }

  @Test
  void tokenServesOnlyTheNextBoot() throws IOException {
    long hostId = store.getProof().hostId();
    store.saveStopToken(HOLDER_IDS, 1);
    marker.state = null;

    RestartProof proof = restart();
    assertThat(proof)
        .isEqualTo(new RestartProof(proof.hostId(), hostId, SHARDS, HOLDER_IDS, 2, List.of()));
    assertThat(proof.hostId()).isNotEqualTo(hostId);
    marker.state = null;
    assertThat(restart().shards()).isEmpty();
  }

  @Test
  void markerOfAStoppedNodeProvesNothingWithoutAHolder() throws IOException {
    assertThat(new RestartProver(store).isProven(SHARDS.get(0))).isTrue();
    new RestartProver(store).saveStopToken(HOLDER_IDS, /* replicaCount= */ 3);

    assertThat(restart().shards()).isEqualTo(SHARDS);
    assertThat(new RestartProver(store).isProven(SHARDS.get(0))).isFalse();
  }

  @Test
  void copiesOfATokenProposeDifferentHostIds() throws IOException {
    store.saveStopToken(HOLDER_IDS, 1);
    marker.state = null;
    RestartProof proof = restart();

    RestartProof copyProof =
        ProofStore.open(fixture.storage, disk, new MemoryMarker(), random).getProof();
    assertThat(copyProof.previousHostId()).isEqualTo(proof.previousHostId());
    assertThat(copyProof.hostId()).isNotEqualTo(proof.hostId());
  }

  @Test
  void damagedTokenIsIgnored() throws IOException {
    store.saveStopToken(HOLDER_IDS, 1);
    marker.state = null;
    Files.write(directory.resolve(FileNames.STOP_TOKEN), new byte[20]);

    assertThat(restart().shards()).isEmpty();
  }

  @Test
  void diskBehindItsMarkerIsDamagedUnlessItWasAdopted() throws IOException {
    fixture.storage.saveDescriptor(new byte[1]);
    marker.position = fixture.wal.getSyncedPosition() + 1;
    assertThatThrownBy(this::restart)
        .isInstanceOf(DamagedStorageException.class)
        .hasMessageContaining("host marker");

    fixture.storage.close();
    DirectoryAdoption.prepare(disk).commit(new byte[1]);
    assertThat(restart().shards()).isEmpty();
    assertThat(disk.listFiles()).doesNotContain(FileNames.ADOPTED);
  }
}
