package lockstep.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import lockstep.memory.QueueLimits;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;

/** Copies envelopes to the input of their loops, without decoding them. */
final class InputSplitter {

  private static final int NO_NODE = -1;

  private static final class Input {
    final LoopPort port;
    WireWriter staged = new WireWriter();
    int sourceNodeId = NO_NODE;

    Input(LoopPort port) {
      this.port = port;
    }

    WireWriter selectSource(int nodeId) {
      if (staged.size() >= Mailbox.CHUNK_BYTES) {
        publish();
      }
      if (sourceNodeId != nodeId) {
        sourceNodeId = nodeId;
        staged.finishBytes(Outbox.startEnvelope(staged, MessageKind.SOURCE, nodeId));
      }
      return staged;
    }

    void publish() {
      if (staged.size() > 0) {
        staged = port.input.add(staged);
        port.requestWakeUp();
      }
    }
  }

  private final List<Input> inputs = new ArrayList<>();
  private final IntUnaryOperator getLoopIndex;

  /** {@code getLoopIndex} maps a shard to its loop, or throws {@link MalformedDataException}. */
  InputSplitter(IntUnaryOperator getLoopIndex) {
    this.getLoopIndex = getLoopIndex;
  }

  void addPort(LoopPort port) {
    inputs.add(new Input(port));
  }

  /** Stages the loops' envelopes, and passes the others to {@code listener}. */
  void splitEnvelopes(int sourceNodeId, WireReader envelopes, Exchange.Listener listener) {
    byte[] buffer = envelopes.getBuffer();
    while (envelopes.hasRemaining()) {
      int startOffset = envelopes.getOffset();
      MessageKind kind = MessageKind.decode(envelopes.readByte());
      int address = envelopes.readVarInt();
      if (kind.recipient == MessageKind.Recipient.GATEWAY) {
        listener.handleMessage(sourceNodeId, kind, address, envelopes.readSlice());
        continue;
      }
      envelopes.skip(envelopes.readVarInt());
      int length = envelopes.getOffset() - startOffset;
      if (kind.recipient == MessageKind.Recipient.SHARD_LOOP) {
        Input input = inputs.get(getLoopIndex.applyAsInt(address));
        if ((kind != MessageKind.REPLICA_MESSAGE && kind != MessageKind.LINK_MESSAGES)
            || input.port.input.getQueuedBytes() < QueueLimits.MAX_LOOP_INPUT_BYTES) {
          input.selectSource(sourceNodeId).writeRaw(buffer, startOffset, length);
        }
      } else if (kind.recipient == MessageKind.Recipient.ALL_LOOPS) {
        inputs.forEach(
            input -> input.selectSource(sourceNodeId).writeRaw(buffer, startOffset, length));
      } else {
        throw new MalformedDataException("node " + sourceNodeId + " may not send " + kind);
      }
    }
  }

  /** Tells each loop, in the order of its input, that the outlet of {@code nodeId} has changed. */
  void addConnectionChange(int nodeId, long outletId) {
    for (Input input : inputs) {
      WireWriter writer = input.selectSource(nodeId);
      int offset = Outbox.startEnvelope(writer, MessageKind.CONNECTION_CHANGE, 0);
      writer.writeVarLong(outletId);
      writer.finishBytes(offset);
    }
  }

  /** Hands each loop its input. */
  void startLoops() {
    for (int index = 0; index < inputs.size(); index++) {
      inputs.get(index).publish();
    }
  }
}
