package lockstep.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import lockstep.protocol.ObjectName;
import org.junit.jupiter.api.Test;

class FeedEpochsTest {
  private static final ObjectName FEED = ObjectName.of("feed");
  private static final ObjectName OTHER_FEED = ObjectName.of("other-feed");

  private final TakerEpoch parent = new TakerEpoch(1);
  private final FeedEpochs epochs = new FeedEpochs(parent);

  @Test
  void noticeEndsOnlyTheEarlierDeliveriesOfItsFeed() {
    TakerEpoch earlier = epochs.getEpoch(FEED);
    TakerEpoch other = epochs.getEpoch(OTHER_FEED);
    epochs.handleEndNotice(FEED, 5);
    assertThat(earlier.hasEnded()).isTrue();
    assertThat(earlier.hasTakerEnded()).isFalse();
    assertThat(epochs.getEpoch(FEED).hasEnded()).isFalse();
    assertThat(other.hasEnded()).isFalse();
    parent.end();
    assertThat(other.hasEnded()).isTrue();
  }

  @Test
  void repeatedNoticeEndsNoLaterDelivery() {
    epochs.handleEndNotice(FEED, 5);
    TakerEpoch later = epochs.getEpoch(FEED);
    epochs.handleEndNotice(FEED, 5);
    assertThat(later.hasEnded()).isFalse();
    epochs.handleEndNotice(FEED, 6);
    assertThat(later.hasEnded()).isTrue();
  }
}
