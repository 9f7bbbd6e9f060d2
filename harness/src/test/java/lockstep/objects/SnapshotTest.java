package lockstep.objects;

import lockstep.test.ClojureTests;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  @Test
  void snapshotsAndBackups() {
    ClojureTests.runNamespace("lockstep.objects.snapshot-test");
  }
}
