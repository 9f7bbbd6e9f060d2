package lockstep.server;

import java.io.IOException;

/** A configuration cannot be used. The message names the file, the key and the fix. */
public final class ConfigurationException extends IOException {
  private static final long serialVersionUID = 1;

  ConfigurationException(String message) {
    super(message);
  }
}
