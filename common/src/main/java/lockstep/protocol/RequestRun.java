package lockstep.protocol;

import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Encodes or decodes the messages of one packet of a {@link ClientFrame}. A put or a transaction
 * that differs from the request before it only in its value or its call's payload is a
 * <i>successor</i>, which is encoded as those bytes alone. Not thread-safe.
 */
public final class RequestRun {
  /** No {@link ClientMessage} has this tag. */
  private static final int SUCCESSOR_TAG = 254;

  private static final Codec<ClientMessage.ShardMessage> CODEC =
      Codec.of(ClientMessage.ShardMessage.class);

  private ClientMessage.@Nullable Request previous;

  void write(WireWriter writer, ClientMessage.ShardMessage message) {
    if (!(message instanceof ClientMessage.Request request)) {
      CODEC.write(writer, message);
      return;
    }
    byte[] payload = previous == null ? null : findSuccessorPayload(previous, request);
    previous = request;
    if (payload == null) {
      CODEC.write(writer, request);
    } else {
      writer.writeByte(SUCCESSOR_TAG);
      writer.writeBytes(payload);
    }
  }

  /** Reads the next message of a packet for {@code shard}. */
  public ClientMessage.ShardMessage read(WireReader packet, int shard) {
    if (previous != null && packet.trySkipByte(SUCCESSOR_TAG)) {
      previous = createSuccessor(previous, packet.readBytes());
      return previous;
    }
    packet.setMaxListLength(Limits.MAX_CLIENT_LIST_LENGTH);
    ClientMessage.ShardMessage message = CODEC.read(packet);
    if (message.shard() != shard) {
      throw new MalformedDataException("expected a message for shard " + shard);
    }
    previous = message instanceof ClientMessage.Request request ? request : previous;
    return message;
  }

  /**
   * Returns whether {@code request} was read last, and {@code packet} continues with its successor,
   * whose payload is complete and shorter than 128 bytes.
   */
  @SuppressWarnings("ReferenceEquality") // An equal request can be a copy from another packet.
  public boolean hasSmallSuccessor(ClientMessage.Request request, WireReader packet) {
    if (request != previous || packet.peekByte(0) != SUCCESSOR_TAG) {
      return false;
    }
    // A length below 128 is a varint of one byte.
    int length = packet.peekByte(1);
    return length < 128 && 2 + Math.max(0, length) <= packet.getRemainingBytes();
  }

  /** Returns the payload for which {@link #createSuccessor} gives {@code next}, or null. */
  private static byte @Nullable [] findSuccessorPayload(
      ClientMessage.Request first, ClientMessage.Request next) {
    if (next.sequence() != first.sequence() + 1
        || next.sessionId() != first.sessionId()
        || next.releaseBelow() != first.releaseBelow()
        || next.precedingPut() != computePrecedingPut(first)
        || next.sentMillis() != first.sentMillis()
        || next.remainingMillis() != first.remainingMillis()
        || next.failsFast() != first.failsFast()) {
      return null;
    } else if (first.operation() instanceof Operation.Put put) {
      return next.operation() instanceof Operation.Put nextPut
              && nextPut.channel().equals(put.channel())
          ? nextPut.value()
          : null;
    }
    return first.operation() instanceof Operation.Transact transact
            && next.operation() instanceof Operation.Transact nextTransact
            && transact.keys().equals(nextTransact.keys())
            && transact.withPayload(nextTransact.call().payload()).equals(nextTransact)
        ? nextTransact.call().payload()
        : null;
  }

  private static long computePrecedingPut(ClientMessage.Request first) {
    return first.operation() instanceof Operation.Put ? first.sequence() : 0;
  }

  private static ClientMessage.Request createSuccessor(
      ClientMessage.Request first, byte[] payload) {
    Operation operation;
    if (first.operation() instanceof Operation.Put put) {
      operation = new Operation.Put(put.channel(), payload);
    } else if (first.operation() instanceof Operation.Transact transact) {
      operation = transact.withPayload(payload);
    } else {
      throw new MalformedDataException("a successor must follow a put or a transaction");
    }
    return new ClientMessage.Request(
        first.shard(),
        first.sessionId(),
        first.sequence() + 1,
        first.releaseBelow(),
        computePrecedingPut(first),
        first.sentMillis(),
        first.remainingMillis(),
        first.failsFast(),
        operation);
  }
}
