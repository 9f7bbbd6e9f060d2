package lockstep.shard.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.shard.link.Effects;
import lockstep.shard.link.EncodedCommand;
import lockstep.shard.link.Link;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.RequestId;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.junit.jupiter.api.Test;

class ExecutionTest {
  private static final int SHARD_COUNT = 4;
  private static final int ORIGIN = 2;
  private static final byte[] LOCAL_VALUE = {1};
  private static final byte[] REMOTE_VALUE = {2};

  private final ShardState state = new ShardState(0, SHARD_COUNT);

  @Test
  void followerAppliesEffectsOnTheNamedOwnersWhateverTheirHashes() {
    ObjectName adopted = findName(1);
    ObjectName moved = findName(0);
    Execution execution =
        new Execution(
            createEffects(adopted, LOCAL_VALUE),
            List.of(createOriginPart(createEffects(moved, REMOTE_VALUE))),
            null,
            ORIGIN,
            null);
    applyFromLog(1024, execution);

    assertThat(state.objects.findObject(adopted).value()).isEqualTo(LOCAL_VALUE);
    assertThat(state.objects.findObject(moved)).isNull();
    assertThat(state.links.findUsedLinks()).extracting(Link::getShard).containsExactly(ORIGIN);
    LinkCommand.Complete decision =
        (LinkCommand.Complete) state.links.getLink(ORIGIN).getLastCommand().decode();
    assertThat(decision.apply().effects().listWrittenKeys()).containsExactly(moved);
    assertThat(((Result.Returned) decision.result()).value()).isEqualTo(REMOTE_VALUE);
  }

  @Test
  void decisionFromEncodedEffectsHasTheBytesOfItsRecord() {
    Effects effects = createEffects(findName(1), REMOTE_VALUE);
    Execution.Part part = Execution.Part.encode(1, effects, new WireWriter());
    applyFromLog(1024, new Execution(Effects.NONE, List.of(part), LOCAL_VALUE, 0, null));

    LinkCommand expected = new LinkCommand.Commit(new LinkCommand.Apply(1, effects, null), 1024);
    assertThat(state.links.getLink(1).copyOutbox(0))
        .containsExactly(EncodedCommand.encode(expected));
  }

  @Test
  void repeatedPositionViolatesAnInvariant() {
    Execution execution =
        new Execution(Effects.NONE, List.of(createOriginPart(Effects.NONE)), LOCAL_VALUE, 0, null);
    applyFromLog(1024, execution);
    assertThatIllegalStateException()
        .isThrownBy(() -> applyFromLog(1024, execution))
        .withMessageContaining("position 1024 does not follow position 1024");
  }

  private void applyFromLog(long position, Execution execution) {
    WireWriter entry = new WireWriter();
    Command.CODEC.write(
        entry, new Command.Execute(1, position, new RequestId(ORIGIN, 1, 1), execution));
    Command.CODEC.read(new WireReader(entry.toByteArray())).applyTo(state);
  }

  private static Execution.Part createOriginPart(Effects effects) {
    return Execution.Part.encode(ORIGIN, effects, new WireWriter());
  }

  private static Effects createEffects(ObjectName name, byte[] value) {
    ObjectWrite write =
        new ObjectWrite.Replace(name, new StoredObject(ObjectKind.REF, value, null, null), true);
    return new Effects(List.of(write), List.of(), List.of());
  }

  private static ObjectName findName(int hashShard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> ObjectName.of("key/" + index))
        .filter(name -> name.getShard(SHARD_COUNT) == hashShard)
        .findFirst()
        .orElseThrow();
  }
}
