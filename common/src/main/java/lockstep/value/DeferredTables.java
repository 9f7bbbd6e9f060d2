package lockstep.value;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import lockstep.wire.MalformedDataException;

/**
 * The hash tables in a bundle's data whose keys hash with shipped code. That code can read any Var
 * or static field, so they are filled only when all of those are assigned. Not thread-safe.
 */
public final class DeferredTables {
  /** The length of a chain of Java tables in which the hash of a key uses the next table. */
  private static final int MAX_ROUND_COUNT = 8;

  private record JavaTable(Runnable filler, BooleanSupplier isComplete) {}

  private final List<JavaTable> javaTables = new ArrayList<>();
  private final List<StoredOrderMap> persistentTables = new ArrayList<>();

  void addJavaTable(Runnable filler, BooleanSupplier isComplete) {
    javaTables.add(new JavaTable(filler, isComplete));
  }

  StoredOrderMap addPersistentTable(StoredOrderMap map) {
    persistentTables.add(map);
    return map;
  }

  /**
   * A persistent table fills itself on its first use. A Java table cannot, so it is filled until it
   * finds all its keys.
   */
  public void fillTables() {
    for (int round = 0; !fillIncompleteTables(round == MAX_ROUND_COUNT); round++) {
      if (round == MAX_ROUND_COUNT) {
        throw new MalformedDataException(
            "a Java set or map in a Var or a static field does not find its own keys");
      }
    }
    persistentTables.forEach(StoredOrderMap::hashKeys);
    javaTables.clear();
    persistentTables.clear();
  }

  /** Returns whether all Java tables were already complete. */
  private boolean fillIncompleteTables(boolean isLastRound) {
    boolean areAllComplete = true;
    for (JavaTable table : javaTables) {
      try {
        if (!table.isComplete().getAsBoolean()) {
          areAllComplete = false;
          table.filler().run();
        }
      } catch (RuntimeException e) {
        if (isLastRound) {
          throw e;
        }
        areAllComplete = false;
      }
    }
    return areAllComplete;
  }
}
