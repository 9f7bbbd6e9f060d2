package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.handle.LockstepException;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** Compiles {@code statements}, which use the atom {@code state}, once per {@code members}. */
  private List<JavaProgram> compileVersions(String statements, String... members) throws Exception {
    String declaration =
        "AtomHandle<Map<Object, Object>> state = client.atom(\"" + UUID.randomUUID() + "\");";
    List<JavaProgram> programs = new ArrayList<>();
    for (String version : members) {
      programs.add(
          JavaProgram.compileProgram(
              directory.resolve("version-" + programs.size()), version, declaration + statements));
    }
    return programs;
  }

  private static List<String> runVersions(List<JavaProgram> programs, int... indexes)
      throws Exception {
    List<String> outputs = new ArrayList<>();
    for (int index : indexes) {
      outputs.add(programs.get(index).runClasses(cluster.getServerList()));
    }
    return outputs;
  }

  private List<JavaProgram> compileCounters(String... keyDeclarations) throws Exception {
    return compileVersions(
        """
        state.create(Map.of());
        try {
          state.updateVoid(map -> { map.put(new Key(), (int) map.getOrDefault(new Key(), 0) + 1); return map; });
          System.out.println(state.getValue().values());
        } catch (LockstepException e) {
          System.out.println(e.getType());
        }
        """,
        keyDeclarations);
  }

  @Test
  void newerVersionKeepsTheSortedMapOfClonesThatItsConstructorMakes() throws Exception {
    List<JavaProgram> programs =
        compileVersions(
            """
            state.create(Map.of("parcel", new Parcel(new HashMap<>(Map.of("Label", new byte[1])))));
            System.out.print(((Parcel) state.getValue().get("parcel")).files().containsKey("LABEL"));
            """,
            "record Parcel(Map<String, byte[]> files) {}",
            """
            record Parcel(Map<String, byte[]> files) {
              Parcel {
                Map<String, byte[]> copy = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
                files.forEach((name, bytes) -> copy.put(name, bytes.clone()));
                files = copy;
              }
            }
            """);
    assertThat(runVersions(programs, 0, 1)).containsExactly("false", "true");
  }

  @Test
  void versionsShareAKeyWhoseFieldWasWidened() throws Exception {
    List<JavaProgram> programs =
        compileCounters(
            "record Key(int id) { Key() { this(7); } }",
            "record Key(long id) { Key() { this(7); } }");
    assertThat(runVersions(programs, 1, 0, 1)).containsExactly("[1]", "[2]", "[3]");
  }

  private List<JavaProgram> compileCountersWithAddedDefault() throws Exception {
    return compileCounters(
        "record Key(int id) { Key() { this(7); } }",
        """
            record Key(int id, String zone) {
              Key { zone = zone == null ? "main" : zone; }
              Key() { this(7, null); }
            }
            """);
  }

  @Test
  void olderVersionIsRefusedAMapWhoseKeyHasAnAddedField() throws Exception {
    assertThat(runVersions(compileCountersWithAddedDefault(), 1, 0, 1))
        .containsExactly("[1]", "FUNCTION_REJECTED", "[2]");
  }

  @Test
  void versionsShareAKeyThatTheOlderOneStored() throws Exception {
    assertThat(runVersions(compileCountersWithAddedDefault(), 0, 1, 0))
        .containsExactly("[1]", "[2]", "[3]");
  }

  @Test
  void versionWithACoarserEqualityIsRefused() throws Exception {
    List<JavaProgram> programs =
        compileVersions(
            """
            List<Stop> stops = List.of(new Stop(1, 1), new Stop(2, 1));
            state.create(Map.of(
                "hashed", new HashSet<>(stops),
                "sorted", new TreeSet<>(stops),
                "persistent", clojure.lang.PersistentTreeSet.create(clojure.lang.RT.seq(stops))));
            try {
              state.update(map -> new HashMap<>(map)).values()
                  .forEach(set -> System.out.print(((Set<?>) set).size()));
            } catch (LockstepException e) {
              System.out.print(e.getType());
            }
            """,
            """
            record Stop(int id, int rank) implements Comparable<Stop> {
              public int compareTo(Stop other) { return rank - other.rank; }
              public boolean equals(Object other) { return other instanceof Stop stop && rank == stop.rank; }
              public int hashCode() { return rank; }
            }
            """,
            """
            record Stop(int id, int rank) implements Comparable<Stop> {
              public int compareTo(Stop other) { return rank != other.rank ? rank - other.rank : id - other.id; }
            }
            """);
    assertThat(runVersions(programs, 1, 0, 1)).containsExactly("222", "FUNCTION_REJECTED", "222");
  }

  private List<JavaProgram> compileDrivers(String addedField, String defaultValue, String change)
      throws Exception {
    return compileVersions(
        """
        state.create(Map.of("driver", new Driver()));
        state.updateVoid(map -> { ((Driver) map.get("driver")).applyChange(); return new HashMap<>(map); });
        System.out.println(state.getValue().get("driver"));
        """,
        "record Driver(int id) { Driver() { this(7); } void applyChange() {} }",
        """
        record Driver(int id, %s added) {
          Driver { added = added == null ? %s : added; }
          Driver() { this(7, null); }
          void applyChange() { %s }
        }
        """
            .formatted(addedField, defaultValue, change));
  }

  @Test
  void updateDoesNotConvertTheRecordsThatItLeavesUnchanged() throws Exception {
    assertThat(runVersions(compileDrivers("List<Long>", "new ArrayList<>()", ""), 0, 1, 0))
        .containsExactly("Driver[id=7]", "Driver[id=7, added=[]]", "Driver[id=7]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Objects.requireNonNull(java.time.Instant.now());"})
  void updateKeepsAFieldThatItsConstructorWouldChange(String check) throws Exception {
    String declaration = "record Rate(double price) { Rate { %s } }";
    List<JavaProgram> versions =
        compileVersions(
            """
            state.create(Map.of("rate", new Rate(0.25)));
            state.updateVoid(map -> { map.put("other", new Rate(1)); return map; });
            System.out.println(state.getValue().get("rate"));
            """,
            declaration.formatted(""),
            declaration.formatted(check + "price = Math.floor(price);"));
    assertThat(runVersions(versions, 0, 1, 0))
        .containsExactly("Rate[price=0.25]", "Rate[price=0.0]", "Rate[price=0.25]");
  }

  /**
   * Returns what the first version reads after the second has added an entry beside {@code value}.
   */
  private String readAfterUpdate(String value, String fields, String constructorBody)
      throws Exception {
    String declaration = "record Rate(%s) { Rate { %s } }";
    List<JavaProgram> versions =
        compileVersions(
            """
            state.create(Map.of("value", createValue()));
            state.updateVoid(map -> { map.put("other", Rate.class.getName()); return map; });
            System.out.println(state.getValue().get("value"));
            """,
            declaration.formatted(fields, "") + "static Object createValue() {" + value + "}",
            declaration.formatted(fields, constructorBody)
                + "static Object createValue() { return 0; }");
    return runVersions(versions, 0, 1, 0).get(2);
  }

  @Test
  @ExpectedToFail(
      value = "the stored version shares the argument that the constructor modifies",
      withExceptions = AssertionError.class)
  void updateKeepsAFieldThatItsConstructorModifiesInPlace() throws Exception {
    assertThat(
            readAfterUpdate(
                "return new Rate(new ArrayList<>(List.of(0, 1)));",
                "List<Integer> prices",
                "prices.removeIf(price -> price == 0);"))
        .isEqualTo("Rate[prices=[0, 1]]");
  }

  @Test
  @ExpectedToFail(
      value = "a key under a custom comparator is stored in the version that ordered it",
      withExceptions = AssertionError.class)
  void updateKeepsASortedKeyThatItsConstructorWouldChange() throws Exception {
    assertThat(
            readAfterUpdate(
                """
                Set<Rate> rates = new TreeSet<>((Comparator<Rate> & java.io.Serializable) (a, b) -> Double.compare(a.price(), b.price()));
                rates.add(new Rate(0.25));
                return rates;
                """,
                "double price",
                "price = Math.floor(price);"))
        .isEqualTo("[Rate[price=0.25]]");
  }

  @Test
  void typeTestsDoNotMissAValueThatItsClassCannotHold() throws Exception {
    List<JavaProgram> versions =
        compileVersions(
            """
            if (state.create(createItems())) return;
            printResult(state, "parcel", item -> Parcel.class.isInstance(item));
            printResult(state, "parcel", Parcel.class::isInstance);
            printResult(state, "parcel", item -> item instanceof Record);
            printResult(state, "skill", item -> item instanceof Skill);
            printResult(state, "parcel", item -> item.getClass() == Parcel.class);
            printResult(state, "skill", item -> item.getClass() == Skill.class);
            printResult(state, "skill", item -> !(item instanceof Parcel));
            printResult(state, "parcel", item -> item instanceof Cargo);
            printResult(state, "pallet", item -> item instanceof Cargo);
            """,
            """
            sealed interface Cargo {}
            record Parcel(long id, String note) implements Cargo {}
            record Pallet() implements Cargo {}
            enum Skill { FORKLIFT, HAZMAT }
            static Map<Object, Object> createItems() {
              return Map.of("parcel", new Parcel(1, "fragile"), "pallet", new Pallet(), "skill", Skill.HAZMAT);
            }
            static void printResult(Object state, String key, UpdateFunction<Object> test) {}
            """,
            """
            sealed interface Cargo {}
            record Parcel(long id) implements Cargo {}
            enum Skill { FORKLIFT }
            static Map<Object, Object> createItems() { return Map.of(); }
            static void printResult(AtomHandle<Map<Object, Object>> state, String key, UpdateFunction<Object> test) {
              try {
                System.out.println(state.update(map -> { map.put("result", test.apply(map.get(key))); return map; }).get("result"));
              } catch (LockstepException e) {
                System.out.println(e.getMessage().contains("cannot hold it") ? "refused" : e);
              }
            }
            """);
    assertThat(runVersions(versions, 0, 1).get(1).lines())
        .containsExactly(
            "refused", "refused", "refused", "refused", "true", "true", "true", "true", "true");
  }

  @Test
  void compareAndSetMatchesAConvertedRecord() throws Exception {
    List<JavaProgram> versions =
        compileVersions(
            """
            if (state.create(Map.of("receipt", new Receipt(new byte[1]), "parcel", new Parcel(1)))) return;
            for (int change = 3; change >= 0; change--) {
              Map<Object, Object> expected = state.getValue();
              expected.put("parcel", ((Parcel) expected.get("parcel")).applyChange(change));
              System.out.print(state.compareAndSet(expected, Map.of()) + " ");
            }
            """,
            "record Receipt(byte[] signature) {} record Parcel(int id) { Parcel applyChange(int change) { return this; } }",
            """
            record Receipt(byte[] signature, String note) { Receipt(byte[] signature) { this(signature, null); } }
            record Parcel(int id, UUID token, String label, String zone) {
              Parcel {
                token = token == null ? UUID.randomUUID() : token;
                label = label == null ? "#" + token : label;
                zone = zone == null ? "main" : zone;
              }
              Parcel(int id) { this(id, null, null, null); }
              Parcel applyChange(int change) {
                return new Parcel(change == 1 ? 2 : id, token, change == 2 ? "other" : label, change == 3 ? "other" : zone);
              }
            }
            """);
    assertThat(runVersions(versions, 0, 1)).endsWith("false false false true");
  }

  @Test
  void updateStoresAChangeInsideADefaultValue() throws Exception {
    assertThat(
            runVersions(compileDrivers("List<Long>", "new ArrayList<>()", "added.add(1L);"), 0, 1))
        .endsWith("Driver[id=7, added=[1]]");
  }

  @Test
  void updateStoresADefaultValueWhoseSourceItModifies() throws Exception {
    List<JavaProgram> versions =
        compileVersions(
            """
            state.create(Map.of("route", new Route(new ArrayList<>(List.of("a", "b")))));
            state.updateVoid(map -> { ((Route) map.get("route")).applyChange(); return map; });
            System.out.println(state.getValue().get("route"));
            """,
            "record Route(List<String> stops) { void applyChange() {} }",
            """
            record Route(List<String> stops, Integer plannedCount) {
              Route { plannedCount = plannedCount == null ? stops.size() : plannedCount; }
              Route(List<String> stops) { this(stops, null); }
              void applyChange() { stops.remove(0); }
            }
            """);
    assertThat(runVersions(versions, 0, 1)).endsWith("Route[stops=[b], plannedCount=2]");
  }

  @Test
  void updateStoresADefaultValueWhoseSourceANestedRecordHasCopied() throws Exception {
    List<JavaProgram> versions =
        compileVersions(
            """
            state.create(Map.of("trip", new Trip(new Route(new ArrayList<>(List.of("a", "b"))))));
            state.updateVoid(map -> { ((Trip) map.get("trip")).applyChange(); return map; });
            System.out.println(state.getValue().get("trip"));
            """,
            "record Route(List<String> stops) {} record Trip(Route route) { void applyChange() {} }",
            """
            record Route(List<String> stops, String note) {
              Route { stops = new ArrayList<>(stops); note = note == null ? "" : note; }
              Route(List<String> stops) { this(stops, null); }
            }
            record Trip(Route route, Integer plannedCount) {
              Trip { plannedCount = plannedCount == null ? route.stops().size() : plannedCount; }
              Trip(Route route) { this(route, null); }
              void applyChange() { route.stops().remove(0); }
            }
            """);
    assertThat(runVersions(versions, 0, 1))
        .endsWith("Trip[route=Route[stops=[b], note=], plannedCount=2]");
  }

  @Test
  void recordsThatShareAMapStayWithinTheAllocationLimit() throws Exception {
    List<JavaProgram> versions =
        compileVersions(
            """
            Map<Integer, Integer> tariff = new HashMap<>();
            List<Parcel> parcels = new ArrayList<>();
            for (int id = 0; id < 8000; id++) {
              tariff.put(id, id);
              parcels.add(new Parcel(id, tariff));
            }
            state.create(Map.of("parcels", parcels));
            state.updateVoid(map -> {
              ((List<?>) map.get("parcels")).removeIf(parcel -> ((Parcel) parcel).isDelivered());
              return map;
            });
            System.out.println(((List<?>) state.getValue().get("parcels")).size());
            """,
            """
            record Parcel(int id, Map<Integer, Integer> tariff) { boolean isDelivered() { return id == 0; } }
            """,
            """
            record Parcel(int id, Map<Integer, Integer> tariff, String note) {
              Parcel { note = note == null ? "" : note; }
              Parcel(int id, Map<Integer, Integer> tariff) { this(id, tariff, null); }
              boolean isDelivered() { return id == 1; }
            }
            """);
    assertThat(runVersions(versions, 0, 1)).endsWith("7998");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new Contract(tariff)",
        "Optional.of(tariff)",
        "List.of(tariff)",
        "Collections.unmodifiableMap(tariff)"
      })
  void recordsThatWrapASharedMapStayWithinTheAllocationLimit(String wrapper) throws Exception {
    List<JavaProgram> versions =
        compileVersions(
            """
            Map<Integer, Integer> tariff = new HashMap<>();
            List<Parcel> parcels = new ArrayList<>();
            for (int id = 0; id < 8000; id++) {
              tariff.put(id, id);
              parcels.add(new Parcel(tariff));
            }
            state.create(Map.of("parcels", parcels));
            state.updateVoid(map -> { ((Parcel) ((List<?>) map.get("parcels")).get(0)).applyChange(); return map; });
            System.out.println(((Parcel) ((List<?>) state.getValue().get("parcels")).get(7999)).rateCount());
            """,
            """
            record Parcel(Map<Integer, Integer> tariff) { void applyChange() {} int rateCount() { return 0; } }
            """,
            """
            record Contract(Object tariff) {}
            record Parcel(Map<Integer, Integer> tariff, Object wrapper, Integer rateCount) {
              Parcel {
                wrapper = wrapper == null ? %s : wrapper;
                rateCount = rateCount == null ? tariff.size() : rateCount;
              }
              Parcel(Map<Integer, Integer> tariff) { this(tariff, null, null); }
              void applyChange() { tariff.remove(0); }
            }
            """
                .formatted(wrapper));
    assertThat(runVersions(versions, 0, 1)).endsWith("8000");
  }

  @Test
  void updateStoresADefaultValueThatIsNotRepeatable() throws Exception {
    for (String defaultValue : List.of("UUID.randomUUID()", "java.time.Instant.now()")) {
      List<String> outputs = runVersions(compileDrivers("Object", defaultValue, ""), 0, 1, 1);
      assertThat(outputs.get(2)).isEqualTo(outputs.get(1));
    }
  }

  @Test
  void localRecordKeepsItsNameAfterItsClassFileChanges() throws Exception {
    JavaProgram program =
        JavaProgram.compileProgram(
            directory,
            "",
            """
            record Label(int id) {}
            Path.of(arguments[1], Label.class.getName() + ".class").toFile().setLastModified(0);
            AtomHandle<String> label = client.atom("label");
            label.create("");
            System.out.println(label.update(unused -> new Label(1).toString()));
            """);
    assertThat(program.runClasses(cluster.getServerList(), program.classDirectory().toString()))
        .isEqualTo("Label[id=1]");
  }

  @Test
  void processShipsTheCodeThatItRunsAfterAJarOfItsManifestIsReplaced() throws Exception {
    Path olderDirectory = createPricingJar(100).resolveSibling("");
    Path newerDirectory = createPricingJar(10_000).resolveSibling("");
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(Attributes.Name.CLASS_PATH, "absent.jar main.jar per-100/app.jar");
    Path mainJar = directory.resolve("main.jar");
    new JarOutputStream(Files.newOutputStream(mainJar), manifest).close();
    assertThat(
            JavaProgram.runJava(
                mainJar,
                "App",
                cluster.getServerList(),
                newerDirectory.toString(),
                olderDirectory.toString()))
        .isEqualTo("1200");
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
            AtomHandle<Long> price = client.atom(UUID.randomUUID().toString());
            price.create(1000 + Pricing.addTax(0));
            if (Files.isDirectory(Path.of(arguments[2]))) {
              Files.move(Path.of(arguments[2]), Path.of(arguments[2] + ".old"));
            }
            Files.move(Path.of(arguments[1]), Path.of(arguments[2]), StandardCopyOption.ATOMIC_MOVE);
            System.out.println(price.update(Pricing::addTax));
            """)
        .createJar();
  }
}
