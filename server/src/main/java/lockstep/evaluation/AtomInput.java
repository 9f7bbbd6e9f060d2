package lockstep.evaluation;

import java.util.List;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/** An input in which every name is an atom with the encoded {@code value}. */
public record AtomInput(byte[] value, long timeoutMillis) implements TransactionInput {
  public AtomInput(byte[] value) {
    this(value, Long.MAX_VALUE);
  }

  @Override
  public long getTimeoutMillis() {
    return timeoutMillis;
  }

  @Override
  public boolean isAvailable(ObjectName name) {
    return true;
  }

  @Override
  public @Nullable StoredObject getObject(ObjectName name) {
    return new StoredObject(ObjectKind.ATOM, value, null, null);
  }

  @Override
  public List<DeliveryId> getDeliveries() {
    return List.of();
  }

  @Override
  public boolean isDeliveryRevoked(int index) {
    return false;
  }

  @Override
  public PutAccess getPutAccess(ObjectName channel) {
    return PutAccess.NOT_FOUND;
  }
}
