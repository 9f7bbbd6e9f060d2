package lockstep.project;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardMap;
import lockstep.shard.link.RoutedFootprint;
import lockstep.shard.state.ShardState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of docs/architecture.md. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("lockstep");

  /** The packages that the simulator runs on its own loops, network, disks and clock. */
  private static final String[] SANS_IO_PACKAGES = {
    "lockstep.client.channel.queue..",
    "lockstep.client.connection..",
    "lockstep.client.core..",
    "lockstep.client.delivery..",
    "lockstep.client.session..",
    "lockstep.cluster..",
    "lockstep.control..",
    "lockstep.environment..",
    "lockstep.exchange..",
    "lockstep.gateway..",
    "lockstep.invariant..",
    "lockstep.memory..",
    "lockstep.network..",
    "lockstep.node..",
    "lockstep.peer..",
    "lockstep.raft..",
    "lockstep.replica..",
    "lockstep.resource..",
    "lockstep.shard..",
    "lockstep.time.."
  };

  /** Each uses only those after it. */
  private static final List<String> SERVER_LAYERS =
      splitNames(
          "node control network replica resource environment gateway peer cluster shard raft storage memory");

  /** Each uses only those after it. A dot stands for the classes of the parent package. */
  private static final List<String> SHARD_LAYERS =
      splitNames(
          "machine legacy leader . inspection state cut routing ordering move transaction link access topic channel object expiry session snapshot collection");

  private static final List<String> LEADER_LAYERS =
      splitNames(
          ". policy transaction.participant transaction.origin transaction.coordinator object cut channel topic watch routing move ordering session link term access");

  private static final int MAX_CYCLE_CLASS_COUNT = 8;

  /** Matches the start of a member's full name. */
  private static final Pattern FORBIDDEN_MEMBER =
      Pattern.compile(
          String.join(
              "|",
              // Threads, and waiting for them.
              "java\\.lang\\.(Thread\\.|Process|Runtime\\.|Object\\.wait)",
              "java\\.util\\.(Timer|.*\\.parallel)",
              "java\\.util\\.concurrent\\.(Executors|.*Pool|Scheduled|CountDownLatch|Semaphore)",
              "java\\.util\\.concurrent\\.(locks\\.|.*BlockingQueue|TimeUnit\\.sleep)",
              "java\\.util\\.concurrent\\..*Future\\.(get\\(|join|.*Timeout|delayed)",
              "java\\.util\\.concurrent\\..*Async\\((?!.*Executor)",
              // Sockets and files.
              "io\\.netty\\.|lockstep\\.transport\\.Netty|lockstep\\.storage\\.FileDisk",
              "java\\.net\\.(?!\\w*Exception)",
              "java\\.nio\\.(channels|file)\\.|java\\.io\\.(File|RandomAccessFile)",
              // Real clocks and unseeded randomness.
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)",
              "java\\.lang\\.management\\.|java\\.time\\.(Clock|.*\\.now)|java\\.util\\.Date",
              "java\\.util\\.(.*Random\\.<init>\\(\\)|UUID\\.randomUUID)|java\\.lang\\.Math\\.random",
              "java\\.util\\.concurrent\\.ThreadLocalRandom|java\\.security\\.SecureRandom"));

  @Test
  void packagesHaveNoCycles() {
    slices().matching("lockstep.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void sansIoPackagesUseNoThreadSocketFileOrClock() {
    noClasses()
        .that()
        .resideInAnyPackage(SANS_IO_PACKAGES)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it is a thread, a socket, a file, a real clock or unseeded randomness",
                access -> FORBIDDEN_MEMBER.matcher(access.getTarget().getFullName()).lookingAt()))
        .check(CLASSES);
  }

  @Test
  void packagesUseOnlyLowerLayers() {
    checkLayers("lockstep", SERVER_LAYERS);
    checkLayers("lockstep.shard", SHARD_LAYERS);
    checkLayers("lockstep.shard.leader", LEADER_LAYERS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shard", "replica", "node", "control"})
  void classCyclesAreSmall(String packageName) {
    Map<String, Set<String>> dependencies = new HashMap<>();
    for (JavaClass origin : CLASSES.that(resideInAPackage("lockstep." + packageName + ".."))) {
      Set<String> targets =
          dependencies.computeIfAbsent(getTopLevelName(origin), unused -> new HashSet<>());
      origin
          .getDirectDependenciesFromSelf()
          .forEach(dependency -> targets.add(getTopLevelName(dependency.getTargetClass())));
    }
    assertThat(dependencies).isNotEmpty();

    Map<String, Set<String>> reachable = new HashMap<>();
    dependencies
        .keySet()
        .forEach(name -> reachable.put(name, findReachableNames(name, dependencies)));
    reachable.forEach(
        (name, targets) ->
            assertThat(targets.stream().filter(target -> reachable.get(target).contains(name)))
                .as("the classes in a cycle with %s", name)
                .hasSizeLessThanOrEqualTo(MAX_CYCLE_CLASS_COUNT));
  }

  @Test
  void onlyTheStateMachineUsesTheLeaderClasses() {
    noClasses()
        .that()
        .resideOutsideOfPackages("lockstep.shard.leader..", "lockstep.shard.machine")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("lockstep.shard.leader..")
        .check(CLASSES);
  }

  @Test
  void thePartsOfALeaderGetOnlyTheirTables() {
    noClasses()
        .that()
        .resideInAPackage("lockstep.shard.leader..")
        .and()
        .haveNameNotMatching(".*\\.(LeaderDispatcher|Term)")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(ShardState.class)
        .check(CLASSES);
  }

  @Test
  void onlyTheShardMapDerivesAShardFromAName() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "lockstep.benchmark..", "lockstep.fault..", "lockstep.simulation..")
        .and()
        .doNotBelongToAnyOf(ShardMap.class)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it is ObjectName.getShard",
                access ->
                    access.getTargetOwner().isEquivalentTo(ObjectName.class)
                        && access.getName().equals("getShard")))
        .check(CLASSES);
  }

  @Test
  void replicatedStateDerivesNoOwnerFromAName() {
    noClasses()
        .that()
        .resideInAPackage("lockstep.shard..")
        .and()
        .resideOutsideOfPackages("..shard.leader..", "..shard.ordering", "..shard.legacy")
        .and()
        .doNotBelongToAnyOf(RoutedFootprint.class)
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(ShardMap.class, RoutedFootprint.class)
        .check(CLASSES);
  }

  @Test
  void theClientSessionKnowsNoKindOfOperation() {
    noClasses()
        .that()
        .resideInAnyPackage("lockstep.client.session", "lockstep.client.connection")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("lockstep\\.protocol\\.Operation\\$.*")
        .check(CLASSES);
  }

  @Test
  void sansIoPackagesDoNotUseClojure() {
    noClasses()
        .that()
        .resideInAnyPackage(SANS_IO_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAPackage("clojure..")
        .check(CLASSES);
  }

  private static List<String> splitNames(String names) {
    return List.of(names.split(" ", -1));
  }

  private static void checkLayers(String parent, List<String> layers) {
    String[] patterns =
        layers.stream()
            .map(name -> name.equals(".") ? parent : parent + "." + name + "..")
            .toArray(String[]::new);
    for (int index = 1; index < patterns.length; index++) {
      noClasses()
          .that()
          .resideInAPackage(patterns[index])
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(Arrays.copyOf(patterns, index))
          .check(CLASSES);
    }
  }

  private static String getTopLevelName(JavaClass type) {
    return type.getBaseComponentType().getName().replaceFirst("\\$.*", "");
  }

  /** Returns the keys of {@code dependencies} that {@code start} leads to, including itself. */
  private static Set<String> findReachableNames(
      String start, Map<String, Set<String>> dependencies) {
    Set<String> names = new HashSet<>(Set.of(start));
    ArrayDeque<String> queue = new ArrayDeque<>(names);
    while (!queue.isEmpty()) {
      dependencies.get(queue.remove()).stream()
          .filter(name -> dependencies.containsKey(name) && names.add(name))
          .forEach(queue::add);
    }
    return names;
  }
}
