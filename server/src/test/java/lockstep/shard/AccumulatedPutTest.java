package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.channel.ChannelRequests;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.session.Session;
import lockstep.shard.session.SessionTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The parked outputs of a transducer that can hold inputs, at the end of their session. */
class AccumulatedPutTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("batches", 0);

  @Test
  void sessionEndAdmitsOnlyAccumulatedPuts() {
    assertThat(
            takeAfterSessionEnd(
                new Operation.PutAccumulated(channel, encodeValue("first"), 0, false, 0, false),
                new Operation.PutAll(channel, encodeValue("stateless"), 0, false),
                new Operation.PutAll(channel, encodeValue("continuation"), 0, true),
                new Operation.PutAccumulated(channel, encodeValue("final"), 0, true, 0, false)))
        .containsExactly("buffered", "first", "final");
  }

  @Test
  void sessionEndAdmitsOnlyPutsWithAllParts() {
    assertThat(
            takeAfterSessionEnd(
                new Operation.PutPart(channel, encodeValue("1.0"), 0, false, true, 0, 1, 0, false),
                new Operation.PutPart(channel, encodeValue("1.1"), 0, true, true, 0, 1, 1, true),
                new Operation.PutPart(channel, encodeValue("2.0"), 0, false, true, 0, 2, 0, false)))
        .containsExactly("buffered", "1.0", "1.1");
    worker.put(channel, "later");
    fixture.settle();
    assertThat(worker.getDeliveredValues()).endsWith("1.1", "later");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 2"})
  void replayedSessionEndFollowsTheFormatOfItsEntry(int formatVersion, long expectedValueCount) {
    SessionTable sessions = new SessionTable();
    ChannelTable channels = new ChannelTable(sessions);
    channels.setLogFormatVersion(formatVersion);
    sessions.openSession(new ClientMessage.SessionNonce(1, 1));
    Session session = sessions.getSession(1);
    for (Operation.ChannelOperation operation :
        List.of(
            new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)),
            new Operation.PutAll(channel, encodeValue("buffered"), 0, false),
            new Operation.PutAccumulated(channel, encodeValue("parked"), 0, false, 0, false))) {
      new ChannelRequests(channels).applyRequest(session, session.getNextSequence(), operation);
    }
    assertThat(channels.countParkedWrites()).isOne();
    sessions.closeSession(session);
    assertThat(channels.countParkedWrites()).isZero();
    assertThat(channels.countBufferedValues()).isEqualTo(expectedValueCount);
  }

  private List<String> takeAfterSessionEnd(Operation... parkedPuts) {
    producer.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    worker.put(channel, "buffered");
    for (Operation put : parkedPuts) {
      producer.send(put);
    }
    fixture.settle();
    producer.sendMessage(new ClientMessage.CloseSession(0));
    fixture.settle();
    fixture.checkReplicas();
    worker.demand(channel, 10);
    fixture.settle();
    return worker.getDeliveredValues();
  }

  private static List<byte[]> encodeValue(String value) {
    return List.of(value.getBytes(UTF_8));
  }
}
