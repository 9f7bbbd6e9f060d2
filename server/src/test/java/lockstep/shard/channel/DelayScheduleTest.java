package lockstep.shard.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;

class DelayScheduleTest {
  @Test
  void blocksProducersOnlyBeyondMillionDelayedValues() {
    DelaySchedule schedule = new DelaySchedule();
    Channel channel =
        new Channel(ObjectName.of("tasks"), 1, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1));
    SplittableRandom random = new SplittableRandom(1);
    byte[] value = new byte[0];
    for (int id = 0; id < Channel.MAX_UNCOUNTED_DELAYED_VALUES; id++) {
      schedule.addValue(channel, new DelayedValue(random.nextLong(2, 30_000), id, 1, 1, value));
    }
    assertThat(channel.hasRoom(false, FormatVersion.CURRENT)).isTrue();
    schedule.addValue(channel, new DelayedValue(1, -1, 1, 1, value));
    assertThat(channel.hasRoom(false, FormatVersion.CURRENT)).isFalse();
    assertThat(schedule.pollDueChannel()).isNull();

    schedule.clockMillis = 30_000;
    assertThat(schedule.pollDueChannel()).isSameAs(channel);
    assertThat(schedule.pollDueChannel()).isNull();
    assertThat(schedule.hasRunningDelay()).isFalse();
    assertThat(schedule.removeDueValue(channel).id()).isEqualTo(-1);
    assertThat(channel.hasRoom(false, FormatVersion.CURRENT)).isTrue();
  }
}
