package lockstep.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** A directed graph on the nodes from 0 to {@code nodeCount - 1}, in primitive arrays. */
final class DirectedGraph {
  private static final int NO_EDGE = -1;

  private final int[] firstEdges;
  private int[] nextEdges = new int[16];
  private int[] targets = new int[16];
  private int edgeCount;

  private enum VisitState {
    UNVISITED,
    ON_PATH,
    FINISHED
  }

  DirectedGraph(int nodeCount) {
    firstEdges = new int[nodeCount];
    Arrays.fill(firstEdges, NO_EDGE);
  }

  void addEdge(int source, int target) {
    if (edgeCount == targets.length) {
      targets = Arrays.copyOf(targets, 2 * edgeCount);
      nextEdges = Arrays.copyOf(nextEdges, 2 * edgeCount);
    }
    targets[edgeCount] = target;
    nextEdges[edgeCount] = firstEdges[source];
    firstEdges[source] = edgeCount++;
  }

  /** Returns the nodes of one cycle in order, or an empty list. Takes linear time. */
  List<Integer> findCycle() {
    VisitState[] states = new VisitState[firstEdges.length];
    Arrays.fill(states, VisitState.UNVISITED);
    int[] remainingEdges = firstEdges.clone();
    int[] path = new int[firstEdges.length];
    for (int root = 0; root < firstEdges.length; root++) {
      int pathLength = 0;
      if (states[root] == VisitState.UNVISITED) {
        states[root] = VisitState.ON_PATH;
        path[pathLength++] = root;
      }
      while (pathLength > 0) {
        int node = path[pathLength - 1];
        int edge = remainingEdges[node];
        if (edge == NO_EDGE) {
          states[node] = VisitState.FINISHED;
          pathLength--;
          continue;
        }
        remainingEdges[node] = nextEdges[edge];
        int target = targets[edge];
        if (states[target] == VisitState.ON_PATH) {
          return findShortestCycle(target);
        } else if (states[target] == VisitState.UNVISITED) {
          states[target] = VisitState.ON_PATH;
          path[pathLength++] = target;
        }
      }
    }
    return List.of();
  }

  /** Searches breadth-first from {@code start}, which is on a cycle. */
  private List<Integer> findShortestCycle(int start) {
    int[] parents = new int[firstEdges.length];
    Arrays.fill(parents, -1);
    int[] queue = new int[firstEdges.length + 1];
    int queueEnd = 0;
    queue[queueEnd++] = start;
    for (int queueStart = 0; parents[start] < 0; queueStart++) {
      int node = queue[queueStart];
      for (int edge = firstEdges[node]; edge != NO_EDGE; edge = nextEdges[edge]) {
        if (parents[targets[edge]] < 0) {
          parents[targets[edge]] = node;
          queue[queueEnd++] = targets[edge];
        }
      }
    }
    List<Integer> cycle = new ArrayList<>();
    int node = start;
    do {
      node = parents[node];
      cycle.add(node);
    } while (node != start);
    Collections.reverse(cycle);
    return cycle;
  }
}
