package lockstep.replica.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import lockstep.cluster.ClusterDescriptor;
import lockstep.raft.EntryId;
import lockstep.raft.LogEntry;
import lockstep.raft.RaftLog;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;

/** Replays the records that a crash can leave at each step of copying entries 1 to 3. */
class WalReplayTest {
  private static final LogEntry ENTRY = new LogEntry(1, null, new byte[0]);
  private static final ClusterDescriptor DESCRIPTOR =
      new ClusterDescriptor(
          1,
          1,
          1,
          List.of(new ClusterDescriptor.Founder(0, 1, "")),
          List.of(),
          FormatVersion.SUPPORTED.newest());

  @Test
  void incompleteCopyHasNoEffect() throws IOException {
    assertThat(
            replayPositions(
                createEntry(1),
                createEntry(2),
                createEntry(3),
                createCopy(1),
                createCopy(2),
                createEntry(4)))
        .containsExactly(0, 1, 2, 5);
  }

  @Test
  void completeCopyReplacesPartlyDeletedEntriesAndAnIncompleteCopy() throws IOException {
    assertThat(
            replayPositions(
                createEntry(3), createCopy(1), createCopy(1), createCopy(2), createCopy(3)))
        .containsExactly(2, 3, 4);
  }

  @Test
  void completeCopyReplacesAPartlyDeletedCopy() throws IOException {
    assertThat(replayPositions(createCopy(3), createCopy(1), createCopy(2), createCopy(3)))
        .containsExactly(1, 2, 3);
  }

  @Test
  void laterEntryTruncatesCopies() throws IOException {
    assertThat(replayPositions(createCopy(1), createCopy(2), createCopy(3), createEntry(2)))
        .containsExactly(0, 3);
  }

  @Test
  void committedCopiesAreNotCached() throws IOException {
    LogEntry large = new LogEntry(1, null, new byte[1 << 20]);
    RaftLog log =
        replayLog(
            new WalRecord.EntryCopy(0, 1, true, false, large),
            new WalRecord.Commit(0, new EntryId(1, 2)),
            new WalRecord.EntryCopy(0, 2, false, false, large),
            new WalRecord.EntryCopy(0, 3, false, true, large));

    assertThat(log.getFirstCachedIndex()).isEqualTo(3);
  }

  private static WalRecord createEntry(long index) {
    return new WalRecord.Entry(0, index, 0, ENTRY);
  }

  private static WalRecord createCopy(long index) {
    return new WalRecord.EntryCopy(0, index, index == 1, index == 3, ENTRY);
  }

  /** Returns, for each entry of the recovered log, its index in {@code records}. */
  private static long[] replayPositions(WalRecord... records) throws IOException {
    RaftLog log = replayLog(records);
    return log.getPositions(1, log.getLastIndex() + 1);
  }

  private static RaftLog replayLog(WalRecord... records) throws IOException {
    WalReplay replay = new WalReplay();
    for (int position = 0; position < records.length; position++) {
      byte[] bytes = WalRecord.CODEC.encode(records[position]);
      replay.visitRecord(position, bytes, 0, bytes.length);
    }
    return Objects.requireNonNull(replay.finishShard(DESCRIPTOR, null, 0).log());
  }
}
