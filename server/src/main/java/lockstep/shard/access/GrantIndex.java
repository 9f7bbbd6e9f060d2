package lockstep.shard.access;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;
import lockstep.shard.access.AccessPolicy.Protection;
import org.jspecify.annotations.Nullable;

/**
 * Finds the permissions of a principal on a name. The longest protected prefix decides. Not
 * thread-safe.
 */
public final class GrantIndex {
  private final List<Protection> protections;
  private final PrefixIndex prefixes;
  private final boolean isEmpty;
  private final List<Object2IntMap<String>> masksByPrefix = new ArrayList<>();

  // The last lookup that ended at a prefix which no other extends. A shard's names come in runs.
  private byte @Nullable [] lastPrefix;
  private String lastPrincipal = "";
  private int lastMask;

  public GrantIndex(AccessPolicy policy) {
    protections = policy.protections();
    isEmpty = protections.isEmpty();
    prefixes = new PrefixIndex(protections.stream().map(Protection::prefix).toList());
    for (Protection protection : protections) {
      Object2IntMap<String> masks = new Object2IntOpenHashMap<>(protection.grants().size());
      protection.grants().forEach(grant -> masks.put(grant.principal(), grant.mask()));
      masksByPrefix.add(masks);
    }
  }

  /** Returns whether every name is open. */
  public boolean isEmpty() {
    return isEmpty;
  }

  /**
   * Returns the mask of the permissions of {@code principal} on {@code name}. A subscription has
   * the name {@code topic/subscription}. Its topic limits it too, unless that grants takes.
   */
  public int findMask(String principal, ObjectName name) {
    int mask = findMask(principal, TopicName.getOwnerBytes(name));
    byte[] path = TopicName.findSubscriptionPath(name);
    if (path == null) {
      return mask;
    }
    int pathMask = findMask(principal, path);
    return (mask & Permission.TAKE.mask) != 0 ? pathMask : pathMask & mask;
  }

  private int findMask(String principal, byte[] name) {
    if (lastPrefix != null
        && PrefixIndex.startsWith(name, 0, name.length, lastPrefix)
        && principal.equals(lastPrincipal)) {
      return lastMask;
    }
    int index = prefixes.findLongest(name);
    int mask = getMask(principal, index);
    if (index != PrefixIndex.NONE && !prefixes.hasExtension(index)) {
      lastPrefix = prefixes.getPrefix(index);
      lastPrincipal = principal;
      lastMask = mask;
    }
    return mask;
  }

  /**
   * Returns a protected prefix that keeps {@code principal} from reading some name that starts with
   * {@code prefix}, or null if there is none.
   */
  public @Nullable String findUnreadablePrefix(String principal, byte[] prefix) {
    int deciding = prefixes.findLongest(prefix);
    if ((getMask(principal, deciding) & Permission.READ.mask) == 0) {
      return protections.get(deciding).prefix();
    }
    for (int index : prefixes.listExtensions(prefix)) {
      if ((getMask(principal, index) & Permission.READ.mask) == 0) {
        return protections.get(index).prefix();
      }
    }
    return null;
  }

  private int getMask(String principal, int index) {
    return index == PrefixIndex.NONE ? Permission.ALL : masksByPrefix.get(index).getInt(principal);
  }
}
