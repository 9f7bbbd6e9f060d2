package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.handle.LockstepException;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes that share values, although they have other versions of the classes, or none. */
class JavaVersionsTest {
  private static TestCluster cluster;
  private static LockstepClient client;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start();
    client = LockstepClient.connect(cluster.getServerList());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void processWithoutTheClassesKeepsTheirValues() throws Exception {
    JavaProgram owner =
        JavaProgram.compileProgram(
            directory,
            """
            record DriverId(Object id) {}
            record ParcelId(Object id) {}
            enum Skill { FORKLIFT, HAZMAT }
            record Driver(EnumSet<Skill> skills, EnumSet<Skill> expired, EnumMap<Skill, Long> hours) {}
            """,
            """
            List<Object> keys = List.of(new DriverId(7L), new ParcelId(7L), new ParcelId(7));
            List<Object> value = List.of(
                new HashSet<>(keys),
                clojure.lang.PersistentHashSet.create(keys),
                new Driver(EnumSet.of(Skill.HAZMAT), EnumSet.noneOf(Skill.class),
                           new EnumMap<>(Map.of(Skill.HAZMAT, 1L))));
            client.atom("classless").create(value);
            System.out.println(value.equals(client.atom("classless").getValue()));
            """);
    assertThat(owner.runClasses(cluster.getServerList())).isEqualTo("true");
    AtomHandle<List<Object>> state = client.atom("classless");
    state.updateVoid(value -> List.copyOf(value));
    List<Object> copy = state.getValue();
    state.updateVoid(unused -> copy);
    assertThat(owner.runClasses(cluster.getServerList())).isEqualTo("true");
  }

  @Test
  void processWithoutTheClassIsRefusedIfItWouldMergeElements() throws Exception {
    JavaProgram.compileProgram(
            directory,
            "record Token(long id) { public boolean equals(Object other) { return this == other; } }",
            "client.atom(\"tokens\").create(new HashSet<>(List.of(new Token(1), new Token(1))));")
        .runClasses(cluster.getServerList());
    assertThatThrownBy(() -> client.atom("tokens").updateVoid(tokens -> List.of(tokens)))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("needs the class App$Token");
  }

  @Test
  void olderVersionOfARecordSharesValuesWithANewerOne() throws Exception {
    JavaProgram newer =
        JavaProgram.compileProgram(
            directory.resolve("newer"),
            "record Parcel(long id, String note, int weight) {}",
            """
            client.atom("loads").create(
                List.of(new Parcel(1, null, 0), new Parcel(2, null, 0), new Parcel(3, "fragile", 0)));
            System.out.println(client.atom("loads").getValue());
            """);
    JavaProgram older =
        JavaProgram.compileProgram(
            directory.resolve("older"),
            "record Parcel(long id) {}",
            """
            AtomHandle<List<Object>> loads = client.atom("loads");
            System.out.println(loads.getValue().get(0));
            loads.updateVoid(list -> { list.remove(new Parcel(1)); return list; });
            try {
              loads.updateVoid(list -> { list.removeIf(load -> !(load instanceof Parcel)); return list; });
            } catch (LockstepException e) {
              System.out.println(e.getType());
            }
            """);
    newer.runClasses(cluster.getServerList());
    assertThat(older.runClasses(cluster.getServerList()).lines())
        .containsExactly("Parcel[id=1]", "FUNCTION_REJECTED");
    assertThat(newer.runClasses(cluster.getServerList()))
        .isEqualTo("[Parcel[id=2, note=null, weight=0], Parcel[id=3, note=fragile, weight=0]]");
  }

  @Test
  void programThatRunsFromItsSourceFileGetsItsOwnRecords() throws Exception {
    JavaProgram program =
        JavaProgram.compileProgram(
            directory,
            "record Stock(long count) {}",
            """
            AtomHandle<Stock> stock = client.atom("stock");
            stock.create(new Stock(1));
            System.out.println(stock.update(value -> new Stock(value.count() + 1)).count());
            """);
    assertThat(
            JavaProgram.runJava(
                directory.resolve("absent"),
                program.sourceFile().toString(),
                cluster.getServerList()))
        .isEqualTo("2");
  }

  @Test
  void processShipsTheCodeThatItRunsAfterItsJarIsReplaced() throws Exception {
    Path olderJar = createPricingJar(100);
    Path newerJar = createPricingJar(10_000);
    assertThat(
            JavaProgram.runJava(
                olderJar, "App", cluster.getServerList(), newerJar.toString(), olderJar.toString()))
        .isEqualTo("1200");
  }

  /** Each version adds 20%, with its rate in units of 1 / {@code denominator}. */
  private Path createPricingJar(int denominator) throws Exception {
    return JavaProgram.compileProgram(
            directory.resolve("per-" + denominator),
            """
            static class Pricing {
              static long rate = %d;
              static long addTax(long price) { return price + price * rate / %d; }
            }
            """
                .formatted(denominator / 5, denominator),
            """
            AtomHandle<Long> price = client.atom("price");
            price.create(1000 + Pricing.addTax(0));
            Files.move(Path.of(arguments[1]), Path.of(arguments[2]), StandardCopyOption.ATOMIC_MOVE);
            System.out.println(price.update(Pricing::addTax));
            """)
        .createJar();
  }
}
