package lockstep.shard.leader.transaction.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.evaluation.TransactionInput.PutAccess;
import lockstep.protocol.BundleId;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.protocol.UnadmittedPuts;
import lockstep.shard.LinkMessage;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.Reservation;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.PutKey;
import org.jspecify.annotations.Nullable;

/** What one run of a call may read: this shard's state, and the values that others granted. */
final class TransactionView implements TransactionInput {
  /** Up to this many keys, a list is searched instead of a hash table. */
  private static final int MAX_SCANNED_KEYS = 16;

  private final Term term;
  private final ObjectTable objectTable;
  private final ChannelTable channelTable;
  private final KeyScheduler scheduler;
  private final List<DeliveryId> deliveries;

  /** Those of {@link #deliveries} that the transaction has acquired. */
  private final List<DeliveryId> acquiredDeliveries;

  private final @Nullable Attempt attempt;
  private final List<Attempt.Part> parts;
  private final List<ObjectName> usedKeys = new ArrayList<>();

  private List<ObjectName> usedChannels = List.of();

  /** The channels for which the run got {@link PutAccess#OPEN_FOR_REQUEUE}. */
  private Set<ObjectName> requeueChannels = Set.of();

  /** What the run used up to its first miss, inclusive. From there on it only guesses. */
  private @Nullable Footprint neededNames;

  /** Only for a large attempt: its remote keys. */
  private @Nullable Map<ObjectName, RemoteObjects.Entry> entriesByKey;

  private boolean hasUsedMissingDelivery;
  private @Nullable ObjectName lastName;
  private @Nullable StoredObject lastObject;
  private List<UnadmittedPuts> unadmittedPuts;
  private long timeoutMillis = Long.MAX_VALUE;

  /** {@code attempt} is null for a transaction that runs on free keys of this shard. */
  TransactionView(
      Term term,
      ObjectTable objectTable,
      ChannelTable channelTable,
      KeyScheduler scheduler,
      List<DeliveryId> deliveries,
      List<DeliveryId> acquiredDeliveries,
      @Nullable Attempt attempt) {
    this.term = term;
    this.objectTable = objectTable;
    this.channelTable = channelTable;
    this.scheduler = scheduler;
    this.deliveries = deliveries;
    this.acquiredDeliveries = acquiredDeliveries;
    this.attempt = attempt;
    unadmittedPuts = attempt == null ? List.of() : attempt.job.unadmittedPuts();
    parts = attempt == null ? List.of() : attempt.parts;
    if (attempt != null && attempt.footprint.keys().size() > MAX_SCANNED_KEYS) {
      Map<ObjectName, RemoteObjects.Entry> entries = new HashMap<>();
      parts.forEach(part -> part.objects.forEach(entry -> entries.put(entry.name, entry)));
      entriesByKey = entries;
    }
  }

  /** For a run without an attempt. */
  void setUnadmittedPuts(List<UnadmittedPuts> puts) {
    unadmittedPuts = puts;
  }

  void setTimeoutMillis(long millis) {
    timeoutMillis = millis;
  }

  @Override
  public long getTimeoutMillis() {
    return timeoutMillis;
  }

  @Override
  public boolean isAvailable(ObjectName name) {
    boolean isAvailable =
        term.ownsKey(name) ? scheduler.isAvailable(name, attempt) : findRemoteEntry(name) != null;
    if (!isAvailable && attempt != null && neededNames == null) {
      neededNames = listUsedNames().merge(new Footprint(List.of(name), List.of(), List.of()));
    }
    return isAvailable;
  }

  /** Returns the available keys that the run of an attempt used, and all its channels. */
  Footprint listUsedNames() {
    return new Footprint(
        usedKeys.stream().distinct().toList(), List.of(), List.copyOf(usedChannels));
  }

  /** Returns whether the run of an attempt used all keys and channels of {@code footprint}. */
  boolean hasUsedAllNames(Footprint footprint) {
    return usedKeys.containsAll(footprint.keys())
        && usedChannels.containsAll(footprint.putChannels());
  }

  /** Returns the keys and channels whose use by the run of an attempt depended on no guess. */
  Footprint listNeededNames() {
    return neededNames != null ? neededNames : listUsedNames();
  }

