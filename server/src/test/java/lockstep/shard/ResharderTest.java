package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.recovery.Resharder;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.session.Session;
import lockstep.shard.state.BackupResolver;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random states must behave alike before and after a change of the shard count. */
class ResharderTest {
  private static final SessionNonce NONCE = new SessionNonce(1, 1);
  private static final int STEP_MILLIS = 100;
  private static final int MAX_DELAY_STEPS = 40;
  private static final List<ObjectName> NAMES =
      IntStream.range(0, 24)
          .mapToObj(index -> ObjectName.of(index % 3 == 0 ? "{tag}" + index : "name/" + index))
          .toList();

  @ParameterizedTest
  @CsvSource({"1,7", "7,1", "4,3", "3,4", "64,16", "64,256", "5,1024"})
  void keepsObjectsOrdersCountsDelaysAgesAndTtls(int oldCount, int newCount) throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      List<ShardState> states = createStates(oldCount, new Random(seed));
      BackupResolver.resolveStates(states);
      List<ShardState> resharded = reshard(reshard(states, newCount), newCount + seed % 2);

      assertThat(observeStates(resharded)).as("seed %d", seed).isEqualTo(observeStates(states));
    }
  }

  @Test
  void laterArrivalsDoNotLowerTheAgesOfMergedShards() throws IOException {
    List<ShardState> states = createStates(7, new Random(0));
    BackupResolver.resolveStates(states);
    List<ShardState> merged = reshard(states, 1);
    ShardState state = merged.get(0);
    new Command.OpenSession(NONCE).applyTo(state);
    List<Long> agesMillis =
        NAMES.stream().map(name -> getStatistics(merged, name).oldestAgeMillis()).toList();

    for (int index = 1; index <= 64; index++) {
      new Command.RecordArrival(
              state.channels.getLastId() + index, state.channels.delays.getClockMillis())
          .applyTo(state);
    }

    for (int index = 0; index < NAMES.size(); index++) {
      assertThat(getStatistics(merged, NAMES.get(index)).oldestAgeMillis())
          .isGreaterThanOrEqualTo(agesMillis.get(index));
    }
  }

  /** The last range of a shard that an earlier release has merged need not be its latest. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void arrivalAfterTheLastClockReadingEndsNoDelayOfAnotherShard(boolean isLastRange)
      throws IOException {
    List<ShardState> states = List.of(new ShardState(0, 2), new ShardState(1, 2));
    List<ObjectName> names = new ArrayList<>();
    for (ShardState state : states) {
      ObjectName name =
          NAMES.stream().filter(next -> next.getShard(2) == state.shard).findFirst().orElseThrow();
      names.add(name);
      new Command.OpenSession(NONCE).applyTo(state);
      ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 2);
      runOperation(state, new Operation.CreateChannel(name, buffer, TimeToLive.UNLIMITED));
    }
    byte[] delayed = new Envelope(50_000, null, null).wrapValue(encode("delayed"));
    runOperation(states.get(0), new Operation.Put(names.get(0), delayed));
    advanceClock(states.get(0), 0);
    ShardState idle = states.get(1);
    new Command.RecordArrival(idle.channels.getLastId() + 1, 3_600_000).applyTo(idle);
    runOperation(idle, new Operation.Put(names.get(1), encode("recent")));
    if (!isLastRange) {
      new Command.RecordArrival(idle.channels.getLastId() + 1, 0).applyTo(idle);
    }
    BackupResolver.resolveStates(states);

    ShardState merged = reshard(states, 1).get(0);
    new Command.OpenSession(NONCE).applyTo(merged);
    // A new leader starts its clock at the later of these.
    long startMillis =
        Math.max(
            merged.channels.delays.getClockMillis(),
            merged.channels.arrivalTimes.getLastStartMillis());
    Operation.Poll poll = new Operation.Poll(names.get(0));

    new Command.AdvanceClock(startMillis + 49_999, 1).applyTo(merged);
    assertThat(runOperation(merged, poll)).isNotInstanceOf(Result.Taken.class);
    new Command.AdvanceClock(startMillis + 50_001, 1).applyTo(merged);
    assertThat(runOperation(merged, poll)).isInstanceOf(Result.Taken.class);
  }

  @Test
  void knowsEveryTable() {
    assertThat(Arrays.stream(ShardState.class.getDeclaredFields()).map(Field::getName))
        .as("Resharder must copy a new table, unless it is empty in a resolved state")
        .containsExactlyInAnyOrder(
            ("shard shardCount version bundles channels objects topics access channelRequests"
                    + " sessions watches heldPuts links claims coordinator participant"
                    + " movedKeys adoptedKeys cuts")
                .split(" "));
  }

  private static List<ShardState> reshard(List<ShardState> states, int shardCount)
      throws IOException {
    Resharder resharder = new Resharder(shardCount, FormatVersion.SUPPORTED.oldest());
    List<ShardState> results = new ArrayList<>();
    for (ShardState state : states) {
      resharder.addShard(state);
      for (ShardState result : resharder.takeCompleteShards()) {
        results.add(
            ShardStateMachineFactory.readState(
                results.size(), shardCount, result.captureSnapshot().openStream()));
      }
      assertThat(results).hasSize((state.shard + 1) * shardCount / states.size());
    }
    return results;
  }

  private static List<ShardState> createStates(int shardCount, Random random) {
    List<ShardState> states = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      ShardState state = new ShardState(shard, shardCount);
      new Command.OpenSession(NONCE).applyTo(state);
      advanceClock(state, random.nextInt(1_000_000));
      states.add(state);
    }
    NAMES.forEach(name -> createName(getHome(states, name), name, random));
    for (int step = 0; step < 600; step++) {
      ObjectName name = NAMES.get(random.nextInt(NAMES.size()));
      ShardState state = getHome(states, name);
      if (random.nextInt(20) == 0) {
        advanceClock(state, STEP_MILLIS);
      }
      if (random.nextInt(3) > 0) {
        byte[] key = random.nextBoolean() ? null : new byte[] {(byte) random.nextInt(2)};
        Envelope envelope = new Envelope(random.nextInt(4) == 0 ? drawDelay(random) : 0, key, null);
        runOperation(state, new Operation.Put(name, envelope.wrapValue(encode("value " + step))));
      } else if (runOperation(state, new Operation.Poll(name)) instanceof Result.Taken taken) {
        runOperation(state, drawSettlement(taken.delivery().id(), random));
      }
    }
    runOperation(getHome(states, NAMES.get(1)), new Operation.CloseChannel(NAMES.get(1)));
    return states;
  }

  private static void createName(ShardState state, ObjectName name, Random random) {
    ChannelBuffer.Kind kind =
        random.nextInt(4) == 0 ? ChannelBuffer.Kind.SLIDING : ChannelBuffer.Kind.FIXED;
    ChannelBuffer buffer = new ChannelBuffer(kind, kind == ChannelBuffer.Kind.FIXED ? 1000 : 5);
    runOperation(state, new Operation.CreateChannel(name, buffer, drawTtl(random)));
    byte[] code = encode("code " + random.nextInt(3));
    BundleId bundleId = BundleId.compute(code);
    state.bundles.installBundle(bundleId, code);
    Call validator = random.nextBoolean() ? null : new Call(bundleId, encode("minimum"));
    StoredObject object =
        new StoredObject(ObjectKind.REF, name.getBytes(), validator, encode("metadata"));
    state.objects.applyWrite(new ObjectWrite.Replace(name, object, /* isValueChanged= */ true));
    state.objects.applyWrite(new ObjectWrite.SetTtl(name, drawTtl(random)));
  }

  private static Operation.Settlement drawSettlement(DeliveryId id, Random random) {
    return switch (random.nextInt(6)) {
      case 0 -> new Operation.Ack(id);
      case 1 -> new Operation.Nack(id, random.nextBoolean());
      case 2 -> new Operation.DelayedNack(id, drawDelay(random));
      case 3 -> new Operation.Postpone(id, Operation.Postpone.UNTIL_RECOVERY);
      case 4 -> new Operation.StartAttempt(id);
      default -> new Operation.CheckDelivery(id);
    };
  }

  private static long drawDelay(Random random) {
    return STEP_MILLIS * random.nextLong(MAX_DELAY_STEPS) + STEP_MILLIS / 2;
  }

  private static TimeToLive drawTtl(Random random) {
    return random.nextBoolean() ? TimeToLive.UNLIMITED : new TimeToLive(drawDelay(random));
  }

  /** Takes every value while the clocks advance, and returns all that a client could see. */
  private static List<String> observeStates(List<ShardState> states) {
    List<String> observations = new ArrayList<>();
    for (ShardState state : states) {
      new Command.OpenSession(NONCE).applyTo(state);
      advanceClock(state, 0);
    }
    NAMES.forEach(name -> observations.add(name + ": " + getStatistics(states, name)));
    for (int step = 0; step < 2 * MAX_DELAY_STEPS; step++) {
      for (ShardState state : states) {
        advanceClock(state, STEP_MILLIS);
        if (step == MAX_DELAY_STEPS) {
          new Command.ResumeValues(state.channels.delays.getClockMillis(), 1000).applyTo(state);
        }
      }
      for (ObjectName name : NAMES) {
        observations.add(name + ": " + observeName(getHome(states, name), name));
      }
    }
    return observations;
  }

  private static List<Object> observeName(ShardState state, ObjectName name) {
    long clockMillis = state.channels.delays.getClockMillis();
    StoredObject object = requireNonNull(state.objects.findObject(name));
    BundleId bundleId = object.findValidatorBundle();
    List<Object> observed =
        new ArrayList<>(
            List.of(
                decode(object.value()),
                decode(requireNonNull(object.metadata())),
                bundleId == null ? "" : decode(state.bundles.getContent(bundleId)),
                state.objects.expiries.isExpired(name, clockMillis),
                state.channels.expiries.isExpired(name, clockMillis),
                requireNonNull(state.channels.findChannel(name)).getByteCount(),
                requireNonNull(state.channels.findChannel(name)).countAllValues()));
    Result result = runOperation(state, new Operation.Poll(name));
    if (result instanceof Result.Taken taken) {
      DeliveredValue delivery = taken.delivery();
      observed.add(decode(Envelope.unwrapValue(delivery.value())));
      observed.add(delivery.deliveryCount());
      observed.add(runOperation(state, new Operation.StartAttempt(delivery.id())));
      runOperation(state, new Operation.Ack(delivery.id()));
    } else {
      observed.add(result);
    }
    return observed;
  }

  private static ChannelStatistics getStatistics(List<ShardState> states, ObjectName name) {
    return ((Result.Statistics)
            runOperation(getHome(states, name), new Operation.GetStatistics(name)))
        .statistics();
  }

  private static ShardState getHome(List<ShardState> states, ObjectName name) {
    return states.get(name.getShard(states.size()));
  }

  private static void advanceClock(ShardState state, long millis) {
    long clockMillis = state.channels.delays.getClockMillis() + millis;
    long nextId = state.channels.getLastId() + 1;
    // As on a leader, no two ranges start at one id.
    if (state.channels.arrivalTimes.copyRanges().stream()
        .noneMatch(range -> range.firstId() == nextId)) {
      new Command.RecordArrival(nextId, clockMillis).applyTo(state);
    }
    new Command.AdvanceClock(clockMillis, Integer.MAX_VALUE).applyTo(state);
  }

  private static Result runOperation(ShardState state, Operation.ChannelOperation operation) {
    Session session = requireNonNull(state.sessions.findSession(NONCE));
    long sequence = session.getNextSequence();
    new Command.UseChannel(session.getId(), sequence, operation).applyTo(state);
    return requireNonNull(session.findResult(sequence));
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }

  private static String decode(byte[] bytes) {
    return new String(bytes, UTF_8);
  }
}
