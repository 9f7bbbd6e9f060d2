package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.link.LinkCommand;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No large value or validator is in a pool, or travels between a pool and a home. */
class MovedKeySizeTest {
  private static final int POOL = 0;
  private static final int HOME = 1;
  private static final int LARGE_BYTES = 1_000_000;
  private static final String LARGE_VALUE = "x".repeat(LARGE_BYTES);

  private final ShardFixture fixture = new ShardFixture(3);
  private final ObjectName key = fixture.createName("key", HOME);

  private void moveToPool(ObjectName name) {
    fixture.connect(HOME).append("a", name);
    fixture.settle();
    fixture.requestMove(name, POOL);
    fixture.settle();
  }

  private int countAdoptedKeys() {
    return fixture.shards.get(POOL).getStatistics().adoptedKeyCount();
  }

  private long setLargeValidator(TestClient client) {
    byte[] bundle = new byte[LARGE_BYTES];
    client.sendMessage(new ClientMessage.InstallBundle(client.shard, bundle));
    Call call =
        fixture.evaluator.createCall(BundleId.compute(bundle), run -> run.setValidator(key));
    return client.send(new Operation.Transact(call, List.of(key), List.of(), List.of()));
  }

  private void checkThatMovesAreSmall() {
    assertThat(fixture.findMessages(LinkMessage.Deliver.class))
        .filteredOn(deliver -> deliver.command() instanceof LinkCommand.Move)
        .map(deliver -> deliver.encoded().countBytes())
        .allMatch(bytes -> bytes < LARGE_BYTES);
    assertThat(countAdoptedKeys()).isZero();
    fixture.checkQuiescence();
  }

  @Test
  void keyWithALargeValidatorStaysHome() {
    TestClient client = fixture.connect(HOME);
    long sequence = setLargeValidator(client);
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEmpty();
    moveToPool(key);

    checkThatMovesAreSmall();
  }

  @Test
  void keyReturnsBeforeItGetsALargeValidator() {
    moveToPool(key);
    TestClient client = fixture.connect(POOL);
    long sequence = setLargeValidator(client);
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(client.getReturned(sequence)).isEmpty();
    checkThatMovesAreSmall();
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "4, 1", "5, 0", "5, 1", "5, 2"})
  void keyReturnsBeforeALargeWrite(int version, int coordinator) {
    fixture.clusterVersion = version;
    fixture.runTick();
    moveToPool(key);
    TestClient client = fixture.connect(coordinator);
    // The origin of an ordered call is its coordinator.
    Call call =
        fixture.evaluator.createCall(null, run -> "" + run.append(key, LARGE_VALUE).length());
    long sequence =
        client.send(
            new Operation.Transact(
                call,
                List.of(fixture.createName("first", coordinator)),
                List.of(),
                List.of(),
                true));
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(client.getReturned(sequence)).isEqualTo("" + (1 + LARGE_BYTES));
    assertThat(fixture.readValue(key)).hasSize(1 + LARGE_BYTES);
    checkThatMovesAreSmall();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, FormatVersion.VERSION_5})
  void keyReturnsWhileItsPoolCanReleaseNoReturn(int version) {
    fixture.clusterVersion = version;
    moveToPool(key);
    fixture.shards.get(HOME).maxFullyReplicatedIndex = 0;
    TestClient client = fixture.connect(POOL);
    for (int index = 0; index < 100; index++) {
      ObjectName name = fixture.createName("returned-" + index, HOME);
      moveToPool(name);
      client.append("x".repeat(100_000), name);
      fixture.settle();
      fixture.requestMove(name, HOME);
      fixture.settle();
    }
    fixture.runTick();
    long sequence = client.append(LARGE_VALUE, key);
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(client.getReturned(sequence)).hasSize(1 + LARGE_BYTES);
    assertThat(countAdoptedKeys()).isZero();
    fixture.shards.get(HOME).maxFullyReplicatedIndex = Long.MAX_VALUE;
    checkThatMovesAreSmall();
  }

  @Test
  void writeThatFreesAsMuchAsItAddsDoesNotWaitForAShortageOfTheHome() {
    ObjectName source = fixture.createName("source", HOME);
    TestClient client = fixture.connect(HOME);
    client.append(LARGE_VALUE + LARGE_VALUE, source);
    moveToPool(key);
    fixture.pressures.put(HOME, new ResourcePressure(1, ResourcePressure.Resource.HEAP, false));
    long sequence =
        client.transact(
            List.of(source, key), run -> run.write(key, run.delete(source).substring(LARGE_BYTES)));
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(client.getReturned(sequence)).hasSize(LARGE_BYTES);
    checkThatMovesAreSmall();
  }
}
