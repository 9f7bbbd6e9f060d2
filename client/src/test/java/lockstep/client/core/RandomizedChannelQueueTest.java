package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs one client's calls against a model of a shard with one channel, through a lack of credit,
 * shortages, cancellations, timeouts and expired sessions. Values are the numbers of their calls.
 */
class RandomizedChannelQueueTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");
  private static final Result DONE = new Result.Done();
  private static final Result STATISTICS = new Result.WouldBlock();
  private static final int CALL_COUNT = 100;

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final List<RecordingHandler> handlers = new ArrayList<>();
  private final List<Cancellable> requests = new ArrayList<>();
  private final List<Operation> operations = new ArrayList<>();

  private final ArrayDeque<ClientMessage> inbox = new ArrayDeque<>();
  private final ArrayDeque<ServerMessage> outbox = new ArrayDeque<>();
  private final Map<Long, Result> results = new HashMap<>();
  private final Map<Long, Integer> parkedValues = new LinkedHashMap<>();
  private final List<Integer> admittedValues = new ArrayList<>();
  private long sessionId = 1;
  private long nextSequence = 1;
  private int freeCount = 3;
  private boolean hasShortage;

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void valuesAreAdmittedOnceAndInTheOrderOfTheirCalls(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    while (handlers.size() < CALL_COUNT) {
      runStep(random);
    }
    hasShortage = false;
    freeCount = Integer.MAX_VALUE;
    for (int round = 0; round < 4 * CALL_COUNT; round++) {
      unparkValues();
      receiveMessages(Integer.MAX_VALUE);
      sendMessages(Integer.MAX_VALUE);
      cluster.advanceMillis(10);
    }
    for (int value = 0; value < CALL_COUNT; value++) {
      List<Object> events = handlers.get(value).events;
      assertThat(events).as("the outcome of call %d", value).hasSize(1);
      if (events.get(0) != RequestFailure.Kind.OUTCOME_UNKNOWN) {
        assertThat(admittedValues.contains(value))
            .as("whether call %d with the outcome %s was admitted", value, events)
            .isEqualTo(events.contains(DONE));
      }
    }
  }

  private void runStep(SplittableRandom random) {
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> startCall(random);
      case 3, 4 -> receiveMessages(random.nextInt(6));
      case 5, 6 -> sendMessages(random.nextInt(6));
      case 7 -> cluster.advanceMillis(random.nextInt(60));
      case 8 -> hasShortage = random.nextInt(4) == 0;
      case 9 -> {
        freeCount += random.nextInt(3);
        unparkValues();
      }
      case 10 -> {
        if (!requests.isEmpty()) {
          requests.get(Math.max(0, requests.size() - 1 - random.nextInt(8))).cancel();
        }
      }
      default -> {
        if (random.nextInt(20) == 0) {
          expireSession();
        }
      }
    }
  }

  private void startCall(SplittableRandom random) {
    int kind = random.nextInt(10);
    byte[] value = new byte[kind < 2 ? Limits.MAX_VALUE_BYTES : 1];
    value[0] = (byte) handlers.size();
    RecordingHandler handler = new RecordingHandler();
    handler.areKeysPredicted = true;
    handlers.add(handler);
    Operation operation =
        switch (kind) {
          case 6 -> new Operation.Offer(CHANNEL, value);
          case 7 -> new Operation.GetStatistics(CHANNEL);
          case 8, 9 ->
              new Operation.Transact(
                  new Call(null, value),
                  List.of(),
                  List.of(),
                  kind == 8 ? List.of() : List.of(CHANNEL));
          default -> new Operation.Put(CHANNEL, value);
        };
    long timeoutNanos =
        random.nextInt(5) == 0 ? TimeUnit.MILLISECONDS.toNanos(random.nextInt(100)) : NO_TIMEOUT;
    requests.add(cluster.client.submit(operation, null, timeoutNanos, handler));
    operations.add(operation);
  }

  private void sendMessages(int maxCount) {
    for (int count = 0; count < maxCount && !outbox.isEmpty(); count++) {
      leader.send(outbox.remove());
    }
  }

  private void expireSession() {
    receiveMessages(Integer.MAX_VALUE);
    sendMessages(Integer.MAX_VALUE);
    if (nextSequence > 1) {
      leader.drain();
      leader.send(new ServerMessage.SessionExpired(0, sessionId++));
      admittedValues.removeAll(parkedValues.values());
      parkedValues.clear();
      results.clear();
      nextSequence = 1;
    }
  }

  private void receiveMessages(int maxCount) {
    inbox.addAll(leader.drain());
    for (int count = 0; count < maxCount && !inbox.isEmpty(); count++) {
      ClientMessage message = inbox.remove();
      if (message instanceof ClientMessage.Attach attach) {
        outbox.add(new ServerMessage.Attached(0, attach.attachId(), sessionId, 1));
      } else if (message instanceof ClientMessage.Abandon abandon) {
        Integer value = parkedValues.remove(abandon.sequence());
        if (value != null) {
          admittedValues.remove(value);
          sendResult(abandon.sequence(), new Result.NotApplied());
        }
      } else if (message instanceof ClientMessage.Request request) {
        assertThat(request.sequence()).isEqualTo(nextSequence++);
        applyRequest(request);
      }
    }
  }

  private void applyRequest(ClientMessage.Request request) {
    long sequence = request.sequence();
    Operation operation = request.operation();
    assertThat(request.precedingPut()).isLessThan(sequence);
    if (results.getOrDefault(request.precedingPut(), DONE).isRefusal()) {
      sendResult(sequence, new Result.NotApplied());
    } else if (operation instanceof Operation.Transact transact) {
      if (transact.unadmittedPuts().isEmpty()) {
        admitValue(sequence, transact.call().payload()[0]);
      } else {
        sendResult(sequence, new Result.ChannelFull(CHANNEL));
      }
    } else if (operation.getPayloadBytes() == 0) {
      sendResult(sequence, operation instanceof Operation.GetStatistics ? STATISTICS : DONE);
    } else if (hasShortage) {
      sendResult(sequence, new Result.Failed(FailureKind.LIMIT_EXCEEDED, "no heap"));
    } else if (operation instanceof Operation.Put put) {
      admitValue(sequence, put.value()[0]);
    } else if (freeCount > 0) {
      admitValue(sequence, ((Operation.Offer) operation).value()[0]);
    } else {
      sendResult(sequence, new Result.WouldBlock());
    }
  }

  /** Nothing passes a put. An offer or a transaction has not ended when later calls start. */
  private void admitValue(long sequence, int value) {
    assertThat(admittedValues).doesNotContain(value);
    if (operations.get(value) instanceof Operation.Put) {
      assertThat(admittedValues).allMatch(earlier -> earlier < value, "precedes " + value);
    }
    admittedValues.add(value);
    parkedValues.put(sequence, value);
    unparkValues();
  }

  private void unparkValues() {
    while (freeCount > 0 && !parkedValues.isEmpty()) {
      long sequence = parkedValues.keySet().iterator().next();
      parkedValues.remove(sequence);
      freeCount--;
      sendResult(sequence, DONE);
    }
  }

  private void sendResult(long sequence, Result result) {
    results.put(sequence, result);
    outbox.add(new ServerMessage.Reply(0, sessionId, sequence, CommitReceipt.NONE, result));
  }
}
