package lockstep.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.junit.jupiter.api.Test;

class MessageRunsTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");

  private final Random random = new Random(1);

  /** Returns 1 nearly always, so that most messages continue a run and each field breaks some. */
  private int drawField() {
    return random.nextInt(12) == 0 ? 2 : 1;
  }

  private ObjectName drawName() {
    return ObjectName.of("name" + drawField());
  }

  private byte[] drawBytes() {
    byte[] bytes = new byte[random.nextInt(20)];
    random.nextBytes(bytes);
    return bytes;
  }

  private ClientMessage.ShardMessage drawRequest(long sequence, boolean isPut) {
    if (drawField() == 2) {
      return new ClientMessage.Abandon(drawField(), sequence);
    }
    Operation operation =
        isPut
            ? new Operation.Put(drawName(), drawBytes())
            : new Operation.Transact(
                new Call(new BundleId(0, drawField()), drawBytes()),
                List.of(drawName()),
                List.of(new DeliveryId(CHANNEL, drawField(), 1)),
                List.of(drawName()),
                drawField() == 2);
    long precedingPut = isPut ? sequence - drawField() : drawField() - 1;
    return new ClientMessage.Request(
        drawField(),
        drawField(),
        sequence,
        drawField(),
        precedingPut,
        drawField(),
        drawField(),
        drawField() == 2,
        operation);
  }

  private ServerMessage drawReply(long number) {
    CommitReceipt receipt = new CommitReceipt(1, drawField(), 0);
    DeliveredValue value =
        new DeliveredValue(
            new DeliveryId(drawName(), random.nextInt(999), drawField()),
            drawField(),
            drawField(),
            drawBytes());
    return switch (random.nextInt(8)) {
      case 0 -> new ServerMessage.ReadReply(drawField(), number, receipt, null);
      case 1 ->
          new ServerMessage.ReadReply(
              drawField(),
              number,
              receipt,
              new StoredObject(ObjectKind.ATOM, drawBytes(), null, null));
      case 2, 3 ->
          new ServerMessage.Reply(
              drawField(), drawField(), number, receipt, new Result.Returned(drawBytes()));
      default -> new ServerMessage.Delivered(drawField(), drawField(), number, drawField(), value);
    };
  }

  private static <T> List<String> encodeEach(Class<T> type, List<? extends T> messages) {
    return messages.stream().map(Codec.of(type)::encode).map(HexFormat.of()::formatHex).toList();
  }

  private static ClientMessage.Request createSwap(long sequence, int payloadBytes) {
    Call call = new Call(null, new byte[payloadBytes]);
    Operation swap = new Operation.Transact(call, List.of(CHANNEL), List.of(), List.of(), true);
    return new ClientMessage.Request(1, 1, sequence, 1, 0, 1, 1, false, swap);
  }

  private static boolean hasSmallSuccessor(ClientMessage.Request next, int truncatedBytes) {
    WireWriter writer = new WireWriter();
    RequestRun encoder = new RequestRun();
    encoder.write(writer, createSwap(1, 1));
    encoder.write(writer, next);
    WireReader packet =
        new WireReader(Arrays.copyOf(writer.toByteArray(), writer.size() - truncatedBytes));
    RequestRun decoder = new RequestRun();
    ClientMessage.Request first = (ClientMessage.Request) decoder.read(packet, 1);
    assertThat(decoder.hasSmallSuccessor(createSwap(1, 1), packet)).isFalse();
    return decoder.hasSmallSuccessor(first, packet);
  }

  @Test
  void smallSuccessorIsCompleteAndShorterThan128Bytes() {
    assertThat(hasSmallSuccessor(createSwap(2, 0), 0)).isTrue();
    assertThat(hasSmallSuccessor(createSwap(2, 127), 0)).isTrue();
    assertThat(hasSmallSuccessor(createSwap(2, 128), 0)).isFalse();
    assertThat(hasSmallSuccessor(createSwap(3, 5), 0)).isFalse();
    for (int truncatedBytes = 1; truncatedBytes <= 7; truncatedBytes++) {
      assertThat(hasSmallSuccessor(createSwap(2, 5), truncatedBytes)).isFalse();
    }
  }

  @Test
  void frameKeepsTheMessagesOfEachShardInOrder() {
    for (int round = 0; round < 500; round++) {
      boolean isPut = round % 2 == 0;
      List<ClientMessage> messages = new ArrayList<>();
      IntStream.range(2, 40).forEach(sequence -> messages.add(drawRequest(sequence, isPut)));
      List<ClientMessage> decoded =
          ClientFrame.decode(new WireReader(ClientFrame.encode(messages)));
      Comparator<ClientMessage> byShard =
          Comparator.comparingInt(message -> ((ClientMessage.ShardMessage) message).shard());
      messages.sort(byShard);
      decoded.sort(byShard);
      assertThat(encodeEach(ClientMessage.class, decoded))
          .isEqualTo(encodeEach(ClientMessage.class, messages));
    }
  }

  @Test
  void successorTakesTwoBytesMoreThanItsValue() {
    List<ClientMessage> puts = new ArrayList<>();
    for (int sequence = 1; sequence <= 3; sequence++) {
      puts.add(
          new ClientMessage.Request(
              0, 1, sequence, 1, sequence - 1, new Operation.Put(CHANNEL, new byte[10])));
    }
    assertThat(ClientFrame.encode(puts).length - ClientFrame.encode(puts.subList(0, 2)).length)
        .isEqualTo(12);
  }

  @Test
  void successorWithoutARequestIsMalformed() {
    assertThatThrownBy(() -> ClientFrame.decode(new WireReader(new byte[] {1, 2, (byte) 254, 0})))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void oneDecoderReadsConcatenatedRuns() {
    List<ServerMessage> messages = new ArrayList<>();
    WireWriter writer = new WireWriter();
    ReplyRun encoder = new ReplyRun();
    for (int number = 0; number < 20_000; number++) {
      encoder = random.nextInt(30) == 0 ? new ReplyRun() : encoder;
      messages.add(drawReply(number));
      encoder.write(writer, messages.get(number));
    }
    List<ServerMessage> decoded = new ArrayList<>();
    ReplyRun decoder = new ReplyRun();
    for (WireReader reader = new WireReader(writer.toByteArray()); reader.hasRemaining(); ) {
      decoded.add(decoder.read(reader));
    }
    assertThat(encodeEach(ServerMessage.class, decoded))
        .isEqualTo(encodeEach(ServerMessage.class, messages));
  }
}
