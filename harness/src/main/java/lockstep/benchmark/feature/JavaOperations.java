package lockstep.benchmark.feature;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.handle.RefHandle;
import lockstep.handle.UpdateFunction;

/** The operations of {@code lockstep.benchmark.features.apis} that ship Java lambdas. */
public final class JavaOperations {
  private JavaOperations() {}

  private static long getCount(Map<String, Object> value) {
    return (Long) requireNonNull(value.get("count"));
  }

  private static Map<String, Object> addToCount(Map<String, Object> value, long amount) {
    Map<String, Object> next = new HashMap<>(value);
    next.put("count", getCount(value) + amount);
    return next;
  }

  public static CompletableFuture<Boolean> createValidated(
      AtomHandle<Map<String, Object>> atom, Map<String, Object> initialValue) {
    return atom.createAsync(initialValue, value -> getCount(value) >= 0);
  }

  public static CompletableFuture<Map<String, Object>> add(
      AtomHandle<Map<String, Object>> atom, long amount) {
    return atom.updateAsync(value -> addToCount(value, amount));
  }

  public static CompletableFuture<Long> incrementAndGetCount(
      LockstepClient client, AtomHandle<Map<String, Object>> atom) {
    return client.transactAsync(() -> getCount(atom.update(value -> addToCount(value, 1))));
  }

  /** Adds 1 through a function that is distinct for each {@code variant} below 720. */
  public static CompletableFuture<Map<String, Object>> incrementWithVariant(
      AtomHandle<Map<String, Object>> atom, int variant) {
    List<UpdateFunction<Long>> remaining =
        new ArrayList<>(
            List.of(x -> x + 1, x -> x + 2, x -> x + 3, x -> x - 4, x -> x + 5, x -> x - 6));
    List<UpdateFunction<Long>> steps = new ArrayList<>();
    for (int rest = variant; !remaining.isEmpty(); rest /= remaining.size() + 1) {
      steps.add(remaining.remove(rest % remaining.size()));
    }
    return atom.updateAsync(
        value -> {
          long amount = 0;
          for (UpdateFunction<Long> step : steps) {
            amount = step.apply(amount);
          }
          return addToCount(value, amount);
        });
  }

  private static long incrementEach(List<RefHandle<Map<String, Object>>> refs) {
    for (RefHandle<Map<String, Object>> ref : refs) {
      ref.update(value -> addToCount(value, 1));
    }
    return refs.size();
  }

  public static CompletableFuture<Long> incrementAll(
      LockstepClient client, List<RefHandle<Map<String, Object>>> refs) {
    return client.transactAsync(() -> incrementEach(refs));
  }

  public static CompletableFuture<Long> sumAll(
      LockstepClient client, List<RefHandle<Map<String, Object>>> refs) {
    return client.transactAsync(
        () -> {
          long sum = 0;
          for (RefHandle<Map<String, Object>> ref : refs) {
            sum += getCount(ref.getValue());
          }
          return sum;
        });
  }

  public static CompletableFuture<Long> incrementReferenced(
      LockstepClient client, AtomHandle<List<RefHandle<Map<String, Object>>>> directory) {
    return client.transactAsync(() -> incrementEach(directory.getValue()));
  }

  public static CompletableFuture<Long> incrementSelected(
      LockstepClient client, List<RefHandle<Map<String, Object>>> refs, int first, int second) {
    return client.transactAsync(() -> incrementEach(List.of(refs.get(first), refs.get(second))));
  }
}
