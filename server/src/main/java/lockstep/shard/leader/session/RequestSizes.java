package lockstep.shard.leader.session;

import java.util.List;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;

/** Estimates the sizes of requests, for the limits of the protocol and of the memory budget. */
public final class RequestSizes {
  private static final int OPERATION_OVERHEAD_BYTES = 16;
  private static final int MESSAGE_OVERHEAD_BYTES = 256;
  private static final int NAME_OVERHEAD_BYTES = 96;

  private RequestSizes() {}

  /** Returns a size that is at most about the encoded size of {@code operation}. */
  public static int estimateBytes(Operation operation) {
    int byteCount = OPERATION_OVERHEAD_BYTES + operation.getPayloadBytes();
    if (operation instanceof Operation.Transact transact) {
      byteCount +=
          2
              * (transact.keys().size()
                  + transact.listAllDeliveries().size()
                  + transact.putChannels().size()
                  + transact.unadmittedPuts().size());
    }
    return byteCount;
  }

  public static int estimateHeapBytes(ClientMessage.ShardMessage message) {
    if (!(message instanceof ClientMessage.Request request)) {
      return MESSAGE_OVERHEAD_BYTES;
    }
    int bytes = MESSAGE_OVERHEAD_BYTES + request.operation().getPayloadBytes();
    if (!(request.operation() instanceof Operation.Transact transact)) {
      return bytes + Limits.MAX_NAME_BYTES;
    }
    for (int index = 0; index < transact.keys().size(); index++) {
      ObjectName key = transact.keys().get(index);
      bytes += NAME_OVERHEAD_BYTES + key.getBytes().length;
    }
    for (int index = 0; index < transact.putChannels().size(); index++) {
      ObjectName channel = transact.putChannels().get(index);
      bytes += NAME_OVERHEAD_BYTES + channel.getBytes().length;
    }
    List<DeliveryId> deliveries = transact.listAllDeliveries();
    for (int index = 0; index < deliveries.size(); index++) {
      DeliveryId delivery = deliveries.get(index);
      bytes += NAME_OVERHEAD_BYTES + delivery.channel().getBytes().length;
    }
    return bytes;
  }
}
