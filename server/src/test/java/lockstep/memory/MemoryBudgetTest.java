package lockstep.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import lockstep.memory.MemoryBudget.Use;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final int ITEM_BYTES = 64 << 10;

  private final MemoryBudget budget = new MemoryBudget(2000L << 20, 800L << 20);
  private final MemoryPool pool = budget.getPool(Use.OUTPUTS);

  @Test
  void greedyHoldersLeaveAShareForOthers() {
    List<MemoryAccount> accounts =
        Stream.generate(() -> budget.openAccount(Use.OUTPUTS)).limit(9).toList();
    for (int round = 0; round < 10_000; round++) {
      accounts.stream()
          .filter(account -> account.canAdd(ITEM_BYTES))
          .forEach(account -> account.addBytes(ITEM_BYTES));
    }
    assertThat(accounts).allMatch(MemoryAccount::isFull);
    assertThat(pool.getFreeBytes()).isBetween(9L << 20, 10L << 20);
    assertThat(budget.openAccount(Use.OUTPUTS).canAdd(ITEM_BYTES)).isTrue();
  }

  @Test
  void exhaustedPoolAdmitsOnlySmallAllocations() {
    budget.openAccount(Use.OUTPUTS).addBytes(pool.getLimitBytes());
    assertThat(budget.openAccount(Use.OUTPUTS).canAdd(ITEM_BYTES)).isFalse();
    assertThat(budget.openAccount(Use.OUTPUTS).canAdd(100)).isTrue();
    assertThat(budget.openAccount(Use.INPUTS).canAdd(ITEM_BYTES)).isTrue();
  }

  @Test
  void closedAccountIgnoresLaterChanges() {
    MemoryAccount account = budget.openAccount(Use.OUTPUTS);
    account.setBytes(ITEM_BYTES + 1);
    assertThat(pool.getUsedBytes()).isEqualTo(ITEM_BYTES);
    account.close();
    account.addBytes(ITEM_BYTES);
    account.setBytes(ITEM_BYTES);
    assertThat(pool.getUsedBytes()).isZero();
  }
}
