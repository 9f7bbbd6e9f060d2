package lockstep.checker;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the clients of one topic have observed. Each value is put at most once. */
public final class TopicHistory {
  /** The end time of an operation that has not ended, or whose outcome is unknown. */
  public static final long NEVER = Long.MAX_VALUE;

  /** One put. */
  public static final class Put {
    public final long value;

    /** 0 for none. */
    public final int key;

    /** The client whose earlier puts this one follows, or -1 in a transaction. */
    public final int clientId;

    public final long startTime;
    public long commitTime = NEVER;
    public boolean isNotApplied;

    /** The version of the counter of {@link #key} that its transaction wrote, or 0. */
    public long version;

    public Put(long value, int key, int clientId, long startTime) {
      this.value = value;
      this.key = key;
      this.clientId = clientId;
      this.startTime = startTime;
    }

    @Override
    public String toString() {
      return "value " + value + " of key " + key;
    }
  }

  /** One delivery to a client. */
  public static final class Delivery {
    public final long value;

    /** It increases in the order of a partition, and with each seek. */
    public final long valueId;

    public final long time;
    public long ackStartTime = NEVER;
    public long ackCommitTime = NEVER;

    public Delivery(long value, long valueId, long time) {
      this.value = value;
      this.valueId = valueId;
      this.time = time;
    }
  }

  /** What one subscription has delivered, in the order of arrival. */
  public static final class Subscription {
    public final String name;
    public final List<Delivery> deliveries = new ArrayList<>();

    /**
     * It gets no put that reached its partition before the first, and each put that started after
     * the second.
     */
    public long excludedUntilTime;

    public long includedFromTime;

    /** It gets no put that started after the first, and each that committed before the second. */
    public long excludedFromTime = NEVER;

    public long includedUntilTime = NEVER;

    /** Whether a client has tried to return it to the earliest value. */
    public boolean isRewound;

    /** The highest count of missed values that a take has reported. */
    public long missedCount;

    Subscription(String name) {
      this.name = name;
    }
  }

  public final Map<Long, Put> puts = new LinkedHashMap<>();
  final List<Subscription> subscriptions = new ArrayList<>();

  public Subscription addSubscription(String name) {
    Subscription subscription = new Subscription(name);
    subscriptions.add(subscription);
    return subscription;
  }
}
