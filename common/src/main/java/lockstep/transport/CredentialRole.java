package lockstep.transport;

import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a certificate permits. Its subject is exactly {@code CN=name,OU=role}. */
public enum CredentialRole {
  CLIENT,
  ADMINISTRATOR,
  NODE;

  /** Excludes every character that has a meaning in a subject or a path. */
  private static final String NAME_SYNTAX = "\\w[\\w.-]{0,63}";

  /** Returns the role of {@link Connection#getPeerPrincipal}, or null if it has none. */
  public static @Nullable CredentialRole findRole(String principal) {
    for (CredentialRole role : values()) {
      if (Pattern.matches("CN=" + NAME_SYNTAX + ",OU=" + role.getLabel(), principal)) {
        return role;
      }
    }
    return null;
  }

  /** Returns the name of the role in subjects, file names and messages. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the subject of a certificate that gives this role to {@code holderName}. */
  public String formatPrincipal(String holderName) {
    if (!Pattern.matches(NAME_SYNTAX, holderName)) {
      throw new IllegalArgumentException(
          "invalid "
              + getLabel()
              + " name: expected 1 to 64 ASCII letters, digits, '.', '_' or '-'");
    }
    return "CN=" + holderName + ",OU=" + getLabel();
  }

  /** Returns the name in {@code principal}, which has a role, or "" if that is null. */
  public static String parseHolderName(@Nullable String principal) {
    return principal == null ? "" : principal.substring("CN=".length(), principal.indexOf(','));
  }
}
