package lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class TmpfsMarkerStoreTest {
  private static final long INCARNATION = 7;
  private static final byte[] STATE = {1, 2, 3};

  @TempDir(factory = TmpfsDirectoryFactory.class)
  private Path tmpfs;

  @TempDir private Path dataDirectory;

  static final class TmpfsDirectoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(TmpfsMarkerStore.DEFAULT_DIRECTORY, "marker-test");
    }
  }

  private TmpfsMarkerStore createStore(Path directory) throws IOException {
    TmpfsMarkerStore store = new TmpfsMarkerStore(tmpfs, directory, "node");
    store.open(INCARNATION);
    return store;
  }

  private void writeMarker(Path directory) throws IOException {
    try (TmpfsMarkerStore store = createStore(directory)) {
      store.write(STATE);
    }
  }

  private List<Path> listMarkers() throws IOException {
    try (Stream<Path> paths = Files.walk(tmpfs)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  @Test
  void nextRunReadsTheLastPositionAndState() throws IOException {
    try (TmpfsMarkerStore store = createStore(dataDirectory)) {
      assertThat(store.open(INCARNATION)).isNull();
      store.setPosition(4096);
      store.write(new byte[] {9});
      store.write(STATE);
      assertThat(createStore(dataDirectory).open(INCARNATION).syncedPosition()).isEqualTo(4096);
      store.setPosition(1L << 40);

      MarkerStore.Content content = createStore(dataDirectory).open(INCARNATION);
      assertThat(content.syncedPosition()).isEqualTo(1L << 40);
      assertThat(content.state()).isEqualTo(STATE);
      assertThat(store.getFailure()).isNull();
    }
    Path marker = listMarkers().get(0);
    assertThat(listMarkers()).hasSize(1);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(marker.getParent())))
        .isEqualTo("rwx------");
  }

  @Test
  void runThatHasNotWrittenLeavesTheEarlierPosition() throws IOException {
    writeMarker(dataDirectory);
    TmpfsMarkerStore store = createStore(dataDirectory);
    store.setPosition(4096);

    assertThat(store.open(INCARNATION).syncedPosition()).isZero();
  }

  @Test
  void otherDirectoriesAndNodesHaveTheirOwnMarkers() throws IOException {
    writeMarker(dataDirectory);

    assertThat(createStore(Files.createDirectory(dataDirectory.resolve("other"))).open(INCARNATION))
        .isNull();
    assertThat(new TmpfsMarkerStore(tmpfs, dataDirectory, "other").open(INCARNATION)).isNull();
  }

  @Test
  void keepsTheMarkersOfAFewIncarnations() throws IOException {
    for (long incarnation = 1; incarnation < 10; incarnation++) {
      try (TmpfsMarkerStore store = new TmpfsMarkerStore(tmpfs, dataDirectory, "node")) {
        assertThat(store.open(incarnation)).isNull();
        store.write(STATE);
      }
    }
    assertThat(listMarkers()).hasSize(MarkerStore.MAX_INCARNATION_COUNT);

    new TmpfsMarkerStore(tmpfs, dataDirectory, "node").delete();
    assertThat(listMarkers()).isEmpty();
  }

  @Test
  void keepsNoMarkerOutsideATmpfs() throws IOException {
    assumeFalse(Files.getFileStore(dataDirectory).type().equals("tmpfs"));
    TmpfsMarkerStore store = new TmpfsMarkerStore(dataDirectory, dataDirectory, "node");
    store.open(INCARNATION);
    store.write(STATE);
    store.setPosition(4096);

    assertThat(store.open(INCARNATION)).isNull();
    assertThat(store.getFailure()).contains(dataDirectory.toString(), "not tmpfs");
    assertThat(dataDirectory).isEmptyDirectory();
  }

  @Test
  void deletesItsMarkerOnceOtherUsersCanReplaceIt() throws IOException {
    try (TmpfsMarkerStore store = createStore(dataDirectory)) {
      store.write(STATE);
      Files.setPosixFilePermissions(
          listMarkers().get(0).getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));
      assertThat(createStore(dataDirectory).open(INCARNATION)).isNull();
      store.write(STATE);

      assertThat(store.getFailure()).contains("mode 0700");
      assertThat(listMarkers()).isEmpty();
    }
  }

  @Test
  void writesADeletedMarkerAgain() throws IOException {
    try (TmpfsMarkerStore store = createStore(dataDirectory)) {
      store.write(STATE);
      Path marker = listMarkers().get(0);
      Files.delete(marker);
      Files.delete(marker.getParent());
      store.setPosition(4096);
      store.write(STATE);

      assertThat(store.open(INCARNATION).syncedPosition()).isEqualTo(4096);
    }
  }

  @Test
  void ignoresATruncatedMarker() throws IOException {
    writeMarker(dataDirectory);
    Files.write(listMarkers().get(0), STATE);

    assertThat(createStore(dataDirectory).open(INCARNATION)).isNull();
  }

  @Test
  void deletesOnlyOldMarkersOfDeletedDirectories() throws IOException {
    Path oldDirectory = Files.createDirectory(dataDirectory.resolve("old"));
    Path recentDirectory = Files.createDirectory(dataDirectory.resolve("recent"));
    writeMarker(dataDirectory);
    writeMarker(oldDirectory);
    for (Path marker : listMarkers()) {
      Files.setLastModifiedTime(
          marker,
          FileTime.from(Instant.now().minus(TmpfsMarkerStore.MIN_ORPHAN_AGE.multipliedBy(2))));
    }
    writeMarker(recentDirectory);
    Files.delete(oldDirectory);
    Files.delete(recentDirectory);

    assertThat(createStore(dataDirectory).open(INCARNATION)).isNotNull();
    assertThat(listMarkers()).hasSize(2);
    assertThat(createStore(Files.createDirectory(recentDirectory)).open(INCARNATION)).isNotNull();
  }
}
