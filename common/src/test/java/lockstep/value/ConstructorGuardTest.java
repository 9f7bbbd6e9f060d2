package lockstep.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConstructorGuardTest {
  private static final int RECORD_COUNT = 1000;

  record Stop(int id, List<Integer> visits) {
    Stop {
      if (id == RECORD_COUNT) {
        visits.add(id);
      }
    }
  }

  @Test
  void undoesALateWriteToASharedArgument() throws ReflectiveOperationException {
    ConstructorGuard guard = new ConstructorGuard();
    List<Integer> visits = new ArrayList<>(Collections.nCopies(RECORD_COUNT, 0));
    for (int id = 1; id <= RECORD_COUNT; id++) {
      guard.invokeConstructor(Stop.class.getDeclaredConstructors()[0], new Object[] {id, visits});
    }
    guard.restoreArguments();
    assertThat(visits).hasSize(RECORD_COUNT).containsOnly(0);
  }
}
