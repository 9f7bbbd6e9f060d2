package lockstep.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import lockstep.function.TestServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("JdkObsolete")
class CollectionViewTest {
  private static final ValueCodec CODEC = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);

  private final List<Long> list = new ArrayList<>(List.of(1L, 2L, 3L));
  private final TreeMap<Long, Long> map = new TreeMap<>(Map.of(1L, 1L, 2L, 2L, 3L, 3L));

  private static void assertRefused(Object value) {
    assertThatThrownBy(() -> CODEC.encode(value))
        .isInstanceOf(UnencodableValueException.class)
        .hasMessageContaining("copy the view");
    assertThatThrownBy(() -> TestServer.ENCODER.encode(value))
        .hasMessageContaining("copy the view");
  }

  @Test
  void viewIsRefusedTogetherWithItsCollectionOrAnotherView() {
    List<Long> queue = new LinkedList<>(list);
    TreeSet<Long> set = new TreeSet<>(list);
    Long[] array = {1L, 2L};
    for (List<Object> pair :
        List.<List<Object>>of(
            List.of(list.subList(0, 1), list),
            List.of(list.subList(0, 2), Collections.unmodifiableList(list.subList(1, 3))),
            List.of(queue.subList(1, 3).subList(1, 2), queue),
            List.of(map.keySet(), map),
            List.of(map.subMap(1L, false, 3L, true).descendingKeySet(), map),
            List.of(map.headMap(3L), map.tailMap(2L)),
            List.of(set.headSet(3L, false).descendingSet(), set),
            List.of(set.headSet(3L), set.tailSet(2L)),
            List.of(Arrays.asList(array), array),
            List.of(Arrays.asList(array), Arrays.asList(array).subList(0, 1)))) {
      assertRefused(pair);
      assertRefused(List.of(pair.get(1), pair.get(0)));
    }
    Map<String, Object> row = new HashMap<>();
    row.put("columns", row.keySet());
    assertRefused(row);
  }

  @Test
  void collectionIsRefusedAfterACopyOfItsWrapper() {
    List<Long> wrapper = Collections.unmodifiableList(list);
    assertRefused(List.of(wrapper, wrapper, list));
    List<?> decoded = (List<?>) CODEC.decode(CODEC.encode(List.of(wrapper, list, wrapper)));
    assertThat(decoded).allMatch(element -> element == decoded.get(0));
  }

  @Test
  void viewsOfSeparateOrImmutableCollectionsAreCopies() {
    List<Long> immutable = List.copyOf(list);
    List<?> views =
        List.of(
            list.subList(0, 1),
            map.keySet(),
            immutable,
            immutable.subList(0, 2),
            immutable.subList(1, 3));
    assertThat(CODEC.decode(CODEC.encode(views))).isEqualTo(views);
  }

  /** Release 0.3.0 encoded each pair of a view and its collection. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2000022901200003c1c2c301022400",
        "200002290220060003c1c1c2c2c3c32400",
        "2000022902290420060003c1c1c2c2c3c301c102c32400",
        "200002290320040003c1c2c30001c32400"
      })
  void storedViewFollowsItsCollection(String encoding) {
    List<?> pair = (List<?>) CODEC.decode(HexFormat.of().parseHex(encoding));
    Iterator<?> iterator = ((Collection<?>) pair.get(0)).iterator();
    iterator.next();
    iterator.remove();
    assertThat(clojure.lang.RT.count(pair.get(1))).isEqualTo(2);
  }

  @Test
  void storedListFollowsItsArray() {
    List<?> pair =
        (List<?>)
            CODEC.decode(
                HexFormat.of().parseHex("20000229001e018e6a6176612e6c616e672e4c6f6e6702c1c22400"));
    ((Long[]) pair.get(1))[0] = 7L;
    assertThat(pair.get(0)).isEqualTo(List.of(7L, 2L));
  }
}
