package lockstep.shard.leader.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import lockstep.protocol.ClientMessage;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.shard.access.AccessTable;
import lockstep.shard.access.Permission;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a principal may use a name. Each method that returns a denial also logs it. A
 * {@code mask} lists the permissions of which one suffices.
 */
public final class AccessGuard {
  private final AccessTable table;
  private final Creations creations;
  private final DenialLog log;

  public AccessGuard(AccessTable table, Creations creations, DenialLog log) {
    this.table = table;
    this.creations = creations;
    this.log = log;
  }

  public boolean hasProtectedNames() {
    return !table.getGrants().isEmpty();
  }

  /**
   * Returns whether the requests of {@code principal} must wait, because a forced recovery may have
   * lost a change of its grants. Without TLS no client has a principal, or a grant to lose.
   */
  public boolean mustAwaitPolicy(String principal) {
    return !table.isConfirmed() && !principal.isEmpty();
  }

  public int findMask(String principal, ObjectName name) {
    return table.getGrants().findMask(principal, name);
  }

  public boolean isPermitted(String principal, ObjectName name, int mask) {
    return !hasProtectedNames() || (findMask(principal, name) & mask) != 0;
  }

  public Result.@Nullable Failed findDenial(String principal, ObjectName name, int mask) {
    return isPermitted(principal, name, mask) ? null : createDenial(principal, name, mask);
  }

  /** Checks {@code operation}, whose name is {@code name} and which is no transaction. */
  public Result.@Nullable Failed findDenial(
      String principal, ObjectName name, Operation operation) {
    if (!hasProtectedNames()) {
      return null;
    }
    int mask = RequiredPermissions.getMask(operation);
    int grantedMask = findMask(principal, name);
    if (mask == RequiredPermissions.UNCHECKED || grantedMask == Permission.ALL) {
      return null;
    } else if (grantedMask != 0 && creations.isCreation(operation)) {
      mask =
          operation instanceof Operation.CreateChannel creation && creation.ttl().isLimited()
              ? Permission.MANAGE.mask
              : RequiredPermissions.CREATE;
    }
    return (grantedMask & mask) != 0 ? null : createDenial(principal, name, mask);
  }

  /**
   * A scan is denied whole unless every name with its prefix is readable, so that it has no gap.
   */
  public Result.@Nullable Failed findDenial(String principal, ClientMessage.Query query) {
    int mask =
        hasProtectedNames()
            ? RequiredPermissions.getMask(query.getClass())
            : RequiredPermissions.UNCHECKED;
    if (mask == RequiredPermissions.UNCHECKED) {
      return null;
    } else if (query instanceof ClientMessage.Read read) {
      return findDenial(principal, read.name(), mask);
    }
    byte[] prefix = query instanceof ClientMessage.Scan scan ? scan.prefix() : new byte[0];
    String unreadable = table.getGrants().findUnreadablePrefix(principal, prefix);
    return unreadable == null
        ? null
        : createDenial(
            principal,
            unreadable,
            "lacks the permission read on the prefix \"%s\", which a scan of \"%s\" overlaps"
                .formatted(unreadable, new String(prefix, UTF_8)));
  }

  private Result.Failed createDenial(String principal, ObjectName name, int mask) {
    String subject =
        findMask(principal, name) == 0
            ? "has no permission"
            : "lacks the permission " + Permission.formatMask(mask, " or ");
    return createDenial(principal, name, subject + " on \"" + formatName(name) + '"');
  }

  /** Returns a denial of {@code name}, whose message is the principal and {@code predicate}. */
  public Result.Failed createDenial(String principal, ObjectName name, String predicate) {
    return createDenial(principal, formatName(name), predicate);
  }

  private Result.Failed createDenial(String principal, String name, String predicate) {
    String message = describePrincipal(principal) + " " + predicate;
    log.recordDenial(principal, message);
    return new Result.Failed(FailureKind.FORBIDDEN, message, name.getBytes(UTF_8));
  }

  /** Returns {@code name} as grants match it. */
  public static String formatName(ObjectName name) {
    byte[] path = TopicName.findSubscriptionPath(name);
    return new String(path == null ? TopicName.getOwnerBytes(name) : path, UTF_8);
  }

  public static String describePrincipal(String principal) {
    return principal.isEmpty() ? "a client without a certificate" : "client " + principal;
  }

  public void handleTick() {
    log.handleTick();
  }
}
