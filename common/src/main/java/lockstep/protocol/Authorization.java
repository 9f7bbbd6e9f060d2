package lockstep.protocol;

import lockstep.transport.CredentialRole;
import org.jspecify.annotations.Nullable;

/** The rule that a server applies to every {@link Handshake}. */
public final class Authorization {
  private Authorization() {}

  /**
   * Returns why the peer may not act in {@code role}, or null if it may. No role includes another.
   *
   * @param principal null on a server without TLS, which trusts every connection
   */
  public static @Nullable String findRefusal(@Nullable String principal, Handshake.Role role) {
    CredentialRole required =
        switch (role) {
          case CLIENT -> CredentialRole.CLIENT;
          case ADMINISTRATOR -> CredentialRole.ADMINISTRATOR;
          case NODE, MONITOR -> CredentialRole.NODE;
        };
    if (principal == null || CredentialRole.findRole(principal) == required) {
      return null;
    }
    return "the credential " + principal + " does not have the role " + required.getLabel();
  }
}
