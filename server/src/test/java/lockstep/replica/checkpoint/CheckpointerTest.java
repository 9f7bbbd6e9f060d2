package lockstep.replica.checkpoint;

import static lockstep.replica.context.InlineContexts.createProxy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lockstep.raft.LogEntry;
import lockstep.raft.LogPrefix;
import lockstep.raft.Membership;
import lockstep.raft.RaftHost;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftMessage;
import lockstep.raft.RaftReplica;
import lockstep.raft.ReplicaAddress;
import lockstep.raft.SavedState;
import lockstep.replica.context.InlineContexts;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.topic.ReplicaSegments;
import lockstep.shard.StateMachine;
import lockstep.storage.FileDisk;
import lockstep.storage.SegmentManifest;
import lockstep.storage.SnapshotStore;
import lockstep.storage.TopicBlock;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointerTest {
  private static final LogEntry ENTRY = new LogEntry(1, null, new byte[1]);
  private static final TopicBlock BLOCK =
      new TopicBlock(1, 0, 512, 0, new long[] {0}, List.of(new byte[1]));
  private static final SegmentManifest MANIFEST =
      new SegmentManifest(1, List.of(new SegmentManifest.Extent(1, BLOCK.byteCount())));

  private final List<SegmentManifest> publishedManifests = new ArrayList<>();
  private FileDisk disk;
  private RaftReplica raft;
  private ReplicaSegments segments;
  private Checkpointer checkpointer;

  /** Captures the state at index 1, which is uncommitted and has sealed {@link #BLOCK}. */
  @BeforeEach
  void captureUncommittedState(@TempDir Path directory) throws IOException {
    disk = FileDisk.open(directory);
    ReplicaContext context =
        InlineContexts.createContext(null, null, createEmptySnapshotStore(), disk, null);
    RaftLog log = new RaftLog(new LogPrefix(0, 0, new Membership(List.of(), 0)));
    log.append(ENTRY, 0);
    log.markSynced(Long.MAX_VALUE);
    RaftHost host =
        createProxy(
            RaftHost.class,
            (proxy, method, arguments) ->
                method.getReturnType() == boolean.class ? (Object) true : 0L);
    raft = new RaftReplica(new SavedState(1, 1, 0, 0, log), host, Timeouts.DEFAULTS);
    segments = new ReplicaSegments(0, context);
    checkpointer =
        new Checkpointer(
            0, raft, 0, segments, context, header -> publishedManifests.add(header.manifest()));
    captureState();
    assertThat(checkpointer.isBusy()).isTrue();
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @Test
  void captureIsPublishedAfterItsIndexCommits() {
    checkpointer.writeIfCommitted();
    assertThat(publishedManifests).isEmpty();

    commitEntry();
    checkpointer.writeIfCommitted();
    assertThat(publishedManifests).containsExactly(MANIFEST);
  }

  /** A truncation after the captured index, or a suspension, discards the state machine. */
  @Test
  void captureOfADiscardedStateIsDroppedAlthoughItsIndexCommits() {
    segments.dropUncommittedBlocks();
    commitEntry();
    checkpointer.writeIfCommitted();
    assertThat(publishedManifests).isEmpty();
    assertThat(checkpointer.isBusy()).isFalse();

    captureState();
    assertThat(publishedManifests).containsExactly(MANIFEST);
  }

  private void captureState() {
    StateMachine.Snapshot snapshot =
        new StateMachine.Snapshot() {
          @Override
          public InputStream openStream() {
            return InputStream.nullInputStream();
          }

          @Override
          public SegmentManifest getManifest() {
            return MANIFEST;
          }
        };
    segments.addBlocks(List.of(BLOCK), 1);
    segments.handleCommit(raft.getCommitIndex());
    checkpointer.startWriting(
        createProxy(StateMachine.class, (proxy, method, arguments) -> snapshot), 1);
  }

  private void commitEntry() {
    raft.handleMessage(
        new ReplicaAddress(1, 2), new RaftMessage.Append(1, 0, 0, 0, List.of(ENTRY), 1, 0));
    assertThat(raft.getCommitIndex()).isEqualTo(1);
    segments.handleCommit(1);
  }

  private static SnapshotStore createEmptySnapshotStore() {
    SnapshotStore.Writer writer =
        createProxy(
            SnapshotStore.Writer.class,
            (proxy, method, arguments) -> OutputStream.nullOutputStream());
    return createProxy(
        SnapshotStore.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "create" -> writer;
              case "listShards" -> List.of();
              default -> throw new NoSuchFileException("snapshot");
            });
  }
}
