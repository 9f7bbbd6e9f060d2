package lockstep.shard.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalTimesTest {
  @Test
  void boundsRangeCountAndAgeError() {
    ArrivalTimes times = new ArrivalTimes();
    int valueCount = 1_000_000;
    int maxRangeCount = 0;
    for (long id = 1; id <= valueCount; id++) {
      times.startRange(id, id * ArrivalTimes.RESOLUTION_MILLIS);
      maxRangeCount = Math.max(maxRangeCount, times.copyRanges().size());
    }
    assertThat(maxRangeCount).isLessThanOrEqualTo(512);
    for (long id = 1; id <= valueCount; id += 997) {
      long ageMillis = (valueCount - id) * ArrivalTimes.RESOLUTION_MILLIS;
      assertThat(times.estimateAgeMillis(id, valueCount * ArrivalTimes.RESOLUTION_MILLIS))
          .isBetween(ageMillis, ageMillis + ageMillis / 20);
    }
  }
}
