package lockstep.storage;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentFilesTest {
  private static final int BLOCK_BYTES = 64;

  /** A backup reports the failure of its read only to its client, so the writer must fail too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aWriteThatFailedInAReaderAlsoFailsTheWriter(int successfulOperationCount) {
    FaultyDisk disk = new FaultyDisk();
    SegmentFiles files = new SegmentStore(disk, 1).openShard(0, () -> SegmentManifest.EMPTY);
    files.queueBlocks(
        List.of(new TopicBlock(1, 0, BLOCK_BYTES, 0, new long[] {1}, List.of(new byte[1]))));
    disk.failAfter(successfulOperationCount, /* isPermanent= */ false);

    assertThatIOException().isThrownBy(() -> files.readBlocks(1, 0, BLOCK_BYTES));
    assertThatIOException()
        .isThrownBy(files::writeQueuedBlocks)
        .withMessageContaining("injected failure");
  }
}