  RemoteObjects.@Nullable Entry findRemoteEntry(ObjectName name) {
    if (entriesByKey != null) {
      return entriesByKey.get(name);
    }
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      List<RemoteObjects.Entry> entries = parts.get(partIndex).objects;
      for (int index = 0; index < entries.size(); index++) {
        if (entries.get(index).name.equals(name)) {
          return entries.get(index);
        }
      }
    }
    return null;
  }

  @Override
  public @Nullable StoredObject getObject(ObjectName name) {
    if (name.equals(lastName)) {
      return lastObject;
    } else if (!isAvailable(name)) {
      throw new IllegalStateException(
          "the evaluator used key " + name + ", which is not available");
    }
    lastObject =
        term.ownsKey(name)
            ? objectTable.findObject(name)
            : requireNonNull(findRemoteEntry(name)).object;
    lastName = name;
    usedKeys.add(name);
    return lastObject;
  }

  /** Returns the keys that were read, possibly with repetitions. */
  List<ObjectName> getUsedKeys() {
    return usedKeys;
  }

  @Override
  public List<DeliveryId> getDeliveries() {
    return deliveries;
  }

  @Override
  public boolean isDeliveryRevoked(int index) {
    DeliveryId delivery = deliveries.get(index);
    if (isMissing(delivery)) {
      hasUsedMissingDelivery = true;
      return false;
    }
    LinkMessage.GrantedValues values = findValues(delivery.channel());
    return values == null
        ? !channelTable.isDeliveryValid(delivery)
        : values.revokedDeliveries().contains(delivery);
  }

  private boolean isMissing(DeliveryId delivery) {
    return acquiredDeliveries.size() < deliveries.size() && !acquiredDeliveries.contains(delivery);
  }

  /** Returns whether the run used a delivery that the transaction lacks, unless it only guessed. */
  boolean needsMissingDelivery(Evaluation evaluation) {
    return hasUsedMissingDelivery
        && (neededNames == null || !(evaluation instanceof Evaluation.NeedsKeys));
  }

  @Override
  public PutAccess getPutAccess(ObjectName channel) {
    PutAccess access = findPutAccess(channel);
    UnadmittedPuts puts = UnadmittedPuts.findPuts(unadmittedPuts, channel);
    if (puts != null && (access == PutAccess.OPEN || access == PutAccess.OPEN_FOR_REQUEUE)) {
      boolean hasDelivery = deliveries.stream().anyMatch(id -> id.channel().equals(channel));
      access =
          hasDelivery && puts.areBlocked() ? PutAccess.OPEN_FOR_REQUEUE : PutAccess.NOT_RESERVED;
    }
    if (access == PutAccess.OPEN_FOR_REQUEUE) {
      requeueChannels = requeueChannels.isEmpty() ? new HashSet<>() : requeueChannels;
      requeueChannels.add(channel);
    }
    if (attempt != null && !usedChannels.contains(channel)) {
      usedChannels = usedChannels.isEmpty() ? new ArrayList<>(1) : usedChannels;
      usedChannels.add(channel);
      if (access == PutAccess.NOT_RESERVED
          && neededNames == null
          && !attempt.footprint.putChannels().contains(channel)) {
        neededNames = listUsedNames();
      }
    }
    return access;
  }

  /** Returns the full channels on which {@code completed} puts without an acknowledgement. */
  List<ObjectName> listFullChannels(Evaluation.Completed completed) {
    if (requeueChannels.isEmpty()) {
      return List.of();
    }
    Set<ObjectName> fullChannels = new HashSet<>(requeueChannels);
    completed
        .acknowledgedDeliveries()
        .forEach(index -> fullChannels.remove(deliveries.get(index).channel()));
    return completed.puts().stream()
        .map(Evaluation.Put::channel)
        .filter(fullChannels::contains)
        .distinct()
        .toList();
  }

  private PutAccess findPutAccess(ObjectName channel) {
    if (term.isLocal(channel)) {
      if (!scheduler.isAvailable(new PutKey(channel), attempt)) {
        return PutAccess.NOT_RESERVED;
      }

      boolean hasTurn = attempt != null && attempt.job.turnChannels().contains(channel);
      return channelTable.getPutAccess(channel, hasTurn, deliveries);
    }
    LinkMessage.GrantedValues values = findValues(channel);
    for (Reservation reservation :
        values == null ? List.<Reservation>of() : values.reservations()) {
      if (reservation.channel().equals(channel)) {
        return reservation.access();
      }
    }
    return PutAccess.NOT_RESERVED;
  }

  /** Returns the size of the value of the delivery at {@code index}, which is not revoked. */
  int getDeliveryBytes(int index) {
    DeliveryId delivery = deliveries.get(index);
    if (isMissing(delivery)) {
      return 0;
    }
    LinkMessage.GrantedValues values = findValues(delivery.channel());
    return values == null
        ? channelTable.getDeliveryBytes(delivery)
        : values.deliverySizes().stream()
            .filter(size -> size.delivery().equals(delivery))
            .mapToInt(LinkMessage.DeliverySize::valueBytes)
            .sum();
  }

  /** Returns what the owner of {@code channel} has granted, or null if it is no participant. */
  private LinkMessage.@Nullable GrantedValues findValues(ObjectName channel) {
    Attempt.Part part = attempt == null ? null : attempt.findPart(getChannelOwner(channel));
    return part == null ? null : part.values;
  }

  /** Returns the shard from which the run has read the available key {@code name}. */
  int getOwner(ObjectName name) {
    return term.ownsKey(name) ? term.shard : requireNonNull(findRemoteEntry(name)).owner;
  }

  int getChannelOwner(ObjectName channel) {
    return term.shardMap.getOwner(channel);
  }

  boolean isLocal(ObjectName name) {
    return term.ownsKey(name);
  }

  boolean hasLocalTtl(ObjectName name) {
    return objectTable.expiries.hasTtl(name);
  }

  /** Returns a participant whose objects have a validator that uses {@code id}, or null. */
  @Nullable Integer findBundleSource(BundleId id) {
    for (Attempt.Part part : parts) {
      for (RemoteObjects.Entry entry : part.objects) {
        if (entry.object != null && id.equals(entry.object.findValidatorBundle())) {
          return part.shard;
        }
      }
    }
    return null;
  }
}
