package lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import lockstep.environment.NodeOptions;
import lockstep.sandbox.SandboxLimits;
import lockstep.shard.ShardOptions;
import lockstep.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerConfigurationTest {
  private static final String MINIMAL = "node-id=2\ndata-directory=data\n";
  private static final String TYPICAL =
      MINIMAL + "zone=east\nwal-segment-size=8MiB\nallow-insecure-network=true\n";

  @TempDir Path directory;

  private ServerConfiguration parseBytes(byte[] content) throws IOException {
    Path file = Files.write(directory.resolve("node.properties"), content);
    return ServerConfiguration.parse(ConfigurationFile.read(file));
  }

  private ServerConfiguration parseText(String text) throws IOException {
    return parseBytes(text.getBytes(UTF_8));
  }

  @Test
  void appliesDefaultsAndResolvesPathsAgainstTheFile() throws IOException {
    ServerConfiguration configuration = parseText(MINIMAL);
    assertThat(configuration.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(configuration.nodeOptions().listenAddress())
        .isEqualTo(new Address("127.0.0.1", 7400));
    assertThat(configuration.shardOptions()).isEqualTo(ShardOptions.DEFAULTS);
    assertThat(configuration.sandboxLimits()).isEqualTo(SandboxLimits.DEFAULTS);
  }

  @ParameterizedTest
  @CsvSource({"256, '', 128", "1024, '', 512", "8192, '', 512", "256, min-wal-size=1GiB, 1024"})
  void limitsTheDefaultWalSizeToHalfOfTheHeap(long heapMib, String setting, long expectedMib)
      throws IOException {
    Path file = Files.writeString(directory.resolve("node.properties"), MINIMAL + setting);
    NodeOptions options =
        ServerConfiguration.parseNodeOptions(ConfigurationFile.read(file), heapMib << 20);
    assertThat(options.minWalBytes()).isEqualTo(expectedMib << 20);
  }

  @Test
  void readsTheFileAsPeopleSaveIt() throws IOException {
    ServerConfiguration expected = parseText(TYPICAL);
    assertThat(expected.nodeOptions().walSegmentBytes()).isEqualTo(8 << 20);
    assertThat(
            parseText(
                "\uFEFF# comment\r\n\r\n  Node_ID = 2 \r\ndata.directory:\tdata\t\r\nZONE=East\r"
                    + "wal-segment-size\u00A0=\u00A08 mib\r\nallow-insecure-network=TRUE\nnode-id=2"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "nodeid=1|unknown key \"nodeid\": remove it, or use one of node-id,",
        "node-id=3|node-id is set twice",
        "zone=|zone has the invalid value \"\": give a value",
        "pid-file=\"a b\"|without quotes",
        "pid-file=a # comment|a comment on the same line",
        "pid-file=~/a|~ is not expanded",
        "pid-file=C:\\users|Write a backslash as",
        "failure-timeout-ms=1s|failure-timeout-ms has the invalid value \"1s\": expected an integer",
        "failure-timeout-ms=99999999999999999999|expected an integer from 50",
        "wal-segment-size=64|expected a size from 64KiB to 1GiB",
        "wal-segment-size=2GiB|expected a size from 64KiB to 1GiB",
        "allow-insecure-network=yes|expected true or false",
        "listen-address=localhost|expected HOST:PORT",
        "listen-address=0.0.0.0:7400|not a loopback address",
        "listen-address=[::]:7400|not a loopback address",
        "failure-timeout-ms=25001|expected failure-timeout-ms (25001) <= 5 * taker-timeout-ms (5000)",
        "taker-timeout-ms=600000|<= session-timeout-ms",
      })
  void namesTheFileTheKeyAndTheFix(String line, String expectedMessage) {
    assertThatThrownBy(() -> parseText(MINIMAL + line))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith(directory.resolve("node.properties") + ": ")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesAMissingKeyAndAnotherEncoding() {
    assertThatThrownBy(() -> parseText("node-id=1"))
        .hasMessageContaining("data-directory is missing");
    for (Charset charset : List.of(UTF_16, UTF_16LE)) {
      assertThatThrownBy(() -> parseBytes(MINIMAL.getBytes(charset))).hasMessageContaining("UTF-8");
    }
  }

  @Test
  void acceptsAnyListenAddressWithTlsOrTheInsecureFlag() throws IOException {
    for (String line : List.of("allow-insecure-network=true", "tls-credential-file=node.pem")) {
      NodeOptions options = parseText(MINIMAL + "listen-address=0.0.0.0:1\n" + line).nodeOptions();
      assertThat(options.listenAddress()).isEqualTo(new Address("0.0.0.0", 1));
    }
  }

  @Test
  void parsesOrExplainsEveryMutatedFile() throws IOException {
    Random random = new Random(1);
    int refusalCount = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] content = TYPICAL.getBytes(UTF_8);
      content[random.nextInt(content.length)] = (byte) random.nextInt(140);
      try {
        parseBytes(content);
      } catch (ConfigurationException refused) {
        assertThat(refused.getMessage()).doesNotContain("\n");
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1000, 2999);
  }

  @Test
  void documentsEveryKey() throws IOException {
    String manual = Files.readString(Path.of("../docs/configuration.md"));
    for (Setting setting : Setting.values()) {
      assertThat(manual).contains("| `" + setting.getKey() + "` |");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "${DATA}",
        "/var/$DATA/a",
        "${DATA:-/a}",
        "$(DATA)",
        "%DATA%",
        "%DATA-DIR%",
        "%data.dir%",
        "!DATA!",
        "$[data]",
        "%S/lockstep",
        "/var/lib/node-%i",
        "%(data)s",
        "{{ data }}",
        "/data/{id}",
        "#{data}",
        "<DATA>",
        "@DATA@",
        "__DATA__",
        "`pwd`/a",
        "$env:DATA"
      })
  void refusesAPathWithAnUnexpandedVariable(String path) {
    for (String key :
        List.of("data-directory", "marker-directory", "pid-file", "tls-credential-file")) {
      String other = key.equals("data-directory") ? "" : "\ndata-directory=data";
      assertThatThrownBy(() -> parseText("node-id=0\n" + key + "=" + path + other))
          .hasMessageContainingAll(key, "is not expanded");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a%20b", "caf%C3%A9", "100%", "lockstep@0/data", "data (old)", "a__b__c", "US$"})
  void acceptsAPathWithOrdinaryPunctuation(String path) throws IOException {
    assertThat(parseText("node-id=0\ndata-directory=" + path).dataDirectory().toString())
        .endsWith(path);
  }
}
