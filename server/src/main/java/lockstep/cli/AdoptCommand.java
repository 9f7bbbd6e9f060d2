package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import lockstep.recovery.ClusterMove;
import lockstep.transport.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "adopt",
    description = {
      "Vouch for the copied data directories of a stopped cluster.",
      "They must be the latest, and the originals must never run again."
    })
final class AdoptCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec specification;

  @Parameters(arity = "1..*", paramLabel = "DIRECTORY", description = "A server's data directory.")
  List<Path> directories = new ArrayList<>();

  @Option(
      names = "--address",
      paramLabel = "NODE_ID=HOST:PORT",
      description = "A node's new address. Give every directory the same list.")
  Map<Integer, String> addressTexts = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    PrintWriter output = Objects.requireNonNull(specification).commandLine().getOut();
    Map<Integer, Address> addresses = new LinkedHashMap<>();
    addressTexts.forEach((nodeId, text) -> addresses.put(nodeId, Address.parse(text)));
    for (Path directory : directories) {
      ClusterMove.Adopted adopted = ClusterMove.adoptDirectory(directory, addresses);
      output.printf(
          "adopted %s: node %d of cluster %x%s%n",
          directory,
          adopted.nodeId(),
          adopted.clusterId(),
          adopted.wasQuarantined() ? ", from its quarantine" : "");
      output.flush();
    }
    return ExitCode.OK;
  }
}
