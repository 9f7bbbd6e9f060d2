package lockstep.value;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lockstep.protocol.Limits;

/**
 * The snapshots of the mutable objects that one value reaches. Values that share an array or a Java
 * collection share its subgraph, so it is copied and compared only once.
 */
final class SnapshotGraph {
  private final List<MutableSnapshot> snapshots = new ArrayList<>(0);
  private final List<SnapshotGraph> children = new ArrayList<>(0);
  private int height;

  private SnapshotGraph() {}

  /** Returns the graph of {@code value}, and reuses and extends {@code graphsByValue}. */
  static SnapshotGraph captureValue(
      Object value, CodeResolver codeResolver, Map<Object, SnapshotGraph> graphsByValue) {
    SnapshotGraph graph = graphsByValue.get(value);
    if (graph == null) {
      try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
        GraphWriter writer = new GraphWriter(output, codeResolver, graphsByValue);
        writer.writeValue(value);
        graph = writer.current;
      }
      graphsByValue.putIfAbsent(value, graph);
    }
    return graph;
  }

  boolean isEmpty() {
    return snapshots.isEmpty() && children.isEmpty();
  }

  /** {@code results} caches the answer of each subgraph. */
  boolean isModified(Map<SnapshotGraph, Boolean> results) {
    Boolean cached = results.get(this);
    if (cached != null) {
      return cached;
    }
    boolean isModified = false;
    for (int index = 0; !isModified && index < snapshots.size(); index++) {
      isModified = snapshots.get(index).isModified();
    }
    for (int index = 0; !isModified && index < children.size(); index++) {
      isModified = children.get(index).isModified(results);
    }
    results.put(this, isModified);
    return isModified;
  }

  private void addChild(SnapshotGraph child) {
    if (!child.isEmpty()) {
      // Bounds the recursion of isModified, since a writer does not enter a cached subgraph.
      height = Math.max(height, child.height + 1);
      ValueWriter.checkDepth(height);
      children.add(child);
    }
  }

  private static final class GraphWriter extends ValueWriter {
    private final Map<Object, SnapshotGraph> graphsByValue;
    private SnapshotGraph current = new SnapshotGraph();

    GraphWriter(
        ValueOutput output, CodeResolver codeResolver, Map<Object, SnapshotGraph> graphsByValue) {
      super(output, codeResolver);
      this.graphsByValue = graphsByValue;
    }

    @Override
    protected void writeComposite(Object value) {
      if (!MutableSnapshot.isSupported(value)) {
        super.writeComposite(value);
        return;
      }
      Object identity = CollectionTraits.findBackingCollection(value);
      SnapshotGraph child = graphsByValue.get(identity);
      if (child == null) {
        SnapshotGraph parent = current;
        child = new SnapshotGraph();
        current = child;
        try {
          super.writeComposite(value);
        } finally {
          current = parent;
        }
        graphsByValue.put(identity, child);
      }
      current.addChild(child);
    }

    @Override
    protected void onMutableValue(Object value) {
      current.snapshots.add(new MutableSnapshot(value));
    }

    @Override
    Object selectVersion(Object record) {
      // A run modifies the copies that a constructor has made, which no stored version has.
      return record;
    }
  }
}
