package lockstep.storage;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names of the files of one incarnation of a data directory. Every name contains the
 * incarnation, so files of different incarnations never collide or mix.
 */
record FileNames(long incarnation) {
  static final String METADATA = "node.meta";
  static final String STOP_TOKEN = "stop-token";
  static final String VERSION_PROMISE = "min-version";

  /** An empty file that makes the next start ignore its host marker and stop token. */
  static final String ADOPTED = "adopted";

  static final String TEMPORARY_SUFFIX = ".tmp";
  static final String QUARANTINE_PREFIX = "quarantine-";

  private static final Pattern DATA_FILE = Pattern.compile("(wal|snapshot|topic)-[0-9a-f]{16}-.+");

  private static final Pattern QUARANTINED_DATA_FILE =
      Pattern.compile(QUARANTINE_PREFIX + "(?:wal|snapshot|topic)-([0-9a-f]{16})-.+");

  /**
   * Returns the incarnation of the quarantined WAL, snapshot or topic file {@code name}, or null.
   */
  static @Nullable Long parseQuarantinedIncarnation(String name) {
    Matcher matcher = QUARANTINED_DATA_FILE.matcher(name);
    return matcher.matches() ? HexFormat.fromHexDigitsToLong(matcher.group(1)) : null;
  }

  /** Returns whether {@code name} is a WAL, snapshot or topic file of any incarnation. */
  static boolean isDataFile(String name) {
    return DATA_FILE.matcher(name).matches();
  }

  boolean isOwnFile(String name) {
    return name.startsWith(getWalPrefix())
        || name.startsWith(getSnapshotPrefix())
        || name.startsWith(getTopicPrefix());
  }

  String getManifestName() {
    return getWalPrefix() + "manifest";
  }

  String getTailCopyName() {
    return getWalPrefix() + "tail";
  }

  String getSegmentPrefix() {
    return getWalPrefix() + "segment-";
  }

  String getSnapshotPrefix() {
    return "snapshot-" + formatIncarnation() + "-";
  }

  /** Returns the name under which this incarnation keeps the metadata of the one it replaced. */
  String getReplacedMetadataName() {
    return QUARANTINE_PREFIX + "before-" + formatIncarnation() + "-" + METADATA;
  }

  String getTopicPrefix(int shard) {
    return getTopicPrefix() + shard + "-";
  }

  String getTopicPrefix() {
    return "topic-" + formatIncarnation() + "-";
  }

  private String getWalPrefix() {
    return "wal-" + formatIncarnation() + "-";
  }

  private String formatIncarnation() {
    return HexFormat.of().toHexDigits(incarnation);
  }
}
