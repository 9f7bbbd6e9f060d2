package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.ShardAdmin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "locate", description = "Print the shard and the servers that own a name.")
final class LocateCommand extends AdminCommand {
  /** {@code pool} owns the atom or ref while it has moved from {@code shard}, its home. */
  private record Location(
      int shard, @Nullable Integer leader, List<Integer> replicas, @Nullable Location pool) {
    Location(ClusterStatus.Shard shard, @Nullable Location pool) {
      this(shard.id(), shard.leader(), shard.replicas(), pool);
    }

    String formatText() {
      return "shard %d, leader %s, replicas %s"
              .formatted(shard, Objects.toString(leader, "none"), replicas)
          + (pool == null ? "" : "; moved to " + pool.formatText());
    }
  }

  @Parameters(paramLabel = "NAME", description = "Name of an atom, ref or channel.")
  String objectName = "";

  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    ClusterStatus status = admin.getStatus();
    ClusterStatus.Shard home = status.locateObject(objectName);
    Integer pool =
        home.leader() == null ? null : new ShardAdmin(admin).describeName(objectName).pool();
    Location location =
        new Location(home, pool == null ? null : new Location(status.shards().get(pool), null));
    output.println(isJson ? formatJson(location) : location.formatText());
  }
}
