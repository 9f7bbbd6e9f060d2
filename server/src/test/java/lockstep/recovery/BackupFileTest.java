package lockstep.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.storage.BackupArchive;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every state that a {@link BackupFile} returns belongs to the backup that was verified. */
class BackupFileTest {
  private static final int SHARD_COUNT = 2;

  @TempDir Path directory;

  @Test
  void readsTheVerifiedBackupAfterAnotherHasTakenItsName() throws IOException {
    Path path = writeBackup("first", 1);
    try (BackupFile backup = BackupFile.verify(path)) {
      Files.move(writeBackup("second", 2), path, StandardCopyOption.ATOMIC_MOVE);

      assertThat(backup.readState(1).channels.delays.getClockMillis()).isEqualTo(1);
    }
  }

  @Test
  void refusesABackupThatWasOverwrittenInPlace() throws IOException {
    Path path = writeBackup("first", 1);
    try (BackupFile backup = BackupFile.verify(path)) {
      Files.write(path, Files.readAllBytes(writeBackup("second", 2)));

      assertThatThrownBy(() -> backup.readState(1)).isInstanceOf(IOException.class);
    }
  }

  private Path writeBackup(String name, long clockMillis) throws IOException {
    Path path = directory.resolve(name);
    try (BackupArchive archive = new BackupArchive(Files.newOutputStream(path))) {
      archive.writeManifest(/* clusterId= */ 1, SHARD_COUNT, Long.toString(clockMillis));
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        ShardState state = new ShardState(shard, SHARD_COUNT);
        new Command.AdvanceClock(clockMillis, 1).applyTo(state);
        archive.startShard(shard);
        state.captureSnapshot().openStream().transferTo(archive);
      }
    }
    return path;
  }
}
