package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.evaluation.Evaluator;
import lockstep.memory.MemoryBudget;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.BundleId;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.TopicName;
import org.junit.jupiter.api.Test;

/**
 * Sends well-formed messages that follow no protocol rule. An exception from a shard would stop its
 * server, so none may be thrown, and the replicas must still agree.
 */
class ArbitraryMessagesTest {
  private static final int SHARD_COUNT = 3;
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 100);
  private static final int STEP_COUNT = 1000;
  private static final byte[] VALUE = {'v'};
  private static final List<byte[]> BUNDLES =
      List.of(new byte[0], new byte[] {1}, new byte[Evaluator.LARGE_BUNDLE_BYTES]);
  private static final String LARGE_TEXT = "x".repeat(100_000);

  @Test
  void noMessageStopsAShard() {
    long returnedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        returnedCount += new Run(seed).sendMessages();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + " failed", failure);
      }
    }
    assertThat(returnedCount).as("transactions that committed").isGreaterThan(10L * SEED_COUNT);
  }

  /** A connection, and the sequence number that its session probably expects. */
  private static final class Sender {
    final TestClient client;
    long nextSequence = 1;

    Sender(TestClient client) {
      this.client = client;
    }
  }

  private static final class Run {
    private final ShardFixture fixture = new ShardFixture(SHARD_COUNT);
    private final Random random;
    private final List<ObjectName> names = new ArrayList<>();
    private final List<Sender> senders = new ArrayList<>();
    private final List<TestClient> allClients = new ArrayList<>();
    private final MemoryBudget memory;

    Run(int seed) {
      random = new Random(seed);
      // In every other run the pools are so small that all of them fill up.
      memory = new MemoryBudget(seed % 2 == 0 ? 8L << 30 : 2 << 20, 1 << 30);
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        fixture.shards.get(shard).memory = memory;
        fixture.failOver(shard);
      }
      for (int index = 0; index < 2 * SHARD_COUNT; index++) {
        names.add(fixture.createName("name" + index, index % SHARD_COUNT));
        senders.add(openSession(index % SHARD_COUNT));
      }
    }

    /** Returns the number of transactions that committed. */
    long sendMessages() {
      for (int step = 0; step < STEP_COUNT; step++) {
        runStep();
      }
      fixture.settle();
      fixture.checkReplicas();
      checkMemoryIsReleased();
      return allClients.stream()
          .flatMap(client -> client.messages.stream())
          .filter(
              message ->
                  message instanceof ServerMessage.Reply reply
                      && reply.result() instanceof Result.Returned)
          .count();
    }

    private void checkMemoryIsReleased() {
      for (TestClient client : allClients) {
        client.attach();
        client.sendMessage(new ClientMessage.CloseSession(client.shard));
      }
      fixture.advanceTime(Duration.ofSeconds(2));
      assertThat(List.of(MemoryBudget.Use.REQUESTS, MemoryBudget.Use.WATCH_EVENTS))
          .allSatisfy(use -> assertThat(memory.getPool(use).getUsedBytes()).isZero());
    }

    private Sender openSession(int shard) {
      TestClient client = new TestClient(fixture, shard, new SessionNonce(2, allClients.size()));
      allClients.add(client);
      client.attach();
      BUNDLES.forEach(bundle -> client.sendMessage(new ClientMessage.InstallBundle(shard, bundle)));
      return new Sender(client);
    }

    private void runStep() {
      int index = random.nextInt(senders.size());
      Sender sender = senders.get(index);
      TestClient client = sender.client;
      int shard = client.shard;
      switch (random.nextInt(72)) {
        case 0 -> {
          client.sendMessage(new ClientMessage.CloseSession(shard));
          senders.set(index, openSession(shard));
        }
        case 1 -> {
          fixture.shards.get(shard).commit();
          fixture.failOver(shard);
          senders.forEach(other -> other.client.attach());
        }
        case 2 -> fixture.advanceTime(Duration.ofMillis(300));
        case 3, 4 -> fixture.settle();
        case 5 -> client.sendMessage(new ClientMessage.Abandon(shard, generateOldSequence(sender)));
        case 6 -> {
          SequenceRange range = new SequenceRange(generateNumber(), generateNumber());
          client.sendMessage(new ClientMessage.Release(shard, List.of(range)));
        }
        case 7 -> {
          List<WatchPosition> positions =
              generateList(() -> new WatchPosition(choose(names), generateNumber()));
          client.sendMessage(
              new ClientMessage.Attach(
                  shard,
                  client.takeAttachId(),
                  client.nonce,
                  0,
                  CommitReceipt.NONE,
                  generateNumber(),
                  positions));
          client.sendMessage(new ClientMessage.ConfirmEvents(shard, positions));
        }
        case 8 -> client.read(choose(names));
        case 9, 10, 11 -> sendRequest(client, generateOldSequence(sender));
        case 12, 13, 14, 15 -> fixture.shards.get(shard).commit();
        case 16, 17, 18, 19, 20, 21, 22, 23 -> {
          for (int count = 0; count < 3 && !fixture.messagesInFlight.isEmpty(); count++) {
            fixture.deliverMessage(fixture.messagesInFlight.removeFirst());
          }
        }
        case 24 -> client.connection.isCongested = random.nextInt(3) == 0;
        case 25 ->
            fixture.pressures.compute(
                shard,
                (unused, shortage) ->
                    random.nextInt(4) == 0
                        ? new ResourcePressure(
                            0, choose(List.of(ResourcePressure.Resource.values())), false)
                        : null);
        case 26 -> {
          client.sendMessage(generateValue(ClientMessage.ShardMessage.class, shard));
          fixture.settle();
          client.attach();
        }
        case 27 -> client.release(1, sender.nextSequence);
        case 28, 29, 30, 31 ->
            client.sendMessage(
                new ClientMessage.Request(
                    shard,
                    0,
                    sender.nextSequence++,
                    0,
                    random.nextInt(3) == 0 ? generateOldSequence(sender) : 0,
                    generateValue(Operation.class, shard)));
        default -> sendRequest(client, sender.nextSequence++);
      }
    }

    private void sendRequest(TestClient client, long sequence) {
      long releaseBelow = random.nextInt(10) == 0 ? generateNumber() : 0;
      client.sendMessage(
          new ClientMessage.Request(
              client.shard, 0, sequence, releaseBelow, 0, generateOperation(client.shard)));
    }

    private Operation generateOperation(int shard) {
      ObjectName name = names.get(shard + SHARD_COUNT * random.nextInt(2));
      return switch (random.nextInt(30)) {
        case 0 -> new Operation.Watch(name);
        case 1 -> new Operation.Unwatch(name);
        case 2, 3 -> new Operation.CreateChannel(name, generateBuffer());
        case 4 ->
            random.nextBoolean()
                ? new Operation.DeleteChannel(name)
                : new Operation.CloseChannel(name);
        case 5 -> new Operation.Put(name, VALUE);
        case 6 -> new Operation.Put(name, generateWrappedValue());
        case 7 -> new Operation.Offer(choose(names), VALUE);
        case 8 -> new Operation.Reserve(name, random.nextBoolean());
        case 9 -> new Operation.PutReserved(name, generateNumber(), VALUE);
        case 28, 29 ->
            new Operation.PutAll(
                name, Collections.nCopies(random.nextInt(3), VALUE), generateNumber());
        case 10 -> new Operation.CancelReservation(name, generateNumber());
        case 11, 12 -> new Operation.AddDemand(name, random.nextInt(3), (int) generateNumber());
        case 13 ->
            random.nextBoolean()
                ? new Operation.CancelDemand(name)
                : new Operation.ReduceNotices(name, (int) generateNumber());
        case 14 -> new Operation.Poll(name);
        case 15 -> new Operation.AwaitNotice(name);
        case 16 -> new Operation.Ack(generateDelivery());
        case 17, 18 ->
            random.nextInt(4) == 0
                ? new Operation.DelayedNack(generateDelivery(), random.nextInt(500))
                : new Operation.Nack(generateDelivery(), random.nextBoolean());
        case 26 -> new Operation.StartAttempt(generateDelivery());
        case 27 -> choose(List.of(new Operation.StartClose(name), new Operation.FinishClose(name)));
        default -> generateTransaction();
      };
    }

    /** Returns a value with a delay or an ordering key, whose envelope may be cut short. */
    private byte[] generateWrappedValue() {
      byte[] key = random.nextInt(4) == 0 ? null : new byte[random.nextInt(2)];
      byte[] bytes = new Envelope(random.nextInt(2) * 200L, key, null).wrapValue(VALUE);
      return random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(6)) : bytes;
    }

    /** Builds any value of a protocol type from its declaration, so no message is left out. */
    private <T> T generateValue(Class<T> type, int shard) {
      return type.cast(generateComponent(type, shard));
    }

    private Object generateComponent(Type type, int shard) {
      if (type instanceof ParameterizedType list) {
        return generateList(() -> generateComponent(list.getActualTypeArguments()[0], shard));
      }
      Class<?> raw = type == Integer.class ? int.class : (Class<?>) type;
      Supplier<?> generator =
          Map.<Class<?>, Supplier<?>>of(
                  long.class,
                  this::generateNumber,
                  Long.class,
                  this::generateNumber,
                  int.class,
                  () -> choose(List.of(Integer.MIN_VALUE, -1, 0, 1, Integer.MAX_VALUE)),
                  boolean.class,
                  random::nextBoolean,
                  byte[].class,
                  () -> new byte[choose(List.of(0, 1, 5000))],
                  ObjectName.class,
                  () ->
                      random.nextInt(3) == 0
                          ? generateTopicName(shard)
                          : names.get(shard + SHARD_COUNT * random.nextInt(2)),
                  DeliveryId.class,
                  this::generateDelivery,
                  ChannelBuffer.class,
                  this::generateBuffer,
                  Operation.Transact.class,
                  this::generateTransaction)
              .get(raw);
      if (generator != null) {
        return generator.get();
      } else if (raw == String.class) {
        return choose(List.of("", "name", "x".repeat(200)));
      } else if (raw.isEnum()) {
        return choose(List.of(raw.getEnumConstants()));
      } else if (raw.isSealed()) {
        return generateComponent(choose(List.of(raw.getPermittedSubclasses())), shard);
      }
      return generateRecord(raw, shard);
    }

    /** Returns a name of any kind on {@code shard}, which may be cut short or have a wrong byte. */
    private ObjectName generateTopicName(int shard) {
      TopicName topic = TopicName.ofTopic("events", SHARD_COUNT);
      long keyHash = Long.divideUnsigned(-1L, 2L * SHARD_COUNT) * (2L * shard + 1);
      byte[] bytes =
          choose(
                  List.of(
                      topic.toDescriptor().toObjectName(),
                      topic.toPartition(shard).toObjectName(),
                      TopicName.createKeyName(topic.toObjectName(), keyHash),
                      topic.toSubscription("reader").listFeeds().get(shard)))
              .getBytes();
      if (random.nextInt(8) == 0) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      }
      return new ObjectName(
          random.nextInt(8) == 0 ? Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length)) : bytes);
    }

    private Object generateRecord(Class<?> type, int shard) {
      RecordComponent[] components = type.getRecordComponents();
      Class<?>[] types =
          Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
      while (true) {
        Object[] arguments =
            Stream.of(components)
                .map(
                    component ->
                        component.getName().equals("shard")
                            ? shard
                            : generateComponent(component.getGenericType(), shard))
                .toArray();
        try {
          return type.getConstructor(types).newInstance(arguments);
        } catch (ReflectiveOperationException failure) {
          // The codec refuses what a constructor refuses, so such a value never reaches a shard.
          assertThat(failure).hasCauseInstanceOf(IllegalArgumentException.class);
        }
      }
    }

    private Operation generateTransaction() {
      List<DeliveryId> deliveries = generateList(this::generateDelivery);
      ObjectName key = choose(names);
      ObjectName channel = choose(names);
      int actions = random.nextInt(32);
      BundleId bundleId = random.nextBoolean() ? null : BundleId.compute(choose(BUNDLES));
      ScriptedEvaluator.Body body =
          run -> {
            if ((actions & 1) != 0) {
              IntStream.range(0, deliveries.size()).forEach(run::acknowledge);
            }
            if ((actions & 2) != 0) {
              run.put(channel, "p");
            }
            return switch (actions >> 2) {
              case 0 -> run.delete(key);
              case 1 -> run.setValidator(key);
              case 2 -> run.write(key, LARGE_TEXT);
              default -> run.write(key, "w");
            };
          };
      return new Operation.Transact(
          fixture.evaluator.createCall(bundleId, body),
          generateList(() -> choose(names)),
          deliveries,
          generateList(() -> choose(names)));
    }

    /** Returns a recent delivery to any session, its next attempt, or one that never existed. */
    private DeliveryId generateDelivery() {
      List<DeliveryId> known =
          choose(senders).client.deliveries.stream().map(delivery -> delivery.id()).toList();
      if (known.isEmpty() || random.nextInt(5) == 0) {
        return new DeliveryId(choose(names), generateNumber(), random.nextInt(3));
      }
      DeliveryId id = choose(known.subList(Math.max(0, known.size() - 3), known.size()));
      return new DeliveryId(id.channel(), id.valueId(), id.attempt() + random.nextInt(4) / 3);
    }

    private ChannelBuffer generateBuffer() {
      ChannelBuffer.Kind kind = choose(List.of(ChannelBuffer.Kind.values()));
      return new ChannelBuffer(
          kind,
          switch (kind) {
            case UNBUFFERED -> 0;
            case PROMISE -> 1;
            default -> choose(List.of(1, 2, Integer.MAX_VALUE));
          });
    }

    private long generateOldSequence(Sender sender) {
      return sender.nextSequence - 1 - random.nextInt(6);
    }

    private long generateNumber() {
      return random.nextInt(4) == 0
          ? choose(List.of(Long.MIN_VALUE, -1L, 0L, (long) Integer.MAX_VALUE, Long.MAX_VALUE))
          : random.nextInt(30);
    }

    private <T> List<T> generateList(Supplier<T> generator) {
      return Stream.generate(generator).limit(random.nextInt(3)).toList();
    }

    private <T> T choose(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
