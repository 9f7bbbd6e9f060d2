package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import lockstep.admin.client.AccessAdmin;
import lockstep.admin.client.ClusterAdmin;
import lockstep.server.ValueParsers;
import lockstep.shard.access.AccessPolicy;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "quota", description = "Limit the size of everything under a prefix.")
final class QuotaCommand extends AccessCommand.PrefixCommand {
  @Option(
      names = "--max-bytes",
      required = true,
      paramLabel = "SIZE",
      description = "A size in KiB, MiB or GiB, as in 2GiB, or none to remove the quota.")
  String sizeText = "";

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    Long maxBytes = parseMaxBytes();
    AccessPolicy previous =
        new AccessAdmin(admin).changePolicy(policy -> policy.withQuota(prefix, maxBytes));
    String subject = AccessCommand.quotePrefix(prefix);
    if (maxBytes == null && previous.findQuota(prefix) == null) {
      throw new IllegalArgumentException(
          subject + " has no quota to remove; see `lockstep access list`");
    }
    output.println(
        subject + (maxBytes == null ? " has no quota" : " has a quota of " + maxBytes + " bytes"));
  }

  private @Nullable Long parseMaxBytes() {
    String text = sizeText.strip();
    if (text.equalsIgnoreCase("none")) {
      return null;
    }
    try {
      return text.matches("\\d{1,16}")
          ? Long.valueOf(text)
          : ValueParsers.createSizeParser("0KiB", "9999999GiB").apply(text);
    } catch (IllegalArgumentException malformed) {
      throw new IllegalArgumentException(
          "invalid --max-bytes \"%s\": %s, a number of bytes, or none"
              .formatted(TerminalText.escapeControls(sizeText), malformed.getMessage()),
          malformed);
    }
  }
}
