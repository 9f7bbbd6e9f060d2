package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import lockstep.admin.client.AccessAdmin;
import lockstep.admin.client.ClusterAdmin;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.access.Permission;
import lockstep.transport.CredentialRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "grant", description = "Protect a prefix, and set a client's permissions on it.")
final class GrantCommand extends AccessCommand.PrefixCommand {
  @Parameters(paramLabel = "CLIENT", description = "The name in the client's certificate.")
  String principal = "";

  @Option(
      names = "--allow",
      required = true,
      paramLabel = "PERMISSION,...",
      description = "Any of read, write, put, take and manage. They replace the earlier ones.")
  String permissionList = "";

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    var unused = CredentialRole.CLIENT.formatPrincipal(principal);
    int mask =
        Permission.computeMask(
            Arrays.stream(permissionList.split(",", -1)).map(Permission::parseLabel).toList());
    if (credentialFile == null) {
      throw new IllegalArgumentException(
          "grants need mutual TLS, because a client without a certificate has no name and would be"
              + " denied; pass an administrator's credential with --tls");
    }
    AccessPolicy previous =
        new AccessAdmin(admin).changePolicy(policy -> policy.withGrant(prefix, principal, mask));
    output.printf(
        "client %s has %s on %s%s%n",
        principal,
        Permission.formatMask(mask, ","),
        AccessCommand.quotePrefix(prefix),
        previous.findProtection(prefix) == null ? ", which other clients can no longer use" : "");
  }
}
