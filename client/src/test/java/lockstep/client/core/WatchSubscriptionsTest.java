package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static lockstep.client.core.ScriptedCluster.SESSION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import lockstep.client.session.Cancellable;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.Test;

class WatchSubscriptionsTest {
  private static final ObjectName NAME = ObjectName.of("counter");
  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ClientCore client = cluster.client;
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final ScriptedCluster.Server follower = cluster.servers.get(1);
  private final RecordingHandler handler = new RecordingHandler();

  private static Result createWatching(int version) {
    return new Result.Watching(version, new byte[] {(byte) version});
  }

  private static ServerMessage createEvent(int version) {
    return new ServerMessage.WatchEvent(
        0, SESSION_ID, NAME, version, new byte[] {(byte) version}, false);
  }

  private Cancellable startWatch() {
    Cancellable watch = client.watch(NAME, NO_TIMEOUT, handler);
    leader.acceptAttach();
    leader.reply(1, createWatching(1));
    leader.drain();
    return watch;
  }

  @Test
  void resumesFromTheLastVersionAndEndsAtDeletion() {
    startWatch();
    leader.send(createEvent(2));
    follower.announceLeadership(2);
    assertThat(follower.acceptAttach().watches())
        .containsExactly(new ClientMessage.WatchPosition(NAME, 2));
    follower.send(
        createEvent(2),
        createEvent(3),
        new ServerMessage.WatchEvent(0, SESSION_ID, NAME, 4, null, false));
    assertThat(handler.events).containsExactly("start 1", "1 to 2", "2 to 3", "absent");
  }

  @Test
  void barrierWaitsForTheEventsThatANewLeaderRepeats() {
    startWatch();
    client.awaitWatchEvents(NAME, NO_TIMEOUT, handler);
    leader.drain();
    leader.reply(2, createWatching(3));
    follower.announceLeadership(2);
    leader.send(createEvent(2), createEvent(3));
    follower.acceptAttach();
    follower.send(createEvent(2));
    assertThat(handler.events).containsExactly("start 1", "1 to 2");
    follower.send(createEvent(3));
    assertThat(handler.events).containsExactly("start 1", "1 to 2", "2 to 3", new Result.Done());
  }

  @Test
  void barrierOfADeletedObjectWaitsForItsLastEvent() {
    startWatch();
    client.awaitWatchEvents(NAME, NO_TIMEOUT, handler);
    leader.drain();
    leader.reply(2, new Result.Failed(FailureKind.NOT_FOUND, "absent"));
    leader.send(createEvent(2), new ServerMessage.WatchEvent(0, SESSION_ID, NAME, 3, null, false));
    assertThat(handler.events).containsExactly("start 1", "1 to 2", "absent", new Result.Done());
  }

  @Test
  void watchOfARecreatedObjectStartsAfterTheEarlierDeletionHasArrived() {
    startWatch();
    RecordingHandler secondHandler = new RecordingHandler();
    client.watch(NAME, NO_TIMEOUT, secondHandler);
    leader.drain();
    leader.reply(2, createWatching(3));
    assertThat(secondHandler.events).isEmpty();
    leader.send(new ServerMessage.WatchEvent(0, SESSION_ID, NAME, 2, null, false));
    leader.drain();
    leader.reply(3, createWatching(5));
    leader.send(createEvent(6));
    assertThat(secondHandler.events).containsExactly("start 5", "5 to 6");
  }

  @Test
  void sharesOneSubscriptionUntilTheLastWatchIsCancelled() {
    Cancellable first = startWatch();
    RecordingHandler secondHandler = new RecordingHandler();
    Cancellable second = client.watch(NAME, NO_TIMEOUT, secondHandler);
    leader.drain();
    leader.send(createEvent(2));
    leader.reply(2, createWatching(2));
    first.cancel();
    leader.send(createEvent(3));
    assertThat(leader.drain()).isEmpty();
    second.cancel();

    assertThat(leader.drainOperations()).containsExactly(new Operation.Unwatch(NAME));
    assertThat(handler.events).containsExactly("start 1", "1 to 2");
    assertThat(secondHandler.events).containsExactly("start 2", "2 to 3");
  }

