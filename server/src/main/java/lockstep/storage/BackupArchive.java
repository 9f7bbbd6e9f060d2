package lockstep.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Writes the ZIP archive of a backup: {@value #MANIFEST_ENTRY} and one snapshot per shard. */
public final class BackupArchive extends ZipOutputStream {
  public static final String MANIFEST_ENTRY = "backup.properties";
  public static final String VERSION_KEY = "format-version";
  public static final String SHARD_COUNT_KEY = "shard-count";
  public static final String AT_TOPIC_BUDGET_KEY = "at-topic-budget";

  public BackupArchive(OutputStream output) {
    super(output);
    setLevel(Deflater.BEST_SPEED);
  }

  public static String getEntryName(int shard) {
    return "shard-" + shard;
  }

  /** {@code time} describes the instant whose state the archive holds. */
  public void writeManifest(long clusterId, int shardCount, String time) throws IOException {
    writeManifest(clusterId, shardCount, time, /* isAtTopicBudget= */ false);
  }

  /** {@code isAtTopicBudget} says whether a server was evicting topic values, or about to. */
  public void writeManifest(long clusterId, int shardCount, String time, boolean isAtTopicBudget)
      throws IOException {
    String manifest =
        String.join(
            "\n",
            VERSION_KEY + "=" + DiskFormat.VERSION,
            SHARD_COUNT_KEY + "=" + shardCount,
            "cluster-id=" + Long.toHexString(clusterId),
            "time=" + time,
            AT_TOPIC_BUDGET_KEY + "=" + isAtTopicBudget,
            "");
    putNextEntry(new ZipEntry(MANIFEST_ENTRY));
    write(manifest.getBytes(StandardCharsets.ISO_8859_1));
  }

  /** The data that follows is the snapshot of {@code shard}. */
  public void startShard(int shard) throws IOException {
    putNextEntry(new ZipEntry(getEntryName(shard)));
  }
}
