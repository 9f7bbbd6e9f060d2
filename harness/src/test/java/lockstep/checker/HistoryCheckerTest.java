package lockstep.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import lockstep.checker.Effect.Ack;
import lockstep.checker.Effect.Close;
import lockstep.checker.Effect.Nack;
import lockstep.checker.Effect.Put;
import lockstep.checker.Effect.Write;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.ChannelEmptied;
import lockstep.checker.HistoryEvent.ClientFault;
import lockstep.checker.HistoryEvent.Committed;
import lockstep.checker.HistoryEvent.Delivered;
import lockstep.checker.HistoryEvent.Invoked;
import lockstep.checker.HistoryEvent.ListedValue;
import lockstep.checker.HistoryEvent.NotApplied;
import lockstep.checker.HistoryEvent.Quiesced;
import lockstep.checker.HistoryEvent.Revoked;
import lockstep.checker.HistoryEvent.Version;
import lockstep.checker.HistoryEvent.WatchFinished;
import lockstep.checker.HistoryEvent.WatchNotified;
import lockstep.protocol.ValueState;
import lockstep.wire.Codec;
import org.junit.jupiter.api.Test;

/** Plants one violation per test. Where a small change makes it legal, that is checked too. */
class HistoryCheckerTest {
  private static final long X = 1;
  private static final long Y = 2;
  private static final int CHANNEL = 1;
  private static final WatchSkipRule SKIP_RULE = (distance, writerIds) -> distance >= 3;

  private final List<HistoryEvent> events = new ArrayList<>();

  private static Access read(long key, long number, long writerId) {
    return new Access(new Version(key, number, writerId), false);
  }

  private static Access overwrite(long key, long number, long writerId) {
    return new Access(new Version(key, number, writerId), true);
  }

  private static Put put(long value) {
    return new Put(CHANNEL, value, false);
  }

  private void addUnknown(long id, long startTime, Effect... effects) {
    events.add(new Invoked(id, 0, startTime, List.of(effects)));
  }

  private void addTransaction(long id, long startTime, long endTime, Access... accesses) {
    addUnknown(id, startTime);
    events.add(new Committed(id, endTime, List.of(accesses), List.of()));
  }

  private void addCommitted(long id, long startTime, long endTime, Effect... effects) {
    addUnknown(id, startTime, effects);
    events.add(new Committed(id, endTime, List.of(), List.of()));
  }

  private void addDelivery(int clientId, long time, long value, long position, int attempt) {
    events.add(new Delivered(clientId, 0, time, CHANNEL, value, position, attempt, false));
  }

  /** Adds sequential writes of X in which operation n writes version n. */
  private void addWrites(int count) {
    for (long id = 1; id <= count; id++) {
      addTransaction(id, 10 * id, 10 * id + 5, overwrite(X, id - 1, id - 1));
    }
  }

  private void addNotification(long time, long number) {
    events.add(new WatchNotified(0, 1, 0, time, new Version(X, number, number)));
  }

  private void assertValid() {
    assertThatCode(() -> HistoryChecker.checkHistory(events, SKIP_RULE)).doesNotThrowAnyException();
  }

  private void assertViolates(String guarantee) {
    assertThatThrownBy(() -> HistoryChecker.checkHistory(events, SKIP_RULE))
        .isInstanceOf(ViolationException.class)
        .hasMessageStartingWith(guarantee + ":");
  }

  @Test
  void detectsStaleRead() {
    addWrites(2);
    addTransaction(3, 24, 30, read(X, 1, 1));
    assertValid();
    addTransaction(4, 26, 30, read(X, 1, 1));
    assertViolates("linearizability");
  }

  @Test
  void detectsReadsThatGoBackDuringAnUnknownWrite() {
    addUnknown(1, 0, new Write(X, true));
    addTransaction(2, 10, 20, read(X, 1, 1));
    assertValid();
    addTransaction(3, 30, 40, read(X, 0, 0));
    assertViolates("linearizability");
  }

  @Test
  void detectsLostUpdate() {
    addWrites(1);
    addTransaction(2, 0, 100, overwrite(X, 0, 0));
    assertViolates("linearizability");
  }

  @Test
  void detectsWriteSkew() {
    addTransaction(1, 0, 100, read(X, 0, 0), overwrite(Y, 0, 0));
    addTransaction(2, 0, 100, read(Y, 0, 0), overwrite(X, 0, 0));
    assertViolates("strict serializability");
  }

  @Test
  void detectsFracturedRead() {
    addTransaction(1, 0, 100, overwrite(X, 0, 0), overwrite(Y, 0, 0));
    addTransaction(2, 0, 100, read(X, 1, 1), read(Y, 0, 0));
    assertViolates("strict serializability");
  }

