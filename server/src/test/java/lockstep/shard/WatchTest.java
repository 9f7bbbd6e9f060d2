package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.object.WatchTable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchTest {
  /** A {@code count} for {@link #writeLargeValues} that makes the resume buffer evict events. */
  private static final int OVERFLOW_VALUE_COUNT = WatchTable.MAX_BUFFERED_BYTES / 8 * 9 / 100_000;

  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient watcher = fixture.connect(0);
  private final TestClient writer = fixture.connect(0);
  private final ObjectName key = fixture.createName("key", 0);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void startWatch() {
    writeValues("0");
    assertThat(watcher.call(new Operation.Watch(key))).isInstanceOf(Result.Watching.class);
  }

  private void writeValues(String... values) {
    for (String value : values) {
      writer.release(1, writer.transact(List.of(key), run -> run.write(key, value)));
    }
  }

  private List<String> getEvents() {
    fixture.settle();
    return watcher.findMessages(ServerMessage.WatchEvent.class).stream()
        .map(event -> event.value() == null ? "deleted" : new String(event.value(), UTF_8))
        .toList();
  }

  @Test
  void watchSeesEachValueWriteUntilUnwatch() {
    startWatch();
    writeValues("1", "1");
    writer.transact(List.of(key), run -> run.setValidator(key));
    watcher.send(new Operation.Unwatch(key));
    writeValues("2");
    assertThat(getEvents()).containsExactly("1", "1");
  }

  @Test
  void eventsLostAtFailoverAreSentAgain() {
    startWatch();
    writeValues("1");
    fixture.settle();
    writeValues("2", "3");
    writer.transact(List.of(key), run -> run.delete(key));
    writeValues("recreated");
    fixture.checkReplicas();
    fixture.failOver(0);
    watcher.reconnect();
    assertThat(getEvents()).containsExactly("1", "2", "3", "deleted");
  }

  @Test
  void eventsFollowRepeatedWatchReply() {
    writeValues("0");
    watcher.send(new Operation.Watch(key));
    writeValues("1");
    watcher.reconnect();
    writeValues("2");
    assertThat(getEvents()).containsExactly("1", "2");
  }

  @Test
  void congestedWatchCatchesUpInOrder() {
    startWatch();
    watcher.connection.isCongested = true;
    writeValues("1");
    assertThat(getEvents()).isEmpty();
    watcher.connection.isCongested = false;
    writeValues("2");
    fixture.advanceTime(Duration.ofMillis(50));
    writeValues("3");
    assertThat(getEvents()).containsExactly("1", "2", "3");
  }

  /** Writes distinct values of 100 KB, and returns them. */
  private String[] writeLargeValues(int count) {
    String[] values =
        IntStream.range(0, count)
            .mapToObj(index -> index + "x".repeat(100_000))
            .toArray(String[]::new);
    writeValues(values);
    return values;
  }

  private List<String> endCongestion() {
    watcher.connection.isCongested = false;
    fixture.advanceTime(Duration.ofMillis(50));
    return getEvents();
  }

  @Test
  void congestedWatchGetsEveryEventBeyondTheResumeBuffer() {
    startWatch();
    watcher.connection.isCongested = true;
    String[] values = writeLargeValues(300);
    assertThat(endCongestion().equals(List.of(values))).as("all events, in order").isTrue();
    assertThat(getBacklogBytes()).isZero();
  }

  @Test
  void backlogSurvivesAnAttach() {
    startWatch();
    watcher.connection.isCongested = true;
    writeLargeValues(100);
    watcher.reconnect();
    assertThat(getEvents().size()).isEqualTo(100);
  }

  @Test
  void watchBeyondItsBacklogGetsOneEvent() {
    startWatch();
    watcher.connection.isCongested = true;
    String[] values = writeLargeValues(340);
    assertThat(endCongestion().equals(List.of(values[339]))).as("only the last value").isTrue();
    writeValues("next");
    assertThat(getEvents()).hasSize(2).endsWith("next");
    assertThat(watcher.findMessages(ServerMessage.WatchEvent.class))
        .filteredOn(ServerMessage.WatchEvent::isCatchUp)
        .hasSize(1);
  }

  @Test
  void backlogsShareEventsAndStayWithinTheBudget() {
    fixture.shards.get(0).memory = new MemoryBudget(256L << 20, 64L << 20);
    fixture.failOver(0);
    watcher.reconnect();
    writer.reconnect();
    startWatch();
    watcher.connection.isCongested = true;
    TestClient otherWatcher = fixture.connect(0);
    otherWatcher.call(new Operation.Watch(key));
    otherWatcher.connection.isCongested = true;
    writeLargeValues(50);
    assertThat(getBacklogBytes()).isBetween(5_000_000L, 5_100_000L);
    writeLargeValues(100);
    assertThat(getBacklogBytes()).isLessThan(10L << 20);
    writeValues("last");
    assertThat(endCongestion()).containsExactly("last");
  }

  private long getBacklogBytes() {
    return fixture.shards.get(0).memory.getPool(MemoryBudget.Use.WATCH_EVENTS).getUsedBytes();
  }

  @Test
  void disconnectedWatchGetsEveryEventBeyondTheResumeBuffer() {
    startWatch();
    watcher.connection.close();
    // Eviction starts only at 17/16 of MAX_BUFFERED_EVENTS.
    String[] values =
        IntStream.range(0, WatchTable.MAX_BUFFERED_EVENTS / 8 * 9)
            .mapToObj(index -> "v" + index)
            .toArray(String[]::new);
    writeValues(values);
    watcher.reconnect();
    assertThat(getEvents().equals(List.of(values))).as("all events, in order").isTrue();
  }

  @Test
  void watchGetsEveryEventThatANewLeaderCommitsBeforeItsAttach() {
    startWatch();
    writeValues("lost at the failover");
    fixture.checkReplicas();
    fixture.failOver(0);
    writer.reconnect();
    String[] values = writeLargeValues(OVERFLOW_VALUE_COUNT);
    fixture.advanceTime(Duration.ofMillis(50));
    watcher.reconnect();
    List<String> events = getEvents();
    assertThat(events.get(0)).isEqualTo("lost at the failover");
    assertThat(events.subList(1, events.size()).equals(List.of(values))).as("all events").isTrue();
    assertThat(getBacklogBytes()).isZero();
  }

  @Test
  void backlogSurvivesALostConnection() {
    startWatch();
    watcher.connection.isCongested = true;
    writeLargeValues(100);
    watcher.connection.close();
    fixture.advanceTime(Duration.ofMillis(50));
    writeLargeValues(OVERFLOW_VALUE_COUNT - 100);
    fixture.advanceTime(Duration.ofMillis(50));
    watcher.reconnect();
    assertThat(getEvents().size()).isEqualTo(OVERFLOW_VALUE_COUNT);
  }

  @Test
  void disconnectedWatchBeyondItsBacklogGetsOneEvent() {
    startWatch();
    watcher.connection.close();
    String[] values = writeLargeValues(700);
    assertThat(getBacklogBytes()).isLessThan(1024);
    watcher.reconnect();
    assertThat(getEvents().equals(List.of(values[699]))).as("only the last value").isTrue();
  }

  @Test
  void backlogEndsWithItsSession() {
    startWatch();
    watcher.connection.close();
    writeLargeValues(400);
    assertThat(getBacklogBytes()).isPositive();
    fixture.advanceTime(Duration.ofMinutes(4));
    assertThat(getBacklogBytes()).isZero();
  }

  @Test
  void eventsInFlightAreSentAgainOnAnotherConnection() {
    startWatch();
    watcher.connection.losesOutput = true;
    String[] values = writeLargeValues(300);
    assertThat(getEvents()).isEmpty();

    watcher.reconnect();
    assertThat(getEvents().equals(List.of(values))).as("all events, in order").isTrue();
  }

  @Test
  void nextLeaderHasTheEventsThatOneWatcherHasNotConfirmed() {
    startWatch();
    watcher.connection.isCongested = true;
    TestClient currentWatcher = fixture.connect(0);
    currentWatcher.call(new Operation.Watch(key));
    String[] values = writeLargeValues(300);
    confirmEvents(currentWatcher);

    fixture.checkReplicas();
    fixture.failOver(0);
    watcher.reconnect();
    assertThat(getEvents().equals(List.of(values))).as("all events, in order").isTrue();

    currentWatcher.reconnect();
    confirmEvents(watcher);
    assertThat(fixture.shards.get(0).getStatistics().stateBytes()).isLessThan(300_000);
  }

  @Test
  void confirmedEventsOfOneObjectDoNotEvictThoseOfAnother() {
    ObjectName quietKey = fixture.createName("quiet", 0);
    writer.transact(List.of(quietKey), run -> run.write(quietKey, "0"));
    watcher.call(new Operation.Watch(quietKey));
    watcher.connection.close();
    writer.transact(List.of(quietKey), run -> run.write(quietKey, "1"));
    writer.transact(List.of(quietKey), run -> run.delete(quietKey));

    writeValues("0");
    TestClient busyWatcher = fixture.connect(0);
    busyWatcher.call(new Operation.Watch(key));
    for (int round = 0; round < 4; round++) {
      writeLargeValues(100);
      confirmEvents(busyWatcher);
    }

    fixture.failOver(0);
    watcher.reconnect();
    assertThat(getEvents()).containsExactly("1", "deleted");
  }

  @Test
  void deletionEndsAStaleWatchThatCanReceiveAgain() {
    startWatch();
    watcher.connection.isCongested = true;
    writeLargeValues(340);
    fixture.settle();
    watcher.connection.isCongested = false;
    writer.transact(List.of(key), run -> run.delete(key));
    assertThat(getEvents()).containsExactly("deleted");
  }

  /**
   * Overflows the resume buffer with events of {@code objectCount} objects that nobody confirms.
   */
  private void overflowResumeBuffer(int objectCount, String value, int eventCount) {
    TestClient deadWatcher = fixture.connect(0);
    List<ObjectName> names =
        IntStream.range(0, objectCount)
            .mapToObj(index -> fixture.createName("busy-" + index + "-", 0))
            .toList();
    for (ObjectName name : names) {
      writer.transact(List.of(name), run -> run.write(name, "0"));
      deadWatcher.call(new Operation.Watch(name));
    }
    deadWatcher.connection.close();
    for (int index = 0; index < eventCount; index++) {
      ObjectName name = names.get(index % objectCount);
      writer.release(1, writer.transact(List.of(name), run -> run.write(name, value)));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 80000", "100000, 400"})
  void eventsOfADeadWatcherDoNotEvictThoseOfAQuietObject(int valueBytes, int eventCount) {
    startWatch();
    watcher.connection.losesOutput = true;
    writeValues("1", "2", "3");
    overflowResumeBuffer(1, "x".repeat(valueBytes), eventCount);

    fixture.checkReplicas();
    fixture.failOver(0);
    watcher.reconnect();
    assertThat(getEvents()).containsExactly("1", "2", "3");
  }

  @Test
  void leaderKeepsEvictedEventsThatWereSentAndNotConfirmed() {
    startWatch();
    watcher.connection.losesOutput = true;
    String[] values = writeLargeValues(3);
    overflowResumeBuffer(400, "x".repeat(100_000), 400);
    assertThat(getEvents()).isEmpty();

    watcher.reconnect();
    assertThat(getEvents().equals(List.of(values))).as("all events, in order").isTrue();
  }

  @Test
  void eventsOfDeletedObjectsDoNotEvictThoseOfALiveWatch() {
    TestClient other = fixture.connect(0);
    for (int index = 0; index < 330; index++) {
      ObjectName name = fixture.createName("reply-" + index + "-", 0);
      writer.transact(List.of(name), run -> run.write(name, "0"));
      other.call(new Operation.Watch(name));
      writer.transact(List.of(name), run -> run.write(name, "x".repeat(100_000)));
      writer.release(1, writer.transact(List.of(name), run -> run.delete(name)));
    }
    startWatch();
    watcher.connection.losesOutput = true;
    String[] values = writeLargeValues(300);

    fixture.checkReplicas();
    fixture.failOver(0);
    watcher.reconnect();
    assertThat(getEvents().equals(List.of(values))).as("all events, in order").isTrue();
  }

  @Test
  void eventsOfADeletedObjectAreReleasedOnceNoWatcherNeedsThem() {
    TestClient other = fixture.connect(0);
    TestClient closing = fixture.connect(0);
    startWatch();
    other.call(new Operation.Watch(key));
    closing.call(new Operation.Watch(key));
    other.connection.losesOutput = true;
    writeValues("x".repeat(100_000));
    writer.release(1, writer.transact(List.of(key), run -> run.delete(key)) + 1);
    confirmEvents(watcher);

    other.reconnect();
    confirmEvents(other);
    assertThat(other.findMessages(ServerMessage.WatchEvent.class)).hasSize(2);
    assertThat(fixture.shards.get(0).getStatistics().stateBytes()).isGreaterThan(100_000);

    closing.sendMessage(new ClientMessage.CloseSession(0));
    fixture.advanceTime(Duration.ofMillis(250));
    assertThat(fixture.shards.get(0).getStatistics().stateBytes()).isLessThan(100_000);
  }

  @Test
  void confirmationFreesEvictedEvents() {
    startWatch();
    writeLargeValues(400);
    assertThat(getBacklogBytes()).isPositive();
    confirmEvents(watcher);
    assertThat(getBacklogBytes()).isZero();
  }

  private void confirmEvents(TestClient client) {
    fixture.settle();
    client.confirmEvents();
    fixture.advanceTime(Duration.ofMillis(250));
  }

  @Test
  void readOfAWatchedObjectFollowsItsQueuedEvents() {
    startWatch();
    watcher.connection.isCongested = true;
    writeValues("1", "2");
    fixture.settle();
    watcher.connection.isCongested = false;
    long readId = watcher.read(key);
    fixture.settle();
    assertThat(watcher.readValues).doesNotContainKey(readId);
    assertThat(endCongestion()).containsExactly("1", "2");
    assertThat(watcher.readValues).containsEntry(readId, "2");
  }

  @Test
  void watchWaitsForCommittedCreationOnAnotherShard() {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    TestClient creator = fixture.connect(1);
    long creation = creator.append("a", fixture.createName("own", 1), key);
    fixture.settle();
    assertThat(creator.getReturned(creation)).isEqualTo("a");
    assertThat(watcher.call(new Operation.Watch(key))).isNull();
    fixture.failOver(0);
    watcher.reconnect();
    fixture.releaseMessages();
    assertThat(((Result.Watching) watcher.results.get(1L)).value()).asString().isEqualTo("a");
    assertThat(getEvents()).isEmpty();
  }
}
