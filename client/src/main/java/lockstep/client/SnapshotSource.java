package lockstep.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import lockstep.client.core.PageRequest;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanPage;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/** The encoded objects of a {@link Snapshot}. Thread-safe, and not for applications. */
public interface SnapshotSource {
  /** Opens backups. The server's library provides it as a service, since it has their formats. */
  interface BackupOpener {
    SnapshotSource openBackup(Path path) throws IOException;
  }

  int getShardCount();

  /** Returns the number of shards, from 0, that can have the objects of other homes. */
  int getPoolCount();

  /** Returns null if {@code name} is absent. {@code subject} names the read in an exception. */
  @Nullable StoredObject findObject(ObjectName name, String subject);

  /** Starts to read a page, for which the result waits. */
  Supplier<ScanPage> requestPage(PageRequest request, String subject);

  /** Returns whether the time limit has passed. */
  boolean isExpired();

  void close();
}