  @Test
  void detectsSerializableHistoryThatContradictsRealTime() {
    addTransaction(1, 10, 20, overwrite(X, 0, 0));
    addTransaction(2, 30, 40, overwrite(Y, 0, 0));
    assertValid();
    addTransaction(3, 0, 100, read(X, 0, 0), read(Y, 1, 2));
    assertViolates("strict serializability");
  }

  @Test
  void detectsWriteAppliedTwice() {
    addWrites(1);
    addTransaction(2, 20, 30, read(X, 2, 1));
    assertViolates("exactly-once");
  }

  @Test
  void detectsVersionThatNoUnknownWriteExplains() {
    addWrites(1);
    addUnknown(2, 20, new Write(X, true));
    addTransaction(3, 30, 40, read(X, 3, 2));
    assertViolates("exactly-once");
    addUnknown(4, 20, new Write(X, true));
    assertValid();
  }

  @Test
  void detectsEffectOfOperationReportedAsNotApplied() {
    addUnknown(1, 0, new Write(X, true));
    addTransaction(2, 10, 20, read(X, 1, 1));
    assertValid();
    events.add(new NotApplied(1, 5));
    assertViolates("exactly-once");
  }

  @Test
  void detectsHalfOfUnknownTransaction() {
    addUnknown(1, 0, new Write(X, true), new Write(Y, true));
    events.add(new Quiesced(5));
    addTransaction(2, 10, 20, read(X, 1, 1));
    addTransaction(3, 10, 20, read(Y, 0, 0));
    assertViolates("atomicity");
  }

  @Test
  void detectsRepeatedWatchEvent() {
    addWrites(1);
    addNotification(100, 1);
    addNotification(101, 1);
    assertViolates("watch");
  }

  @Test
  void detectsWatchThatSkipsWithoutBeingFarBehind() {
    addWrites(6);
    addNotification(100, 1);
    addNotification(101, 4);
    assertValid();
    addNotification(102, 6);
    assertViolates("watch");
  }

  @Test
  void passesTheWritersOfSkippedVersionsToTheSkipRule() {
    addWrites(6);
    addNotification(100, 1);
    addNotification(101, 4);
    List<Long> foundWriterIds = new ArrayList<>();
    HistoryChecker.checkHistory(events, (distance, writerIds) -> foundWriterIds.addAll(writerIds));
    assertThat(foundWriterIds).containsExactly(2L, 3L, 4L);
  }

  @Test
  void detectsWatchThatMissesTheLastCommit() {
    addWrites(2);
    addNotification(100, 1);
    events.add(new WatchFinished(1));
    assertViolates("watch");
    addNotification(101, 2);
    assertValid();
  }

  @Test
  void detectsPutsOutOfOrder() {
    addCommitted(1, 0, 10, put(1));
    addCommitted(2, 20, 30, put(2));
    addDelivery(1, 40, 2, 1, 1);
    addDelivery(1, 50, 1, 2, 1);
    assertViolates("FIFO");
  }

  @Test
  void detectsPutsOfConcurrentTransactionsAgainstTheOrderOfTheirWrites() {
    for (long id = 1; id <= 2; id++) {
      addUnknown(id, 0, put(id));
      events.add(new Committed(id, 30, List.of(overwrite(X, id - 1, id - 1)), List.of()));
    }
    addDelivery(1, 40, 2, 1, 1);
    addDelivery(1, 50, 1, 2, 1);
    assertViolates("put order");
  }

  @Test
  void detectsPipelinedPutsOutOfOrder() {
    addCommitted(1, 0, 30, new Put(CHANNEL, 1, true));
    addCommitted(2, 1, 30, new Put(CHANNEL, 2, true));
    addDelivery(1, 40, 2, 1, 1);
    addDelivery(1, 50, 1, 2, 1);
    assertViolates("FIFO");
  }

  @Test
  void detectsDeliveriesOutOfOrder() {
    addCommitted(1, 0, 10, put(1), put(2));
    addDelivery(1, 40, 2, 2, 1);
    addDelivery(1, 50, 1, 1, 1);
    assertViolates("FIFO");
  }

  @Test
  void detectsTakesOfDifferentClientsOutOfOrder() {
    addCommitted(1, 0, 10, put(1), put(2));
    events.add(new Delivered(1, 20, 30, CHANNEL, 2, 2, 1, true));
    events.add(new Delivered(2, 40, 50, CHANNEL, 1, 1, 1, true));
    assertViolates("FIFO");
  }

