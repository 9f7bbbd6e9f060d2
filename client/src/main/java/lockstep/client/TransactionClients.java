package lockstep.client;

import java.util.ArrayList;
import java.util.List;
import lockstep.client.channel.HeldDeliveries;
import lockstep.client.channel.RemoteChannel;
import lockstep.function.CapturedCall;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/** The clients that the body of a transaction reaches. It can use the deliveries of only one. */
final class TransactionClients {
  private TransactionClients() {}

  /** Returns the client whose deliveries {@code call} most probably uses, or else the first. */
  static @Nullable LockstepClient selectClient(CapturedCall call) {
    List<LockstepClient> clients = listClients(call);
    LockstepClient selected = clients.isEmpty() ? null : clients.get(0);
    for (int index = 1; selected != null && index < clients.size(); index++) {
      if (rankClient(clients.get(index), call) > rankClient(selected, call)) {
        selected = clients.get(index);
      }
    }
    return selected;
  }

  /**
   * A client ranks above others if the call has one of its channels on which it holds values, and
   * then if it runs the calling handler or the call has an object that it took.
   */
  private static int rankClient(LockstepClient client, CapturedCall call) {
    HeldDeliveries held = client.getChannels().getHeldDeliveries();
    boolean holdsValues =
        call.handles().stream()
            .anyMatch(
                handle ->
                    handle instanceof RemoteChannel
                        && client.equals(Calls.findClient(handle))
                        && held.holdsAny(handle.getName()));
    boolean isTaker =
        held.isCallerHandler()
            || call.markedValues().stream()
                .anyMatch(value -> held.findSourceChannel(value) != null);
    return (holdsValues ? 2 : 0) + (isTaker ? 1 : 0);
  }

  /**
   * Throws if {@code call} reaches another client than that of {@code channel} which may hold the
   * value that the latter lacks. "Not held" could then be a wrong answer.
   */
  static void requireNoOtherHolder(CapturedCall call, RemoteChannel<?> channel) {
    for (LockstepClient client : listClients(call)) {
      if (!client.equals(channel.getStore())
          && client.getChannels().getHeldDeliveries().holdsAny(channel.getName())) {
        throw new LockstepException(
            ErrorType.FUNCTION_REJECTED,
            "a transaction had no effect: it uses a value of "
                + channel
                + " that its client does not hold, while another client that it reaches holds"
                + " values of that channel; take all its values with the client that runs it");
      }
    }
  }

  /** The clients of channels come first. */
  private static List<LockstepClient> listClients(CapturedCall call) {
    List<LockstepClient> clients = new ArrayList<>(1);
    for (Handle handle : call.handles()) {
      if (handle instanceof RemoteChannel) {
        addClient(clients, handle);
      }
    }
    call.handles().forEach(handle -> addClient(clients, handle));
    call.unlistedHandles().forEach(handle -> addClient(clients, handle));
    call.stores().forEach(store -> addClient(clients, store));
    return clients;
  }

  private static void addClient(List<LockstepClient> clients, @Nullable Object value) {
    LockstepClient client = Calls.findClient(value);
    if (client != null && !clients.contains(client)) {
      clients.add(client);
    }
  }
}
