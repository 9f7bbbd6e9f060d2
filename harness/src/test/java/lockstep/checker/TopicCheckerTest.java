package lockstep.checker;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TopicCheckerTest {
  private static final int KEY = 1;
  private static final int TRANSACTION = -1;
  private static final int CLIENT_ID = 0;

  private final TopicHistory history = new TopicHistory();
  private long time;
  private boolean allowsGaps;
  private long lastValueId;

  @Test
  void startAtAnInstantMayIncludeAReturnedTransactionThatNothingHasFollowed() {
    putValue(1, TRANSACTION);
    consumeValues(subscribeFromNow(), 1);
    assertValid();
  }

  @Test
  void startAtAnInstantExcludesATransactionThatWasDelivered() {
    putValue(1, TRANSACTION);
    consumeValues(history.addSubscription("live"), 1);
    consumeValues(subscribeFromNow(), 1);
    assertViolation("got value 1, which it must not have");
  }

  @Test
  void startAtAnInstantExcludesATransactionThatAPlainPutHasFollowed() {
    putValue(1, TRANSACTION);
    putValue(2, CLIENT_ID);
    consumeValues(subscribeFromNow(), 1);
    assertViolation("got value 1, which it must not have");
  }

  @Test
  void rewoundSubscriptionMayRepeatValuesInOrder() {
    consumeValues(createRewoundSubscription(), 1, 2, 1, 2, 3, 2, 3);
    assertValid();
  }

  @Test
  void rewoundSubscriptionKeepsTheOrderOfCommits() {
    consumeValues(createRewoundSubscription(), 2, 1, 3);
    assertViolation("after a later one");
  }

  @Test
  void rewoundSubscriptionSkipsNoValueAfterItsSeek() {
    consumeValues(createRewoundSubscription(), 1, 2, 3, 1, 3);
    assertViolation("got value 3 while its predecessor was not acknowledged");
  }

  @Test
  void rewoundSubscriptionHoldsOneValueOfAKeyAfterItsSeek() {
    TopicHistory.Subscription subscription = createRewoundSubscription();
    consumeValues(subscription, 1, 2, 3, 1, 2);
    subscription.deliveries.get(3).ackStartTime = ++time;
    assertViolation("got value 2 while its predecessor was not acknowledged");
  }

  @Test
  void allowedGapsExemptALostValue() {
    putValue(1, TRANSACTION);
    putValue(2, TRANSACTION);
    consumeValues(history.addSubscription("live"), 2);
    assertViolation("before any acknowledgement");
    allowsGaps = true;
    assertValid();
  }

  @Test
  void allowedGapsExemptNoDuplicate() {
    allowsGaps = true;
    putValue(1, TRANSACTION);
    consumeValues(history.addSubscription("live"), 1, 1);
    assertViolation("has value 1 twice");
  }

  @Test
  void allowedGapsExemptNoReordering() {
    allowsGaps = true;
    consumeValues(createRewoundSubscription(), 3, 1);
    assertViolation("after a later one");
  }

  private void putValue(long value, int clientId) {
    TopicHistory.Put put = new TopicHistory.Put(value, KEY, clientId, ++time);
    put.commitTime = ++time;
    history.puts.put(value, put);
  }

  private TopicHistory.Subscription subscribeFromNow() {
    TopicHistory.Subscription subscription = history.addSubscription("timed");
    subscription.excludedUntilTime = ++time;
    subscription.includedFromTime = time;
    return subscription;
  }

  /** Also puts the values 1 to 3. */
  private TopicHistory.Subscription createRewoundSubscription() {
    for (long value = 1; value <= 3; value++) {
      putValue(value, TRANSACTION);
    }
    TopicHistory.Subscription subscription = history.addSubscription("rewound");
    subscription.isRewound = true;
    return subscription;
  }

  private void consumeValues(TopicHistory.Subscription subscription, long... values) {
    for (long value : values) {
      TopicHistory.Delivery delivery = new TopicHistory.Delivery(value, ++lastValueId, ++time);
      delivery.ackStartTime = ++time;
      delivery.ackCommitTime = ++time;
      subscription.deliveries.add(delivery);
    }
  }

  private void assertValid() {
    assertThatCode(() -> TopicChecker.checkHistory(history, allowsGaps)).doesNotThrowAnyException();
  }

  private void assertViolation(String problem) {
    assertThatThrownBy(() -> TopicChecker.checkHistory(history, allowsGaps))
        .isInstanceOf(ViolationException.class)
        .hasMessageContaining(problem);
  }
}
