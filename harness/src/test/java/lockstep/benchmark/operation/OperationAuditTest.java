package lockstep.benchmark.operation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import lockstep.benchmark.workload.Violations;
import lockstep.protocol.ObjectName;
import org.junit.jupiter.api.Test;

class OperationAuditTest {
  @Test
  void counterResultsMustBeExactlyOneToN() {
    assertThat(auditCounter(3, 2, 1, 3)).isEqualTo("ok");
    assertThat(auditCounter(4, 1, 3, 4)).contains("none of 3 swaps returned 2", "counter is 4");
    assertThat(auditCounter(2, 1, 2, 2)).contains("none of 3 swaps returned 3", "counter is 2");
  }

  private static String auditCounter(long finalValue, int... results) {
    BitSet resultSet = new BitSet();
    Arrays.stream(results).forEach(resultSet::set);
    Violations violations = new Violations();
    CounterIncrement.checkResults(resultSet, results.length, finalValue, violations);
    return violations.describe();
  }

  @Test
  void keyMustChangeBySumOfAllMachinesTallies() {
    KeyTally first = new KeyTally(2);
    KeyTally second = new KeyTally(2);
    first.add(0, 5);
    second.add(0, -2);
    KeyTally sum = KeyTally.merge(List.of(first.export(), second.export()));
    Violations violations = new Violations();
    sum.check(0, 3, violations);
    sum.check(1, 1, violations);
    assertThat(violations.describe()).isEqualTo("key 1 changed by 1, expected 0");
  }

  @Test
  void hotPairIsOnDifferentShards() {
    for (int shardCount : List.of(16, 64, 256)) {
      assertThat(ObjectName.of(Transfer.formatName("bench/", 0)).getShard(shardCount))
          .isNotEqualTo(ObjectName.of(Transfer.formatName("bench/", 1)).getShard(shardCount));
    }
  }
}
