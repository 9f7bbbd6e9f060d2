package lockstep.shard.leader.transaction.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.collection.SmallLists;
import lockstep.evaluation.AccessCheck;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.evaluation.TransactionInput.PutAccess;
import lockstep.protocol.BundleId;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.StoredObject;
import lockstep.protocol.UnadmittedPuts;
import lockstep.shard.LinkMessage;
import lockstep.shard.access.Permission;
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

  /** A key that the run has read. */
  static final class KeyRead {
    final ObjectName name;
    final @Nullable StoredObject object;

    /** Null if this shard owns the key. */
    final RemoteObjects.@Nullable Entry entry;

    private final @Nullable KeyRead previous;

    private KeyRead(
        ObjectName name,
        @Nullable StoredObject object,
        RemoteObjects.@Nullable Entry entry,
        @Nullable KeyRead previous) {
      this.name = name;
      this.object = object;
      this.entry = entry;
      this.previous = previous;
    }
  }

  final Attempt.Part[] parts;
  private final Term term;
  private final ObjectTable objectTable;
  private final ChannelTable channelTable;
  private final KeyScheduler scheduler;
  private final String principal;

  /** Null if no name is protected. */
  private final @Nullable TransactionAccess permissions;

  private final List<DeliveryId> deliveries;

  /** Those of {@link #deliveries} that the transaction has acquired. */
  private final List<DeliveryId> acquiredDeliveries;

  private final @Nullable Attempt attempt;

  private List<ObjectName> usedKeys = List.of();

  private List<ObjectName> usedChannels = List.of();

  /** The channels for which the run got {@link PutAccess#OPEN_FOR_REQUEUE}. */
  private Set<ObjectName> requeueChannels = Set.of();

  /** What the run used up to its first miss, inclusive. From there on it only guesses. */
  private @Nullable Footprint neededNames;

  /** Only for a large attempt: its remote keys. */
  private @Nullable Map<ObjectName, RemoteObjects.Entry> entriesByKey;

  private boolean hasUsedMissingDelivery;
  private @Nullable KeyRead lastRead;

  /** Only for a run that has read many keys. */
  private @Nullable Map<ObjectName, KeyRead> readsByKey;

  /** The last key that was found to be available, and its entry if another shard owns it. */
  private @Nullable ObjectName availableName;

  private RemoteObjects.@Nullable Entry availableEntry;

  private List<ObjectName> predictedKeys;
  private List<UnadmittedPuts> unadmittedPuts;
  private @Nullable SwapRun precedingRun;
  private long sessionId;
  private long sequence;

  /** For a run without an attempt. Null until the call has used random numbers or the clock. */
  @Nullable RecordedValues recordedValues;

  private long timeoutMillis = Long.MAX_VALUE;

  /** {@code attempt} is null for a transaction that runs on free keys of this shard. */
  TransactionView(
      Term term,
      ObjectTable objectTable,
      ChannelTable channelTable,
      KeyScheduler scheduler,
      String principal,
      List<DeliveryId> deliveries,
      List<DeliveryId> acquiredDeliveries,
      @Nullable Attempt attempt) {
    this.term = term;
    this.objectTable = objectTable;
    this.channelTable = channelTable;
    this.scheduler = scheduler;
    this.principal = principal;
    permissions =
        term.access.hasProtectedNames() ? new TransactionAccess(term.access, principal) : null;
    this.deliveries = deliveries;
    this.acquiredDeliveries = acquiredDeliveries;
    this.attempt = attempt;
    predictedKeys = attempt == null ? List.of() : attempt.footprint.keys();
    unadmittedPuts = attempt == null ? List.of() : attempt.job.unadmittedPuts();
    parts = attempt == null ? Attempt.NO_PARTS : attempt.parts;
    if (attempt != null && attempt.footprint.keys().size() > MAX_SCANNED_KEYS) {
      Map<ObjectName, RemoteObjects.Entry> entries = new HashMap<>();
      for (Attempt.Part part : parts) {
        for (RemoteObjects.Entry entry : part.objects) {
          entries.put(entry.name, entry);
        }
      }
      entriesByKey = entries;
    }
  }

  /** For a run without an attempt. */
  void setRequest(long requestSessionId, long requestSequence, Operation.Transact operation) {
    sessionId = requestSessionId;
    sequence = requestSequence;
    predictedKeys = operation.keys();
    unadmittedPuts = operation.unadmittedPuts();
    recordedValues = operation.recordedValues();
  }

  @Override
  public RecordedValues getRecordedValues() {
    RecordedValues values = attempt == null ? recordedValues : attempt.findRecordedValues();
    if (values != null) {
      return values;
    }
    return attempt == null
        ? term.createInitialValues(sessionId, sequence)
        : term.createInitialValues(
            attempt.job.request().sessionId(), attempt.job.request().sequence());
  }

  @Override
  public void setRecordedValues(RecordedValues values) {
    if (attempt == null) {
      recordedValues = values;
    } else {
      attempt.setRecordedValues(values);
    }
  }

  /** Makes the run see the uncommitted writes of {@code run}. */
  void setPrecedingRun(@Nullable SwapRun run) {
    precedingRun = run;
  }

  void setTimeoutMillis(long millis) {
    timeoutMillis = millis;
  }

  @Override
  public long getTimeoutMillis() {
    return timeoutMillis;
  }

  @Override
  public String getPrincipal() {
    return principal;
  }

  @Override
  public @Nullable AccessCheck getAccessCheck() {
    return permissions;
  }

  /** Returns what stands of {@code evaluation}, a run on this view. */
  Evaluation checkAccess(Evaluation evaluation) {
    return permissions == null ? evaluation : permissions.checkOutcome(evaluation, this);
  }

  private boolean isDenied(ObjectName name, int mask) {
    return permissions != null && !permissions.checkName(name, mask);
  }

  private void recordMiss(@Nullable ObjectName channel) {
    if (permissions != null) {
      permissions.recordMiss(channel);
    }
  }

  @Override
  public ObjectName internName(ObjectName name) {
    for (int index = 0; index < Math.min(predictedKeys.size(), MAX_SCANNED_KEYS); index++) {
      if (predictedKeys.get(index).equals(name)) {
        return predictedKeys.get(index);
      }
    }
    return name;
  }

  @Override
  public boolean isAvailable(ObjectName name) {
    if (name.equals(availableName)) {
      return true;
    } else if (isDenied(name, TransactionAccess.OBJECT_MASK)) {
      return false;
    }
    boolean isLocal = term.ownsKey(name);
    RemoteObjects.Entry entry = isLocal ? null : findRemoteEntry(name);
    boolean isAvailable = isLocal ? scheduler.isAvailable(name, attempt) : entry != null;
    if (isAvailable) {
      availableName = name;
      availableEntry = entry;
      return true;
    }
    recordMiss(/* channel= */ null);
    if (attempt != null && neededNames == null) {
      neededNames = listUsedNames().merge(new Footprint(List.of(name), List.of(), List.of()));
    }
    return false;
  }

  /** Returns the available keys that the run of an attempt used, and all its channels. */
  Footprint listUsedNames() {
    return new Footprint(List.copyOf(usedKeys), List.of(), List.copyOf(usedChannels));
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

  private RemoteObjects.@Nullable Entry findRemoteEntry(ObjectName name) {
    if (entriesByKey != null) {
      return entriesByKey.get(name);
    }
    for (Attempt.Part part : parts) {
      for (RemoteObjects.Entry entry : part.objects) {
        if (entry.name.equals(name)) {
          return entry;
        }
      }
    }
    return null;
  }

  @Override
  public @Nullable StoredObject getObject(ObjectName name) {
    return getRead(name).object;
  }

  /** Reads the available key {@code name}, at most once per run. */
  KeyRead getRead(ObjectName name) {
    KeyRead read = findRead(name);
    if (read != null) {
      return read;
    } else if (!isAvailable(name)) {
      throw new IllegalStateException(
          "the evaluator used key " + name + ", which is not available");
    }
    StoredObject object = availableEntry == null ? findLocalObject(name) : availableEntry.object;
    lastRead = new KeyRead(name, object, availableEntry, lastRead);
    usedKeys = SmallLists.append(usedKeys, name);
    if (readsByKey != null) {
      readsByKey.put(name, lastRead);
    } else if (usedKeys.size() > MAX_SCANNED_KEYS) {
      readsByKey = new HashMap<>();
      for (read = lastRead; read != null; read = read.previous) {
        readsByKey.put(read.name, read);
      }
    }
    return lastRead;
  }

  private @Nullable StoredObject findLocalObject(ObjectName name) {
    return precedingRun != null && precedingRun.object != null && name.equals(precedingRun.name)
        ? precedingRun.object
        : objectTable.findObject(name);
  }

  private @Nullable KeyRead findRead(ObjectName name) {
    if (readsByKey != null) {
      return readsByKey.get(name);
    }
    KeyRead read = lastRead;
    while (read != null && !read.name.equals(name)) {
      read = read.previous;
    }
    return read;
  }

  /** Returns the keys that were read. */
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
    if (isDenied(delivery.channel(), Permission.TAKE.mask)) {
      return true;
    } else if (isMissing(delivery)) {
      hasUsedMissingDelivery = true;
      recordMiss(/* channel= */ null);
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
    if (isDenied(channel, Permission.PUT.mask)) {
      return PutAccess.NOT_RESERVED;
    }
    PutAccess access = findPutAccess(channel);
    UnadmittedPuts puts = UnadmittedPuts.findPuts(unadmittedPuts, channel);
    if (puts != null && (access == PutAccess.OPEN || access == PutAccess.OPEN_FOR_REQUEUE)) {
      boolean hasDelivery = deliveries.stream().anyMatch(id -> id.channel().equals(channel));
      access =
          hasDelivery && puts.areBlocked() ? PutAccess.OPEN_FOR_REQUEUE : PutAccess.NOT_RESERVED;
    }
    if (access == PutAccess.NOT_RESERVED) {
      recordMiss(channel);
    } else if (access == PutAccess.OPEN_FOR_REQUEUE) {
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
    RemoteObjects.Entry entry = getRead(name).entry;
    return entry == null ? term.shard : entry.owner;
  }

  int getChannelOwner(ObjectName channel) {
    return term.shardMap.getOwner(channel);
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
