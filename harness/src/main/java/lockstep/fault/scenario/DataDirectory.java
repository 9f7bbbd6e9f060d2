package lockstep.fault.scenario;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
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

  void flipWalBit() throws IOException {
    Segment segment = findLastSegment();
    try (RandomAccessFile file = new RandomAccessFile(segment.file().toFile(), "rw")) {
      long offset = ThreadLocalRandom.current().nextLong(segment.writtenBytes() / 2);
      file.seek(offset);
      int original = file.read();
      file.seek(offset);
      file.write(original ^ 1);
    }
  }

  void truncateWal() throws IOException {
    Segment segment = findLastSegment();
    try (RandomAccessFile file = new RandomAccessFile(segment.file().toFile(), "rw")) {
      file.setLength(segment.writtenBytes() / 2 / PAGE_BYTES * PAGE_BYTES);
    }
  }

  /** Assumes that no segment has been reused, so that the pages not yet written are zero. */
  private Segment findLastSegment() throws IOException {
    List<Path> files = new ArrayList<>(listFiles(path));
    files.removeIf(file -> !file.getFileName().toString().matches("wal-\\w+-segment-\\w+"));
    files.sort(Comparator.comparingLong((Path file) -> file.toFile().lastModified()).reversed());
    for (Path file : files) {
      int pageCount = countWrittenPages(file);
      if (pageCount >= MIN_WRITTEN_PAGE_COUNT) {
        return new Segment(file, (long) pageCount * PAGE_BYTES);
      }
    }
    throw new IOException(path + " has no WAL segment with " + MIN_WRITTEN_PAGE_COUNT + " pages");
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
