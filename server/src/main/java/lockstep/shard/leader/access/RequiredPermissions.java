package lockstep.shard.leader.access;

import static lockstep.shard.access.Permission.MANAGE;
import static lockstep.shard.access.Permission.PUT;
import static lockstep.shard.access.Permission.READ;
import static lockstep.shard.access.Permission.TAKE;

import java.util.IdentityHashMap;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Operation;
import lockstep.protocol.TopicRequest;
import lockstep.shard.access.Permission;

/**
 * The permissions of which each kind of request needs one on its name. A kind that is not listed
 * needs all permissions, and fails {@code RequiredPermissionsTest}.
 */
final class RequiredPermissions {
  /** The mask of a request that needs no permission, or whose names are checked elsewhere. */
  static final int UNCHECKED = -1;

  /** The mask of a kind that is not listed. */
  static final int UNLISTED = 0;

  /** The mask that creating a channel or a topic needs. */
  static final int CREATE = PUT.mask | TAKE.mask | MANAGE.mask;

  private static final IdentityHashMap<Class<?>, Integer> MASKS = new IdentityHashMap<>();

  static {
    // TransactionAccess checks the names that a run uses, and UseTopic has its request's mask.
    addKinds(UNCHECKED, Operation.Transact.class, Operation.UseTopic.class);
    // These only end what the session has started, and their results reveal nothing.
    addKinds(UNCHECKED, Operation.Unwatch.class, Operation.CancelDemand.class);
    // It changes nothing, and reveals nothing about its name.
    addKinds(UNCHECKED, TopicRequest.AwaitCoordinator.class);
    // The reads and scans of a snapshot are checked like any other.
    addKinds(UNCHECKED, ClientMessage.OpenSnapshot.class, ClientMessage.CloseSnapshot.class);
    addKinds(
        READ.mask,
        Operation.Watch.class,
        Operation.PeekValues.class,
        ClientMessage.Read.class,
        ClientMessage.Scan.class);
    addKinds(
        PUT.mask,
        Operation.Put.class,
        Operation.PutAll.class,
        Operation.Offer.class,
        Operation.Reserve.class,
        Operation.PutReserved.class);
    addKinds(
        TAKE.mask,
        Operation.AddDemand.class,
        Operation.SetWindow.class,
        Operation.ReduceDemand.class,
        Operation.Poll.class,
        Operation.OrderedPoll.class,
        Operation.AwaitNotice.class,
        Operation.ReduceNotices.class,
        Operation.SetQueuedClauses.class,
        Operation.CheckDelivery.class,
        Operation.StartAttempt.class,
        Operation.GetAttemptNumber.class,
        Operation.Ack.class,
        Operation.Nack.class,
        Operation.ReturnUnseen.class,
        Operation.DelayedNack.class,
        Operation.Postpone.class,
        TopicRequest.Subscribe.class,
        TopicRequest.Seek.class);
    addKinds(
        MANAGE.mask,
        Operation.SetChannelTtl.class,
        Operation.SetBuffer.class,
        Operation.DeleteChannel.class,
        Operation.CloseChannel.class,
        Operation.StartClose.class,
        Operation.FinishClose.class,
        TopicRequest.Delete.class,
        TopicRequest.DeleteDescriptor.class);
    // AccessGuard asks for more if one of the first three creates something.
    addKinds(
        Permission.ALL,
        Operation.CreateChannel.class,
        TopicRequest.Open.class,
        TopicRequest.CreatePartition.class,
        Operation.GetStatistics.class,
        Operation.CancelReservation.class);
  }

  private RequiredPermissions() {}

  private static void addKinds(int mask, Class<?>... kinds) {
    for (Class<?> kind : kinds) {
      MASKS.put(kind, mask);
    }
  }

  /** {@code kind} is the class of an operation, a query or a request on a topic. */
  static int getMask(Class<?> kind) {
    return MASKS.getOrDefault(kind, UNLISTED);
  }

  static int getMask(Operation operation) {
    return getMask(
        operation instanceof Operation.UseTopic use
            ? use.request().getClass()
            : operation.getClass());
  }
}
