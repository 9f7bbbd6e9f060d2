package lockstep.peers.postgres;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.ToIntFunction;
import lockstep.peers.run.DaemonThreads;

/**
 * A connection pool for one statement. Each connection takes the waiting items, up to the batch
 * size, and sends them as integer arrays in one transaction. The closed loop bounds the queue.
 */
final class BatchExecutor<T> {
  private record Request<T>(T item, CompletableFuture<Boolean> result) {}

  private final BlockingQueue<Request<T>> requests = new LinkedBlockingQueue<>();
  private final List<ToIntFunction<T>> columns;

  /** Each of {@code columns} fills one parameter of the statement. */
  BatchExecutor(List<ToIntFunction<T>> columns) {
    this.columns = columns;
  }

  void start(PostgresCluster cluster, String sql, int connectionCount, int batchSize)
      throws SQLException {
    for (int index = 0; index < connectionCount; index++) {
      PreparedStatement statement = cluster.connect().prepareStatement(sql);
      DaemonThreads.start(
          "connection-" + index,
          () -> {
            while (true) {
              List<Request<T>> batch = new ArrayList<>();
              batch.add(requests.take());
              requests.drainTo(batch, batchSize - 1);
              executeBatch(statement, batch);
            }
          });
    }
  }

  /** Completes when the transaction that includes {@code item} has committed. */
  CompletableFuture<?> submit(T item) {
    Request<T> request = new Request<>(item, new CompletableFuture<>());
    requests.add(request);
    return request.result;
  }

  private void executeBatch(PreparedStatement statement, List<Request<T>> batch) {
    try {
      for (int column = 0; column < columns.size(); column++) {
        int[] values = new int[batch.size()];
        for (int row = 0; row < values.length; row++) {
          values[row] = columns.get(column).applyAsInt(batch.get(row).item);
        }
        statement.setObject(column + 1, values);
      }
      statement.execute();
      batch.forEach(request -> request.result.complete(true));
    } catch (SQLException e) {
      batch.forEach(request -> request.result.completeExceptionally(e));
    }
  }
}
