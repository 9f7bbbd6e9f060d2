package lockstep.checker;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import lockstep.checker.RecordedOperation.Outcome;

/**
 * Checks that the dependencies between operations (write-write, write-read, read-write and real
 * time) have no cycle. Real time takes a linear number of edges: they pass through a chain with one
 * node per completion.
 */
final class StrictSerializabilityChecker {
  private static final int MAX_REPORTED_OPERATIONS = 12;

  private StrictSerializabilityChecker() {}

  static void checkHistory(History history, Collection<KeyHistory> keys) {
    List<RecordedOperation> operations = history.operations;
    DirectedGraph graph = new DirectedGraph(2 * operations.size());
    addRealTimeEdges(graph, operations);
    keys.forEach(key -> addDataEdges(graph, key, unused -> true));
    checkAcyclic(graph, operations, "strict serializability");
  }

  /**
   * Checks that the order of the values in {@code channels} agrees with the order of the writes.
   */
  static void checkPutOrder(
      History history, Collection<KeyHistory> keys, Collection<List<ValueHistory>> channels) {
    DirectedGraph graph = new DirectedGraph(history.operations.size());
    // A backup reads many keys at an instant, which gives it no position among the puts.
    keys.forEach(key -> addDataEdges(graph, key, reader -> !reader.invocation.effects().isEmpty()));
    for (List<ValueHistory> values : channels) {
      List<RecordedOperation> putters =
          ChannelOrderChecker.sortDelivered(values).stream()
              .filter(value -> value.put.delayNanos() == 0)
              .map(value -> value.putter)
              .toList();
      for (int index = 1; index < putters.size(); index++) {
        if (putters.get(index - 1).index != putters.get(index).index) {
          graph.addEdge(putters.get(index - 1).index, putters.get(index).index);
        }
      }
    }
    checkAcyclic(graph, history.operations, "put order");
  }

  private static void checkAcyclic(
      DirectedGraph graph, List<RecordedOperation> operations, String guarantee) {
    List<Integer> cycle = graph.findCycle();
    if (!cycle.isEmpty()) {
      throw new ViolationException(
          guarantee,
          cycle.stream()
              .filter(node -> node < operations.size())
              .limit(MAX_REPORTED_OPERATIONS)
              .map(node -> operations.get(node).toString())
              .collect(Collectors.joining("\n  ", "a dependency cycle starts with\n  ", "")));
    }
  }

  private static void addRealTimeEdges(DirectedGraph graph, List<RecordedOperation> operations) {
    List<RecordedOperation> byEndTime =
        operations.stream()
            .filter(operation -> operation.outcome == Outcome.COMMITTED)
            .sorted(Comparator.comparingLong(operation -> operation.endTime))
            .toList();
    int chainStart = operations.size();
    for (int rank = 0; rank < byEndTime.size(); rank++) {
      graph.addEdge(byEndTime.get(rank).index, chainStart + rank);
      if (rank > 0) {
        graph.addEdge(chainStart + rank - 1, chainStart + rank);
      }
    }
    List<RecordedOperation> byStartTime =
        operations.stream()
            .filter(RecordedOperation::isApplied)
            .sorted(Comparator.comparingLong(RecordedOperation::getStartTime))
            .toList();
    int endedCount = 0;
    for (RecordedOperation operation : byStartTime) {
      while (endedCount < byEndTime.size()
          && byEndTime.get(endedCount).endTime < operation.getStartTime()) {
        endedCount++;
      }
      if (endedCount > 0) {
        graph.addEdge(chainStart + endedCount - 1, operation.index);
      }
    }
  }

  /** A version with no known writer is bypassed: its edges go to the next known writer. */
  private static void addDataEdges(
      DirectedGraph graph, KeyHistory key, Predicate<RecordedOperation> readerFilter) {
    RecordedOperation previousWriter = null;
    for (RecordedOperation writer : key.writers.values()) {
      if (previousWriter != null) {
        graph.addEdge(previousWriter.index, writer.index);
      }
      previousWriter = writer;
    }
    for (KeyHistory.Read read : key.reads) {
      if (!readerFilter.test(read.operation())) {
        continue;
      }
      RecordedOperation writer = key.writers.get(read.number());
      if (writer != null) {
        graph.addEdge(writer.index, read.operation().index);
      }
      Map.Entry<Long, RecordedOperation> nextWrite = key.writers.higherEntry(read.number());
      if (nextWrite != null) {
        graph.addEdge(read.operation().index, nextWrite.getValue().index);
      }
    }
  }
}
