package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import lockstep.admin.client.AccessAdmin;
import lockstep.admin.client.ClusterAdmin;
import lockstep.shard.access.AccessPolicy;
import lockstep.transport.CredentialRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "revoke", description = "Remove a client's grant. The prefix stays protected.")
final class RevokeCommand extends AccessCommand.PrefixCommand {
  @Parameters(paramLabel = "CLIENT", description = "The name in the client's certificate.")
  String principal = "";

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    var unused = CredentialRole.CLIENT.formatPrincipal(principal);
    AccessPolicy previous =
        new AccessAdmin(admin)
            .changePolicy(
                policy -> hasGrant(policy) ? policy.withGrant(prefix, principal, 0) : policy);
    String subject =
        "client " + principal + " has no grant on " + AccessCommand.quotePrefix(prefix);
    if (!hasGrant(previous)) {
      throw new IllegalArgumentException(subject + " to revoke; see `lockstep access list`");
    }
    output.println(subject);
  }

  private boolean hasGrant(AccessPolicy policy) {
    AccessPolicy.Protection protection = policy.findProtection(prefix);
    return protection != null && protection.findGrant(principal) != null;
  }
}
