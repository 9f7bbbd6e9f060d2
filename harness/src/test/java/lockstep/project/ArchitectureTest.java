package lockstep.project;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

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
    "lockstep.client.session..",
    "lockstep.client.delivery..",
    "lockstep.cluster..",
    "lockstep.exchange..",
    "lockstep.gateway..",
    "lockstep.memory..",
    "lockstep.node..",
    "lockstep.peer..",
    "lockstep.raft..",
    "lockstep.replica..",
    "lockstep.shard.."
  };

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
  void onlyTheStateMachineUsesTheLeaderClasses() {
    noClasses()
        .that()
        .resideOutsideOfPackages("lockstep.shard.leader", "lockstep.shard.machine")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("lockstep.shard.leader")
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
}