  @Test
  void detectsAValueThatReturnedUnseenWithoutAFailedTake() {
    addCommitted(1, 0, 10, put(1), put(2));
    events.add(new HistoryEvent.TakeFailed(CHANNEL, 15));
    addDelivery(1, 20, 1, 1, 2);
    assertValid();
    addDelivery(1, 30, 2, 2, 2);
    assertViolates("redelivery");
  }

  @Test
  void detectsAnEmptyResultWhileAValueIsBuffered() {
    addCommitted(1, 0, 10, put(1));
    events.add(new Delivered(1, 40, 50, CHANNEL, 1, 1, 1, true));
    events.add(new HistoryEvent.FoundEmpty(CHANNEL, 5, 30));
    events.add(new HistoryEvent.FoundEmpty(CHANNEL, 20, 45));
    assertValid();
    events.add(new HistoryEvent.FoundEmpty(CHANNEL, 20, 30));
    assertViolates("empty result");
  }

  @Test
  void detectsPutAppliedTwice() {
    addCommitted(1, 0, 10, put(1));
    addDelivery(1, 20, 1, 1, 1);
    addDelivery(1, 30, 1, 2, 1);
    assertViolates("exactly-once");
  }

  @Test
  void detectsTwoHolders() {
    addCommitted(1, 0, 10, put(1));
    addDelivery(1, 20, 1, 1, 1);
    addDelivery(2, 20, 1, 1, 1);
    assertViolates("one holder");
  }

  @Test
  void detectsRedeliveryWithoutFaultOfTheHolder() {
    addCommitted(1, 0, 10, put(1));
    addDelivery(1, 20, 1, 1, 1);
    addDelivery(2, 40, 1, 1, 2);
    events.add(new ClientFault(2, 0, 100));
    events.add(new ClientFault(1, 0, 15));
    assertViolates("redelivery");
    events.add(new ClientFault(1, 25, 30));
    assertValid();
  }

  @Test
  void detectsRedeliveryBeforeNack() {
    addCommitted(1, 0, 10, put(1));
    addDelivery(1, 20, 1, 1, 1);
    addDelivery(2, 40, 1, 1, 2);
    addUnknown(2, 50, new Nack(1, 1));
    assertViolates("redelivery");
    addUnknown(3, 30, new Nack(1, 1));
    assertValid();
  }

  @Test
  void detectsRedeliveryBeforeEndOfDelay() {
    addCommitted(1, 0, 10, put(1));
    addDelivery(1, 20, 1, 1, 1);
    addCommitted(2, 30, 35, new Nack(1, 1, 20));
    addDelivery(1, 50, 1, 1, 2);
    assertValid();
    addCommitted(3, 60, 65, new Nack(1, 2, 20));
    addDelivery(1, 79, 1, 1, 3);
    events.add(new HistoryEvent.ClockFault(40, 59));
    assertViolates("delay");
    events.add(new HistoryEvent.ClockFault(70, 70));
    assertValid();
  }

  @Test
  void detectsEarlyDeliveryOfDelayedPut() {
    addCommitted(1, 0, 5, new Put(CHANNEL, 1, false, 50, 0));
    addCommitted(2, 10, 15, put(2));
    addDelivery(1, 20, 2, 1, 1);
    addDelivery(1, 50, 1, 2, 1);
    assertValid();
    addCommitted(3, 60, 65, new Put(CHANNEL, 3, false, 50, 0));
    addDelivery(1, 109, 3, 3, 1);
    assertViolates("delay");
  }

  @Test
  void detectsTwoHeldValuesOfOneKey() {
    addCommitted(1, 0, 5, new Put(CHANNEL, 1, false, 0, 7), new Put(CHANNEL, 2, false, 0, 7));
    addCommitted(2, 10, 15, put(3));
    addDelivery(1, 20, 1, 1, 1);
    addDelivery(1, 25, 3, 3, 1);
    addDelivery(1, 40, 2, 2, 1);
    addUnknown(3, 41, new Ack(1, 1));
    assertViolates("key order");
    addUnknown(4, 39, new Ack(1, 1));
    assertValid();
  }

  @Test
  void detectsSuccessfulCheckOfEndedDelivery() {
    addCommitted(1, 0, 5, put(1));
    addDelivery(1, 10, 1, 1, 1);
    addCommitted(2, 20, 30, new Nack(1, 1));
    addCommitted(3, 29, 40, new Effect.CheckHeld(1, 1));
    assertValid();
    addCommitted(4, 31, 40, new Effect.CheckHeld(1, 1));
    assertViolates("fencing");
  }

  @Test
  void detectsRevocationWithoutFault() {
    events.add(new Revoked(1, 10));
    assertViolates("redelivery");
  }

