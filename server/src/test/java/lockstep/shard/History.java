package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectName;

/** Checks list-append operations for atomicity and strict serializability. */
final class History {
  private static final class Entry {
    long invokeTime;
    long completeTime = Long.MAX_VALUE;
    Map<ObjectName, String> reads = Map.of();
    Set<ObjectName> writes = Set.of();
  }

  private final List<Entry> entries = new ArrayList<>();
  private long time;

  /** Returns the id of a new operation, which appends {@code id + ","} to what it writes. */
  int invokeOperation() {
    Entry entry = new Entry();
    entry.invokeTime = time++;
    entries.add(entry);
    return entries.size() - 1;
  }

  void completeOperation(int id, Map<ObjectName, String> reads, Set<ObjectName> writes) {
    Entry entry = entries.get(id);
    entry.completeTime = time++;
    entry.reads = reads;
    entry.writes = writes;
  }

  void check(Map<ObjectName, String> finalValues) {
    List<Set<Integer>> predecessors = new ArrayList<>();
    for (Entry entry : entries) {
      predecessors.add(
          IntStream.range(0, entries.size())
              .filter(id -> entries.get(id).completeTime < entry.invokeTime)
              .boxed()
              .collect(Collectors.toCollection(HashSet::new)));
    }
    finalValues.forEach((key, value) -> addDependencies(key, value, predecessors));
    Set<Integer> remaining =
        IntStream.range(0, entries.size()).boxed().collect(Collectors.toCollection(HashSet::new));
    while (!remaining.isEmpty()) {
      List<Integer> ready =
          remaining.stream()
              .filter(id -> Collections.disjoint(predecessors.get(id), remaining))
              .toList();
      assertThat(ready).as("dependency cycle among %s", remaining).isNotEmpty();
      ready.forEach(remaining::remove);
    }
  }

  private void addDependencies(ObjectName key, String finalValue, List<Set<Integer>> predecessors) {
    List<Integer> writers = parseIds(finalValue);
    assertThat(writers.stream().sorted().toList())
        .as("writers of %s", key)
        .isEqualTo(
            IntStream.range(0, entries.size())
                .filter(id -> entries.get(id).writes.contains(key))
                .boxed()
                .toList());
    for (int id = 0; id < entries.size(); id++) {
      String value = entries.get(id).reads.get(key);
      if (value == null) {
        continue;
      }
      assertThat(finalValue).startsWith(value);
      int version = parseIds(value).size();
      if (version > 0) {
        predecessors.get(id).add(writers.get(version - 1));
      }
      if (version < writers.size() && writers.get(version) != id) {
        predecessors.get(writers.get(version)).add(id);
      }
    }
  }

  static List<Integer> parseIds(String value) {
    return Arrays.stream(value.split(",", -1))
        .filter(id -> !id.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }
}
