package lockstep.shard.leader;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.StateMachine;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Experiment: an entry in which each swap is replaced by its call. The format is a marker, runs of
 * value-form commands that alternate with calls, and a checksum of the value form.
 */
public final class CallForm {
  /**
   * Saves peer bytes on large values. Off because a follower stops on a checksum mismatch; enable
   * it only to repeat the measurements of journal/replication-form.md.
   */
  static final boolean IS_ENABLED = Boolean.getBoolean("lockstep.experiment.call-form");

  record SwapCall(long sessionId, long sequence, Call call) {}

  private static final Codec<SwapCall> CODEC = Codec.of(SwapCall.class);

  private final WireWriter output = new WireWriter();
  private int coveredBytes;

  /** Appends {@code swap} to {@code entry}, and its call to the call form. */
  void appendSwap(WireWriter entry, Command.Swap swap, Call call) {
    if (output.size() == 0) {
      output.writeByte(StateMachine.CALL_FORM_MARKER);
    }
    copyCommands(entry);
    output.writeBoolean(true);
    CODEC.write(output, new SwapCall(swap.sessionId(), swap.sequence(), call));
    Command.CODEC.write(entry, swap);
    coveredBytes = entry.size();
  }

  /** Returns the call form of {@code entry}, or null if it has no swap. */
  byte @Nullable [] takeEntry(WireWriter entry) {
    if (output.size() == 0) {
      return null;
    }
    copyCommands(entry);
    output.writeBoolean(false);
    output.writeVarLong(computeChecksum(entry));
    byte[] bytes = output.toByteArray();
    output.clear();
    coveredBytes = 0;
    return bytes;
  }

  private void copyCommands(WireWriter entry) {
    output.writeVarInt(entry.size() - coveredBytes);
    output.writeRaw(entry.getBuffer(), coveredBytes, entry.size() - coveredBytes);
  }

  /** Applies {@code callForm} to {@code state}, and returns its value form. */
  public static byte[] evaluateEntry(
      byte[] callForm, ShardState state, Evaluator evaluator, WireWriter entry) {
    WireReader reader = new WireReader(callForm, 1, callForm.length - 1);
    TransactionInput input = new FollowerInput(state);
    while (true) {
      int length = reader.readVarInt();
      int offset = reader.skip(length);
      entry.writeRaw(callForm, offset, length);
      WireReader commands = new WireReader(callForm, offset, length);
      while (commands.hasRemaining()) {
        Command.CODEC.read(commands).applyTo(state);
      }
      if (!reader.readBoolean()) {
        break;
      }
      SwapCall call = CODEC.read(reader);
      Evaluation.Write write = evaluateSwap(call.call(), input, state, evaluator);
      byte[] value = java.util.Objects.requireNonNull(write.object()).value();
      Command swap = new Command.Swap(call.sessionId(), call.sequence(), write.name(), value);
      Command.CODEC.write(entry, swap);
      swap.applyTo(state);
    }
    if (reader.readVarLong() != computeChecksum(entry)) {
      throw new IllegalStateException("shard " + state.shard + ": call form checksum mismatch");
    }
    byte[] valueForm = entry.toByteArray();
    entry.clear();
    return valueForm;
  }

  /** Blocks the loop while a bundle loads, which happens once per node and bundle. */
  private static Evaluation.Write evaluateSwap(
      Call call, TransactionInput input, ShardState state, Evaluator evaluator) {
    Evaluation evaluation = evaluator.evaluate(call, input);
    while (evaluation instanceof Evaluation.NeedsBundle needs) {
      BundleId id = needs.id();
      CompletableFuture<Boolean> completion = new CompletableFuture<>();
      evaluator.loadBundle(id, state.bundles.getContent(id), () -> completion.complete(true));
      completion.join();
      evaluation = evaluator.evaluate(call, input);
    }
    if (evaluation instanceof Evaluation.Completed completed) {
      return completed.writes().get(0);
    }
    throw new IllegalStateException("a follower's evaluation ended in " + evaluation);
  }

  private static long computeChecksum(WireWriter entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry.getBuffer(), 0, entry.size());
    return checksum.getValue();
  }

  private record FollowerInput(ShardState state) implements TransactionInput {
    @Override
    public boolean isAvailable(ObjectName name) {
      return state.isLocal(name);
    }

    @Override
    public @Nullable StoredObject getObject(ObjectName name) {
      return state.objects.findObject(name);
    }

    @Override
    public List<DeliveryId> getDeliveries() {
      return List.of();
    }

    @Override
    public boolean isDeliveryRevoked(int index) {
      throw new IndexOutOfBoundsException(index);
    }

    @Override
    public PutAccess getPutAccess(ObjectName channel) {
      return state.channels.getPutAccess(channel, false);
    }
  }
}
