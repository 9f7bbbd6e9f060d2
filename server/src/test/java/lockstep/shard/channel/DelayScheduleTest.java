package lockstep.shard.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import org.junit.jupiter.api.Test;

class DelayScheduleTest {
  @Test
  void blocksProducersOnlyBeyondMillionDelayedValues() {
    DelaySchedule schedule = new DelaySchedule();
    ValueQueue queue =
        new ValueQueue(ObjectName.of("tasks"), 1, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1));
    Channel channel = new Channel(queue);
    SplittableRandom random = new SplittableRandom(1);
    byte[] value = new byte[0];
    for (int id = 0; id < ValueQueue.MAX_UNCOUNTED_DELAYED_VALUES; id++) {
      schedule.addValue(queue, new DelayedValue(random.nextLong(2, 30_000), id, 1, 1, value));
    }
    assertThat(channel.hasRoom(false)).isTrue();
    schedule.addValue(queue, new DelayedValue(1, -1, 1, 1, value));
    assertThat(channel.hasRoom(false)).isFalse();
    assertThat(schedule.pollDueQueue()).isNull();

    schedule.setClockMillis(30_000);
    assertThat(schedule.pollDueQueue()).isSameAs(queue);
    assertThat(schedule.pollDueQueue()).isNull();
    assertThat(schedule.hasRunningDelay()).isFalse();
    assertThat(schedule.removeDueValue(queue).id()).isEqualTo(-1);
    assertThat(channel.hasRoom(false)).isTrue();
  }
}
