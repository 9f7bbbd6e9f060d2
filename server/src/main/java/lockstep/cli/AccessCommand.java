package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.admin.client.AccessAdmin;
import lockstep.admin.client.ClusterAdmin;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.access.Permission;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "access",
    description = "List the grants and quotas, or remove the protection of a prefix.",
    synopsisSubcommandLabel = "ACTION",
    subcommands = {AccessCommand.ListAll.class, AccessCommand.Open.class})
final class AccessCommand {
  /** A command that changes the policy of one prefix. */
  abstract static class PrefixCommand extends AdminCommand {
    @Option(
        names = "--prefix",
        required = true,
        paramLabel = "PREFIX",
        description = "The start of the names. An empty one matches all.")
    String prefix = "";
  }

  static String quotePrefix(String prefix) {
    return '"' + TerminalText.escapeControls(prefix) + '"';
  }

  @Command(name = "open", description = "Remove the protection of a prefix, with its grants.")
  static final class Open extends PrefixCommand {
    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      AccessPolicy previous =
          new AccessAdmin(admin).changePolicy(policy -> policy.withoutProtection(prefix));
      if (previous.findProtection(prefix) == null) {
        throw new IllegalArgumentException(
            quotePrefix(prefix) + " is not a protected prefix; see `lockstep access list`");
      }
      output.println(quotePrefix(prefix) + " has no protection of its own");
    }
  }

  @Command(name = "list", description = "List the grants, and each quota with its usage.")
  static final class ListAll extends AdminCommand {
    private static final String GRANT_FORMAT = "%-24s %-28s %s%n";
    private static final String QUOTA_FORMAT = "%16s %16s  %s%n";

    private record Grant(String principal, List<String> allow) {}

    private record Protection(String prefix, List<Grant> grants) {}

    private record Quota(String prefix, long usedBytes, long maxBytes) {}

    private record Listing(List<Protection> protections, List<Quota> quotas) {}

    @Option(names = "--json", description = "Print one line of JSON.")
    boolean isJson;

    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      AccessAdmin.Overview overview = new AccessAdmin(admin).getOverview();
      Listing listing = createListing(overview);
      if (isJson) {
        output.println(formatJson(listing));
      } else {
        printProtections(listing.protections(), output);
        printQuotas(listing.quotas(), output);
      }
      output.flush();
      if (!overview.missingShards().isEmpty()) {
        throw new IOException(
            "the result is incomplete, because shards %s have no leader or lack the last change"
                .formatted(overview.missingShards()));
      }
    }

    private static Listing createListing(AccessAdmin.Overview overview) {
      List<AccessPolicy.Quota> quotas = overview.policy().quotas();
      return new Listing(
          overview.policy().protections().stream()
              .map(
                  protection ->
                      new Protection(
                          protection.prefix(),
                          protection.grants().stream().map(ListAll::convertGrant).toList()))
              .toList(),
          IntStream.range(0, quotas.size())
              .mapToObj(
                  index ->
                      new Quota(
                          quotas.get(index).prefix(),
                          overview.usedBytes().get(index),
                          quotas.get(index).maxBytes()))
              .toList());
    }

    private static Grant convertGrant(AccessPolicy.Grant grant) {
      return new Grant(
          grant.principal(),
          Arrays.asList(Permission.formatMask(grant.mask(), ",").split(",", -1)));
    }

    private static void printProtections(List<Protection> protections, PrintWriter output) {
      if (protections.isEmpty()) {
        output.println("no prefix is protected");
        return;
      }
      output.printf(GRANT_FORMAT, "CLIENT", "ALLOW", "PREFIX");
      for (Protection protection : protections) {
        String prefix = quotePrefix(protection.prefix());
        if (protection.grants().isEmpty()) {
          output.printf(GRANT_FORMAT, "(nobody)", "-", prefix);
        }
        for (Grant grant : protection.grants()) {
          output.printf(GRANT_FORMAT, grant.principal(), String.join(",", grant.allow()), prefix);
        }
      }
    }

    private static void printQuotas(List<Quota> quotas, PrintWriter output) {
      if (quotas.isEmpty()) {
        output.println("there are no quotas");
        return;
      }
      output.printf(QUOTA_FORMAT, "USED BYTES", "MAX BYTES", "PREFIX");
      for (Quota quota : quotas) {
        output.printf(
            QUOTA_FORMAT, quota.usedBytes(), quota.maxBytes(), quotePrefix(quota.prefix()));
      }
    }
  }
}
