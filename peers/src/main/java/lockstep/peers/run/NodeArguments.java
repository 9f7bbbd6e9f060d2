package lockstep.peers.run;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The command line of a Java server: its index, its data directory and the ports of the run. */
public record NodeArguments(int node, Path directory, List<Integer> ports) {
  public static NodeArguments parse(String[] arguments) {
    return new NodeArguments(
        Integer.parseInt(arguments[0]),
        Path.of(arguments[1]),
        Arrays.stream(arguments[2].split(",")).map(Integer::valueOf).toList());
  }
}
