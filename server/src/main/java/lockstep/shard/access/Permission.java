package lockstep.shard.access;

import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.stream.Collectors;

/** What a grant allows. None includes another. The order is part of the disk format. */
public enum Permission {
  /** Reading, scanning and watching atoms and refs. */
  READ,
  /** Creating atoms and refs, and setting their values and metadata. */
  WRITE,
  PUT,
  /** Taking and settling values, subscribing and seeking. */
  TAKE,
  /** Deleting, closing and resizing, and setting TTLs and validators. */
  MANAGE;

  /** The mask of all permissions. */
  public static final int ALL = (1 << values().length) - 1;

  public final int mask = 1 << ordinal();

  /** Returns the name in commands and messages. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Ignores case and surrounding spaces. */
  public static Permission parseLabel(String label) {
    for (Permission permission : values()) {
      if (permission.getLabel().equalsIgnoreCase(label.strip())) {
        return permission;
      }
    }
    throw new IllegalArgumentException(
        "unknown permission \"%s\": expected %s".formatted(label, formatMask(ALL, ", ")));
  }

  public static int computeMask(Collection<Permission> permissions) {
    return permissions.stream()
        .mapToInt(permission -> permission.mask)
        .reduce(0, (first, second) -> first | second);
  }

  /** Returns the labels of the permissions in {@code mask}, joined by {@code separator}. */
  public static String formatMask(int mask, String separator) {
    return Arrays.stream(values())
        .filter(permission -> (permission.mask & mask) != 0)
        .map(Permission::getLabel)
        .collect(Collectors.joining(separator));
  }
}
