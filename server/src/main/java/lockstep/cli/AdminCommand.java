package lockstep.cli;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import lockstep.admin.client.ClusterAdmin;
import lockstep.transport.Address;
import lockstep.transport.CredentialRole;
import lockstep.transport.NettyNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that talks to running servers. */
abstract class AdminCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec specification;

  @Option(
      names = "--servers",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "Addresses of servers.")
  String serverList = "";

  @Option(names = "--tls", paramLabel = "FILE", description = "An administrator's credential file.")
  @Nullable Path credentialFile;

  /** Writes the command's result, and nothing else, to {@code output}. */
  abstract void execute(ClusterAdmin admin, PrintWriter output) throws IOException;

  @Override
  public final Integer call() throws IOException {
    PrintWriter output = Objects.requireNonNull(specification).commandLine().getOut();
    List<Address> addresses = Address.parseList(serverList);
    NettyNetwork network = NettyNetwork.create(credentialFile, CredentialRole.ADMINISTRATOR);
    try (ClusterAdmin admin = new ClusterAdmin(addresses, network)) {
      execute(admin, output);
    }
    output.flush();
    return ExitCode.OK;
  }

  /** Formats a record on one line, with its component names in snake case. */
  static String formatJson(Record report) {
    Gson gson =
        new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .serializeNulls()
            .create();
    // Gson leaves some characters that a terminal acts on. JSON has the same escape sequences.
    return TerminalText.escapeControls(gson.toJson(report));
  }
}
