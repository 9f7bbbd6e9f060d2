package lockstep.function;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.lang.ArraySeq;
import clojure.lang.IFn;
import clojure.lang.RT;
import clojure.lang.Util;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import lockstep.protocol.BundleId;
import lockstep.value.TestHandles;
import lockstep.value.ValueCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs, in this JVM, the calls that differently configured client processes capture. */
class ClientProcessTest {
  private static final ValueCodec GENERIC_CODEC =
      LinkedBundle.createEmpty(TestServer.INSTANCE, TestHandles.INSTANCE).getValueCodec();

  @TempDir Path directory;

  @Test
  void bundlesDoNotDependOnGensymsOrIdentityHashes() throws Exception {
    Map<String, BundleId> bundleIds = runCalls("", List.of(), "0");
    assertThat(bundleIds).hasSizeGreaterThan(50);
    assertThat(runCalls("", List.of(), "99000")).isEqualTo(bundleIds);
  }

  @Test
  void codeCompiledAheadOfTimeNeedsNoAgent() throws Exception {
    String classes = Files.createDirectory(directory.resolve("classes")).toString();
    runClient(classes, List.of(), "0", classes);
    assertThat(runCalls(classes, List.of("-XX:-EnableDynamicAgentLoading"), "0")).isNotEmpty();
  }

  @Test
  void directlyLinkedCodeWithoutFramesRuns() throws Exception {
    List<String> options = List.of("-Dclojure.compiler.direct-linking=true", "-Xverify:none");
    assertThat(runCalls("", options, "0")).isNotEmpty();
  }

  @Test
  void codeFromClojure111Runs() throws Exception {
    String jar = "target/dependency/clojure-1.11.jar";
    assertThat(Path.of(jar)).exists();
    assertThat(runCalls(jar, List.of(), "0")).isNotEmpty();
  }

  /** Checks each call's result against the client's local one, and returns the bundle ids. */
  private Map<String, BundleId> runCalls(String classPath, List<String> options, String offset)
      throws Exception {
    Map<String, BundleId> bundleIds = new LinkedHashMap<>();
    for (Object element : (List<?>) GENERIC_CODEC.decode(runClient(classPath, options, offset))) {
      List<?> recorded = (List<?>) element;
      String name = (String) recorded.get(0);
      byte[] bundle = (byte[]) recorded.get(1);
      LinkedBundle linked = TestServer.linkBundle(bundle);
      Object[] values = linked.decodeCall((byte[]) recorded.get(2)).values();
      ValueCodec codec = linked.getValueCodec();
      values[1] = codec.decode((byte[]) values[1]);
      Object result = ((IFn) values[0]).applyTo(RT.next(ArraySeq.create(values)));
      Object expected = codec.decode((byte[]) recorded.get(3));
      assertThat(Util.equiv(result, expected)).as("%s: %s = %s", name, result, expected).isTrue();
      if (bundle != null) {
        bundleIds.put(name, BundleId.compute(bundle));
      }
    }
    return bundleIds;
  }

  private byte[] runClient(String classPathPrefix, List<String> options, String... arguments)
      throws IOException, InterruptedException {
    Path output = directory.resolve("calls");
    Path log = directory.resolve("log");
    String classPath = System.getProperty("java.class.path");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    Path temporaryDirectory = Files.createTempDirectory(directory, "temporary files");
    command.add("-Djava.io.tmpdir=" + temporaryDirectory);
    command.addAll(options);
    command.add("-cp");
    command.add(
        classPathPrefix.isEmpty() ? classPath : classPathPrefix + File.pathSeparator + classPath);
    command.addAll(
        List.of("clojure.main", "-m", "lockstep.function.client-process", output.toString()));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
      assertThat(temporaryDirectory).isEmptyDirectory();
    } finally {
      process.destroyForcibly();
    }
    return Files.readAllBytes(output);
  }
}
