package lockstep.node;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import lockstep.replica.ShardHost;
import lockstep.replica.WalReplay;
import lockstep.storage.Disk;
import lockstep.storage.NodeStorage;
import lockstep.storage.WriteAheadLog;

/** Experiment: one WAL per event loop. The logs are never replayed, so a restart loses data. */
final class LoopWals {
  private LoopWals() {}

  /** Returns no logs unless {@link NodeEnvironment#loopWalExecutors} has executors. */
  static List<WriteAheadLog> openLogs(
      NodeOptions options, NodeEnvironment environment, IntFunction<ShardLoop> loops)
      throws IOException {
    List<WriteAheadLog> logs = new ArrayList<>();
    int logCount = environment.loopWalExecutors().size();
    for (int index = 0; index < logCount; index++) {
      int loopIndex = index;
      WriteAheadLog.Listener listener =
          new WriteAheadLog.Listener() {
            @Override
            public void handleSynced(long syncedPosition) {
              loops.apply(loopIndex).notifySynced();
            }

            @Override
            public void handleFailure(IOException cause) {
              environment.supervisor().halt(cause);
            }
          };
      logs.add(
          NodeStorage.open(
                  new PrefixedDisk(environment.disk(), "loop-" + index + "-"),
                  new NodeStorage.Options(
                      options.clusterName(),
                      options.nodeId(),
                      options.walSegmentBytes() / logCount),
                  environment.loopWalExecutors().get(index),
                  environment.backgroundExecutor(),
                  environment.random(),
                  listener,
                  new WalReplay())
              .getWal());
    }
    return logs;
  }

  /** The shards of one loop, for that loop's compactor. */
  record SingleLoop(ShardLoops node, int index) implements ShardLoops {
    @Override
    public List<ShardLoop> getLoops() {
      return List.of(node.getLoops().get(index));
    }

    @Override
    public List<ShardHost> getHosts() {
      return node.getLoops().get(index).getHosts();
    }

    @Override
    public ShardLoop getOwner(int shard) {
      return node.getOwner(shard);
    }
  }

  private record PrefixedDisk(Disk disk, String prefix) implements Disk {
    @Override
    public List<String> listFiles() throws IOException {
      return disk.listFiles().stream()
          .filter(name -> name.startsWith(prefix))
          .map(name -> name.substring(prefix.length()))
          .toList();
    }

    @Override
    public File openFile(String name) throws IOException {
      return disk.openFile(prefix + name);
    }

    @Override
    public File createFile(String name) throws IOException {
      return disk.createFile(prefix + name);
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
      disk.renameFile(prefix + source, prefix + target);
    }

    @Override
    public void deleteFile(String name) throws IOException {
      disk.deleteFile(prefix + name);
    }

    @Override
    public void syncDirectory() throws IOException {
      disk.syncDirectory();
    }

    @Override
    public String getFileIdentity(String name) throws IOException {
      return disk.getFileIdentity(prefix + name);
    }
  }
}