  @Test
  void subscribesAgainUntilTheNextSessionAcceptsTheWatch() {
    startWatch();
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    leader.acceptAttach();
    leader.drain();
    leader.reply(1, new Result.Failed(FailureKind.LIMIT_EXCEEDED, "no heap"));
    cluster.advanceMillis(1000);
    assertThat(leader.drainOperations()).containsExactly(new Operation.Watch(NAME));
    leader.reply(2, createWatching(9));
    assertThat(handler.events).containsExactly("start 1", "skipped", "1 to 9");
  }

  @Test
  void reportsWhatItMissedAsOneEventAfterTheSessionExpires() {
    startWatch();
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    assertThat(leader.acceptAttach(SESSION_ID + 1, 1).watches()).isEmpty();
    leader.send(
        new ServerMessage.Reply(0, SESSION_ID + 1, 1, CommitReceipt.NONE, createWatching(9)));
    assertThat(handler.events).containsExactly("start 1", "skipped", "1 to 9");
  }

  @Test
  void confirmsItsLastEventOnce() {
    startWatch();
    leader.send(createEvent(2), createEvent(3));
    cluster.advanceMillis(900);
    assertThat(leader.drain())
        .containsExactly(
            new ClientMessage.ConfirmEvents(0, List.of(new ClientMessage.WatchPosition(NAME, 3))));
  }

  @Test
  void confirmsADeletion() {
    startWatch();
    leader.send(new ServerMessage.WatchEvent(0, SESSION_ID, NAME, 2, null, false));
    cluster.advanceMillis(900);
    assertThat(leader.drain())
        .containsExactly(
            new ClientMessage.ConfirmEvents(0, List.of(new ClientMessage.WatchPosition(NAME, 2))));
  }

  @Test
  void reportsEachSkipOfTheShard() {
    startWatch();
    leader.send(
        new ServerMessage.WatchEvent(0, SESSION_ID, NAME, 5, new byte[] {5}, true),
        createEvent(8),
        new ServerMessage.WatchEvent(0, SESSION_ID, NAME, 20, null, true));
    assertThat(handler.events)
        .containsExactly("start 1", "skipped", "1 to 5", "5 to 8", "skipped", "absent");
  }

  @Test
  void reportsASkipIfAnEqualValueHasAnotherVersionInTheNextSession() {
    startWatch();
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    leader.acceptAttach();
    leader.drain();
    leader.reply(1, new Result.Watching(9, new byte[] {1}));
    assertThat(handler.events).containsExactly("start 1", "skipped");
  }

  private static byte[] createLargeValue(int version) {
    return Arrays.copyOf(new byte[] {(byte) version}, 1000);
  }

  private void runWithoutMemory(Runnable action) {
    client.getBudget().watchedValues.addUsage(Long.MAX_VALUE / 2);
    try {
      action.run();
    } finally {
      client.getBudget().watchedValues.addUsage(-(Long.MAX_VALUE / 2));
    }
  }

  @Test
  void fallsBehindWhileAGrownValueDoesNotFitAndThenCatchesUp() {
    startWatch();
    runWithoutMemory(
        () -> {
          leader.send(
              createEvent(2),
              new ServerMessage.WatchEvent(0, SESSION_ID, NAME, 3, createLargeValue(3), false),
              new ServerMessage.WatchEvent(0, SESSION_ID, NAME, 4, createLargeValue(4), false));
          cluster.advanceMillis(3000);
          assertThat(leader.drainOperations()).isEmpty();
        });

    cluster.advanceMillis(1000);
    assertThat(leader.drainOperations()).containsExactly(new Operation.Watch(NAME));
    leader.reply(2, new Result.Watching(4, createLargeValue(4)));
    leader.send(createEvent(5));
    assertThat(handler.events)
        .containsExactly("start 1", "1 to 2", "suspended", "skipped", "2 to 4", "4 to 5");
  }

  @Test
  void doesNotStoreAValueThatOutgrewItsMemoryBetweenSessions() {
    Cancellable watch = startWatch();
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    leader.acceptAttach();
    leader.drain();
    runWithoutMemory(() -> leader.reply(1, new Result.Watching(9, createLargeValue(9))));
    assertThat(handler.events).containsExactly("start 1", "suspended");

    watch.cancel();
    assertThat(leader.drainOperations()).containsExactly(new Operation.Unwatch(NAME));
  }
}
