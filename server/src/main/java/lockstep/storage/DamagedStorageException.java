package lockstep.storage;

import java.io.IOException;

/** Data that was synced is missing or fails its checksum. */
public final class DamagedStorageException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedStorageException(String message) {
    super(message);
  }
}
