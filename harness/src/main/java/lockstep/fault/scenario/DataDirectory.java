package lockstep.fault.scenario;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Damages the files of a server that is not running. */
record DataDirectory(Path path) {
  private static final int PAGE_BYTES = 4096;

  /** Fewer pages could all belong to the last write, whose damage looks like a torn write. */
  private static final int MIN_WRITTEN_PAGE_COUNT = 64;

  private record Segment(Path file, long writtenBytes) {}

  /** A copy of the files, and hard links that keep their inodes. */
  record Backup(Path copies, Path links) {}

  void deleteFiles() throws IOException {
    for (Path file : listFiles(path)) {
      Files.delete(file);
    }
  }

  Backup createBackup() throws IOException {
    Path parent = path.resolveSibling(".");
    Backup backup =
        new Backup(
            Files.createTempDirectory(parent, "copies-"),
            Files.createTempDirectory(parent, "links-"));
    for (Path file : listFiles(path)) {
      Files.copy(file, backup.copies().resolve(file.getFileName()));
      Files.createLink(backup.links().resolve(file.getFileName()), file);
    }
    return backup;
  }

  /** Replaces the files by copies with the old content. */
  void restoreCopies(Backup backup) throws IOException {
    deleteFiles();
    for (Path copy : listFiles(backup.copies())) {
      Files.copy(copy, path.resolve(copy.getFileName()));
    }
  }

  /** Brings back the old content in the old inodes, as a restored volume snapshot does. */
  void rollBackInPlace(Backup backup) throws IOException {
    deleteFiles();
    for (Path link : listFiles(backup.links())) {
      try (OutputStream output = Files.newOutputStream(link)) {
        Files.copy(backup.copies().resolve(link.getFileName()), output);
      }
      Files.createLink(path.resolve(link.getFileName()), link);
    }
  }

  void flipWalBit(long seed) throws IOException {
    Segment segment = findLastSegment().orElseThrow();
    try (RandomAccessFile file = new RandomAccessFile(segment.file().toFile(), "rw")) {
      long offset = (long) (new SplittableRandom(seed).nextDouble() * segment.writtenBytes() / 2);
      file.seek(offset);
      int original = file.read();
      file.seek(offset);
      file.write(original ^ 1);
    }
  }

  void truncateWal() throws IOException {
    Segment segment = findLastSegment().orElseThrow();
    try (RandomAccessFile file = new RandomAccessFile(segment.file().toFile(), "rw")) {
      file.setLength(segment.writtenBytes() / 2 / PAGE_BYTES * PAGE_BYTES);
    }
  }

  /** Returns whether the WAL is long enough to be damaged. The server may be running. */
  boolean hasEnoughWalPages() throws IOException {
    try {
      return findLastSegment().isPresent();
    } catch (NoSuchFileException renamed) {
      return false;
    }
  }

  /** Assumes that no segment has been reused, so that the pages not yet written are zero. */
  private Optional<Segment> findLastSegment() throws IOException {
    List<Path> files = new ArrayList<>(listFiles(path));
    files.removeIf(file -> !file.getFileName().toString().matches("wal-\\w+-segment-\\w+"));
    files.sort(Comparator.comparingLong((Path file) -> file.toFile().lastModified()).reversed());
    for (Path file : files) {
      int pageCount = countWrittenPages(file);
      if (pageCount >= MIN_WRITTEN_PAGE_COUNT) {
        return Optional.of(new Segment(file, (long) pageCount * PAGE_BYTES));
      }
    }
    return Optional.empty();
  }

  private static int countWrittenPages(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      int pageCount = 0;
      while (hasNonZeroByte(input.readNBytes(PAGE_BYTES))) {
        pageCount++;
      }
      return pageCount;
    }
  }

  private static boolean hasNonZeroByte(byte[] page) {
    return !Arrays.equals(page, new byte[page.length]);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
