package lockstep.function.verifier;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The built-in Vars that shipped code may use, from {@code vars.txt}. Names are qualified. */
public final class VarAllowlist {
  private static final String REFUSED_PREFIX = "refused because ";
  private static final String UNLISTED_REASON =
      "it is not one of the server's built-in functions. Call it in the client";

  private static final Set<String> ALLOWED_NAMES = new HashSet<>();
  private static final Map<String, String> REFUSAL_REASONS = new HashMap<>();

  static {
    String reason = null;
    for (String entry : AllowlistFile.readEntries("vars.txt")) {
      if (entry.equals("allowed")) {
        reason = null;
      } else if (entry.startsWith(REFUSED_PREFIX)) {
        reason = entry.substring(REFUSED_PREFIX.length());
      } else {
        String prefix = AllowlistFile.getKeys(entry).get(0).concat("/");
        for (String name : AllowlistFile.getValues(entry)) {
          if (reason == null) {
            ALLOWED_NAMES.add(prefix.concat(name));
          } else {
            REFUSAL_REASONS.put(prefix.concat(name), reason);
          }
        }
      }
    }
  }

  private VarAllowlist() {}

  public static Set<String> getAllowedNames() {
    return Set.copyOf(ALLOWED_NAMES);
  }

  /** Returns the names that are refused with a specific reason. */
  public static Set<String> getRefusedNames() {
    return Set.copyOf(REFUSAL_REASONS.keySet());
  }

  /** Throws {@link VerificationException}, with {@code path}, unless {@code name} is allowed. */
  public static void requireAllowed(String name, String path) {
    if (!ALLOWED_NAMES.contains(name)) {
      String reason = REFUSAL_REASONS.getOrDefault(name, UNLISTED_REASON);
      throw new VerificationException(path, name + " is refused because " + reason + ".");
    }
  }
}
