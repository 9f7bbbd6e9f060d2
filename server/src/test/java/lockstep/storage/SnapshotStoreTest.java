package lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotStoreTest {
  private final Random random = new Random(1);
  private final FaultyDisk disk = new FaultyDisk();
  private SnapshotStore store;
  private String prefix;

  @BeforeEach
  void openStore() throws IOException {
    NodeStorage storage = new StorageFixture(disk, random).storage;
    store = storage.getSnapshots();
    prefix = new FileNames(storage.getIncarnation()).getSnapshotPrefix();
  }

  private byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private byte[] publishSnapshot(int shard, byte[] content) throws IOException {
    SnapshotStore.Writer writer = store.create(shard);
    writer.getOutput().write(content);
    writer.publish();
    return content;
  }

  private byte[] readSnapshot(int shard) throws IOException {
    try (InputStream input = store.open(shard)) {
      return input.readAllBytes();
    }
  }

  private void assertDamaged(int shard, byte[] expected) {
    ByteArrayOutputStream returned = new ByteArrayOutputStream();
    assertThatThrownBy(() -> store.open(shard).transferTo(returned))
        .isInstanceOf(DamagedStorageException.class);
    assertThat(Arrays.equals(returned.toByteArray(), Arrays.copyOf(expected, returned.size())))
        .as("the bytes returned before the error are correct")
        .isTrue();
  }

  @Test
  void readsWhatWasPublishedForEveryLengthAroundAChunkBoundary() throws IOException {
    for (int slack = 0; slack < 80; slack++) {
      byte[] content = publishSnapshot(3, generateBytes(ChunkOutputStream.MAX_CHUNK_BYTES - slack));
      assertThat(Arrays.equals(readSnapshot(3), content)).isTrue();
    }
    publishSnapshot(10, new byte[0]);
    assertThat(readSnapshot(10)).isEmpty();
    assertThat(store.listShards()).containsExactly(3, 10);
  }

  @Test
  void keepsAnOpenStreamValidAndDiscardsUnpublishedSnapshots() throws IOException {
    byte[] content = publishSnapshot(0, generateBytes(200_000));
    InputStream input = store.open(0);
    publishSnapshot(0, new byte[1]);
    store.delete(0);
    store.delete(0);
    assertThat(Arrays.equals(input.readAllBytes(), content)).isTrue();
    store.create(1).discard();
    store.create(2).getOutput().write(content);
    assertThat(store.listShards()).isEmpty();
    openStore();
    assertThat(disk.listFiles()).noneMatch(name -> name.startsWith(prefix));
  }

  @Test
  void detectsEveryFlippedBitAndTruncation() throws IOException {
    byte[] content = publishSnapshot(0, generateBytes(100));
    byte[] file = disk.getContent(prefix + 0).clone();
    for (int bit = 0; bit < file.length * 8; bit++) {
      byte[] damaged = file.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      disk.setContent(prefix + 0, damaged);
      assertDamaged(0, content);
      disk.setContent(prefix + 0, Arrays.copyOf(file, bit / 8));
      assertDamaged(0, content);
    }
  }

  @Test
  void detectsRepeatedChunksAndCopiedOrRenamedFiles() throws IOException {
    int chunkBytes = ChunkOutputStream.MAX_CHUNK_BYTES;
    byte[] content = publishSnapshot(0, generateBytes(4 * chunkBytes));
    byte[] file = disk.getContent(prefix + 0);
    System.arraycopy(file, chunkBytes, file, 2 * chunkBytes, chunkBytes);
    assertDamaged(0, content);
    publishSnapshot(1, content);
    disk.replaceWithCopy(prefix + 1);
    assertDamaged(1, content);
    publishSnapshot(2, content);
    disk.renameFile(prefix + 2, prefix + 3);
    assertDamaged(3, content);
  }

  @Test
  void keepsTheOldOrTheNewSnapshotAfterAFailureAtAnyStep() throws IOException {
    for (int round = 0; round < 100; round++) {
      byte[] previous = publishSnapshot(0, generateBytes(1000));
      byte[] next = generateBytes(100_000);
      disk.failAfter(round % 10, random.nextBoolean());
      boolean isPublished = true;
      try {
        publishSnapshot(0, next);
      } catch (IOException injected) {
        isPublished = false;
      }
      disk.losePower(random);
      disk.failAfter(-1, false);
      openStore();
      byte[] actual = readSnapshot(0);
      assertThat(Arrays.equals(actual, next) || (!isPublished && Arrays.equals(actual, previous)))
          .isTrue();
    }
  }
}