  @Test
  void detectsWriteWithoutItsAck() {
    addCommitted(1, 0, 10, put(1));
    addDelivery(1, 20, 1, 1, 1);
    addUnknown(2, 25, new Write(X, true), new Ack(1, 1));
    events.add(new ClientFault(1, 30, 100));
    addDelivery(2, 40, 1, 1, 2);
    assertValid();
    addTransaction(3, 50, 60, read(X, 1, 2));
    assertViolates("one holder");
  }

  @Test
  void detectsAckWithoutItsWrite() {
    addCommitted(1, 0, 10, put(1));
    addDelivery(1, 20, 1, 1, 1);
    addUnknown(2, 25, new Write(X, true), new Ack(1, 1));
    events.add(new Quiesced(40));
    addTransaction(3, 50, 60, read(X, 0, 0));
    assertValid();
    events.add(new ChannelEmptied(CHANNEL));
    assertViolates("atomicity");
  }

  @Test
  void detectsWriteWithoutItsPut() {
    addUnknown(1, 0, new Write(X, true), put(1));
    events.add(new ChannelEmptied(CHANNEL));
    assertValid();
    addTransaction(2, 50, 60, read(X, 1, 1));
    assertViolates("no loss");
  }

  @Test
  void detectsLostValue() {
    addCommitted(1, 0, 10, put(1));
    addDelivery(1, 20, 1, 1, 1);
    events.add(new ChannelEmptied(CHANNEL));
    assertViolates("no loss");
    addCommitted(2, 30, 40, new Ack(1, 1));
    assertValid();
  }

  @Test
  void detectsPutOnClosedChannel() {
    addCommitted(1, 0, 10, new Close(CHANNEL));
    addCommitted(2, 5, 30, put(1));
    assertValid();
    addCommitted(3, 20, 30, put(2));
    assertViolates("close");
  }

  @Test
  void detectsValueAfterEndOfChannel() {
    addCommitted(1, 0, 10, put(1));
    addCommitted(2, 20, 30, new Close(CHANNEL));
    events.add(new HistoryEvent.EndOfChannel(CHANNEL, 40));
    assertValid();
    events.add(new Delivered(1, 50, 60, CHANNEL, 1, 1, 1, true));
    assertViolates("close");
  }

  @Test
  void checksLargeShuffledHistoryAfterSerialization() {
    Random random = new Random(1);
    Version[] versions = new Version[100];
    Arrays.setAll(versions, key -> new Version(key, 0, 0));
    for (long id = 1; id <= 200_000; id++) {
      int written = random.nextInt(50);
      Version previous = versions[written];
      addTransaction(
          id,
          id - random.nextInt(100),
          id + random.nextInt(100),
          new Access(previous, true),
          new Access(versions[50 + random.nextInt(50)], false));
      versions[written] = new Version(written, previous.number() + 1, id);
    }
    Collections.shuffle(events, random);
    Codec<HistoryEvent> codec = Codec.of(HistoryEvent.class);
    List<HistoryEvent> decoded =
        events.stream().map(event -> codec.decode(codec.encode(event))).toList();
    assertThat(decoded.equals(events)).isTrue();
    assertValid();
  }

  private void addListing(long time, ValueState state, ListedValue... values) {
    events.add(new HistoryEvent.Listed(CHANNEL, time, time + 1, state, 20, List.of(values)));
  }

  private void addHeldValue() {
    addCommitted(1, 1, 2, put(7));
    addDelivery(0, 3, 7, 1, 1);
    addListing(4, ValueState.HELD, new ListedValue(7, ListedValue.getClientName(0)));
    assertValid();
  }

  @Test
  void listingNamesAnotherHolder() {
    addHeldValue();
    addListing(6, ValueState.HELD, new ListedValue(7, ListedValue.getClientName(1)));
    assertViolates("listing");
  }

  @Test
  void listingOmitsAHeldValue() {
    addHeldValue();
    addListing(6, ValueState.HELD);
    assertViolates("listing");
  }

  @Test
  void listingHasAnAcknowledgedValue() {
    addHeldValue();
    addCommitted(2, 6, 7, new Ack(7, 1));
    addListing(8, ValueState.BUFFERED, new ListedValue(7, null));
    assertViolates("listing");
  }

  @Test
  void bufferHasAReplacedSize() {
    for (int size : List.of(10, 20)) {
      events.add(new HistoryEvent.ResizeRequested(CHANNEL, size, size));
      events.add(new HistoryEvent.SizeConfirmed(CHANNEL, size, size + 5, size, true));
    }
    events.add(new HistoryEvent.SizeConfirmed(CHANNEL, 21, 30, 10, false));
    assertValid();
    events.add(new HistoryEvent.SizeConfirmed(CHANNEL, 26, 31, 10, false));
    assertViolates("buffer size");
  }
}
