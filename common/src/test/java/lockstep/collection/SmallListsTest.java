package lockstep.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SmallListsTest {
  @Test
  void listKeepsItsOrderAcrossItsRepresentations() {
    List<Integer> list = List.of();
    for (int size = 1; size <= 3 * SmallLists.MAX_IMMUTABLE_SIZE; size++) {
      list = SmallLists.append(list, size);
      assertThat(list).isEqualTo(IntStream.rangeClosed(1, size).boxed().toList());
    }
  }
}
