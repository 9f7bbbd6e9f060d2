package lockstep.peer;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;

/**
 * Prefixes each message of one connection with the growth of the sender's synced position. The
 * receiver therefore witnesses every write whose acknowledgement it counts.
 */
public final class WitnessedCodec<M> implements Codec<M> {
  private final Codec<M> messageCodec;
  private final LongSupplier positionSource;
  private final LongConsumer positionObserver;
  private long position;

  private WitnessedCodec(
      Codec<M> messageCodec, LongSupplier positionSource, LongConsumer positionObserver) {
    this.messageCodec = messageCodec;
    this.positionSource = positionSource;
    this.positionObserver = positionObserver;
  }

  public static <M> Codec<M> createForSender(Codec<M> messageCodec, LongSupplier syncedPosition) {
    return new WitnessedCodec<>(messageCodec, syncedPosition, position -> {});
  }

  public static <M> Codec<M> createForReceiver(Codec<M> messageCodec, Witness.BootRecord record) {
    return new WitnessedCodec<>(messageCodec, () -> 0, record::observe);
  }

  @Override
  public void write(WireWriter writer, M message) {
    long current = positionSource.getAsLong();
    writer.writeVarLong(current - position);
    position = current;
    messageCodec.write(writer, message);
  }

  @Override
  public M read(WireReader reader) {
    long growth = reader.readVarLong();
    if (growth != 0) {
      position += growth;
      positionObserver.accept(position);
    }
    return messageCodec.read(reader);
  }
}
