package lockstep.local;

import java.io.IOException;
import lockstep.transport.Address;

/** Addresses for tests that listen without a {@link LocalCluster}. */
public final class FreeAddresses {
  private FreeAddresses() {}

  /** Returns a free loopback address that no ephemeral socket and no other test JVM can take. */
  public static Address reserveAddress() throws IOException {
    return ClusterDirectory.reserveAddress();
  }
}
