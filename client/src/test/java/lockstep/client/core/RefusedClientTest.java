package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static lockstep.client.session.RequestFailure.Kind.CLIENT_REFUSED;
import static lockstep.client.session.RequestFailure.Kind.OUTCOME_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.Test;

/** A client that was connected, and that the servers now refuse. */
class RefusedClientTest {
  private static final ObjectName NAME = ObjectName.of("tasks");
  private static final Operation PUT = new Operation.Put(NAME, new byte[1]);
  private static final String REASON = "protocol version 4 is not supported";

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ClientCore client = cluster.client;
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final RecordingHandler handler = new RecordingHandler();

  /** Makes the first {@code refusingCount} servers refuse the client, and stops the others. */
  private void refuseClient(int refusingCount) {
    for (int index = 0; index < cluster.servers.size(); index++) {
      cluster.servers.get(index).refusal = REASON;
      cluster.servers.get(index).isDown = index >= refusingCount;
    }
    disconnectClient();
  }

  private void disconnectClient() {
    cluster.servers.stream()
        .filter(ScriptedCluster.Server::isConnected)
        .forEach(ScriptedCluster.Server::disconnect);
  }

  @Test
  void operationsWithoutATimeoutReportTheCause() {
    RecordingHandler sentPutHandler = new RecordingHandler();
    client.submit(PUT, null, NO_TIMEOUT, sentPutHandler);
    client.take(NAME, handler);
    leader.acceptAttach();
    refuseClient(2);
    client.submit(PUT, null, NO_TIMEOUT, handler);
    client.submit(new Operation.AwaitNotice(NAME), null, NO_TIMEOUT, handler);
    client.reserve(NAME, true, NO_TIMEOUT, handler);
    client.watch(NAME, NO_TIMEOUT, handler);
    client.read(NAME, NO_TIMEOUT, handler);
    cluster.advanceMillis(9000);
    assertThat(handler.events).isEmpty();
    cluster.advanceMillis(3000);
    assertThat(handler.events).hasSize(6).containsOnly(CLIENT_REFUSED);
    assertThat(sentPutHandler.events).containsExactly(OUTCOME_UNKNOWN);
    assertThat(handler.failure.message()).contains(REASON);
    assertThat(sentPutHandler.failure.message()).contains(REASON);
  }

  @Test
  void timeoutNamesAnotherCluster() {
    cluster.servers.forEach(server -> server.clusterId++);
    disconnectClient();
    client.read(NAME, TimeUnit.SECONDS.toNanos(3), handler);
    cluster.advanceMillis(3100);
    assertThat(handler.failure.message()).contains("the server belongs to another cluster");
  }

  @Test
  void refusalByAMinorityIsAnOutage() {
    refuseClient(1);
    client.take(NAME, handler);
    cluster.advanceMillis(60_000);
    assertThat(handler.events).isEmpty();
  }

  @Test
  void clientWorksOnceItIsAcceptedAgain() {
    refuseClient(3);
    cluster.advanceMillis(12_000);
    client.submit(PUT, null, NO_TIMEOUT, handler);
    cluster.advanceMillis(300);
    cluster.servers.forEach(server -> server.refusal = null);
    cluster.advanceMillis(2000);
    client.submit(PUT, null, NO_TIMEOUT, handler);
    leader.acceptAttach();
    leader.reply(1, new Result.Done());
    assertThat(handler.events).containsExactly(CLIENT_REFUSED, new Result.Done());
  }
}
