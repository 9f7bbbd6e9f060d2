package lockstep.shard.leader.transaction.coordinator;

import java.util.Arrays;
import java.util.List;
import lockstep.collection.SmallLists;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.BundleId;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.shard.link.Effects;
import lockstep.shard.link.RequestId;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Execution;
import lockstep.shard.transaction.Outcome;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The effects of a completed run, grouped by their shards, and the command that commits them. */
final class RunEffects {
  private static final class ShardEffects {
    final int shard;
    final @Nullable ShardEffects next;
    List<ObjectWrite> writes = List.of();
    List<DeliveryId> acknowledgements = List.of();
    List<Effects.Put> puts = List.of();

    ShardEffects(int shard, @Nullable ShardEffects next) {
      this.shard = shard;
      this.next = next;
    }

    void addWrite(ObjectWrite write) {
      writes = SmallLists.append(writes, write);
    }

    Effects createEffects() {
      return new Effects(writes, acknowledgements, puts);
    }
  }

  /** Those of the coordinator, which those of the participants follow. */
  private final ShardEffects local;

  /** Null if it is the value of the first write on {@link #resultOwner}. */
  private byte @Nullable [] result;

  private int resultOwner;
  private @Nullable BundleId validatorBundle;

  /** {@code completed} is a run on {@code view}, whose coordinator is {@code shard}. */
  RunEffects(Evaluation.Completed completed, TransactionView view, int shard) {
    ShardEffects remote = null;
    for (int index = view.parts.length - 1; index >= 0; index--) {
      remote = new ShardEffects(view.parts[index].shard, remote);
    }
    local = new ShardEffects(shard, remote);
    result = completed.result();
    for (int index = 0; index < completed.writes().size(); index++) {
      Evaluation.Write write = completed.writes().get(index);
      addWrite(write, view.getRead(write.name()));
    }
    for (int index = 0; index < completed.acknowledgedDeliveries().size(); index++) {
      addAcknowledgement(completed.acknowledgedDeliveries().get(index), view);
    }
    for (int index = 0; index < completed.puts().size(); index++) {
      Evaluation.Put put = completed.puts().get(index);
      ShardEffects effects = getEffects(view.getChannelOwner(put.channel()));
      effects.puts = SmallLists.append(effects.puts, new Effects.Put(put.channel(), put.value()));
    }
  }

  private ShardEffects getEffects(int shard) {
    for (ShardEffects effects = local; effects != null; effects = effects.next) {
      if (effects.shard == shard) {
        return effects;
      }
    }
    throw new IllegalStateException("an effect is on shard " + shard + ", which its attempt lacks");
  }

  private void addWrite(Evaluation.Write write, TransactionView.KeyRead read) {
    ShardEffects effects = read.entry == null ? local : getEffects(read.entry.owner);
    TimeToLive ttl = write.ttl();
    if (ttl != null && Outcomes.isObjectUnchanged(write, read.object)) {
      effects.addWrite(new ObjectWrite.SetTtl(write.name(), ttl));
      return;
    }
    StoredObject object = write.object();
    ObjectWrite encoded = Outcomes.encodeWrite(write, write.isRecreated() ? null : read.object);
    // Followers have no base for the patch of another shard's object.
    boolean isValueKnown = !(encoded instanceof ObjectWrite.Patch) || read.entry == null;
    if (write.isRecreated()) {
      // The deletion ends the object's watches.
      effects.addWrite(new ObjectWrite.Delete(write.name()));
      effects.addWrite(encoded);
    } else if (isValueKnown && object != null && Arrays.equals(result, object.value())) {
      result = null;
      resultOwner = effects.shard;
      List<ObjectWrite> earlier = effects.writes;
      effects.writes = List.of(encoded);
      earlier.forEach(effects::addWrite);
    } else {
      effects.addWrite(encoded);
    }
    if (ttl != null) {
      effects.addWrite(new ObjectWrite.SetTtl(write.name(), ttl));
    }
    if (validatorBundle == null) {
      validatorBundle = Outcomes.findNewValidatorBundle(object, read.object);
    }
  }

  private void addAcknowledgement(int index, TransactionView view) {
    DeliveryId delivery = view.getDeliveries().get(index);
    if (view.isDeliveryRevoked(index)) {
      throw new IllegalStateException("the evaluator acknowledged revoked delivery " + delivery);
    }
    ShardEffects effects = getEffects(view.getChannelOwner(delivery.channel()));
    effects.acknowledgements = SmallLists.append(effects.acknowledgements, delivery);
  }

  /** Returns the bundle of the validators that the call installed, if any. */
  @Nullable BundleId getValidatorBundle() {
    return validatorBundle;
  }

  /** Returns the command for a run that has no attempt and no puts. */
  Command createCommit(long sessionId, long sequence) {
    if (result == null
        && local.writes.size() == 1
        && local.writes.get(0) instanceof ObjectWrite.SetValue write
        && local.acknowledgements.isEmpty()) {
      return new Command.Swap(sessionId, sequence, write.name(), List.of(write.value()));
    }
    return new Command.Commit(
        sessionId, sequence, new Outcome(local.createEffects(), result, validatorBundle));
  }

  /** Uses the empty {@code buffer}, and leaves it empty. */
  Command.Execute createExecute(
      long attemptId, long position, RequestId request, WireWriter buffer) {
    List<Execution.Part> parts = List.of();
    for (ShardEffects effects = local.next; effects != null; effects = effects.next) {
      parts =
          SmallLists.append(
              parts, Execution.Part.encode(effects.shard, effects.createEffects(), buffer));
    }
    return new Command.Execute(
        attemptId,
        position,
        request,
        new Execution(local.createEffects(), parts, result, resultOwner, validatorBundle));
  }
}
