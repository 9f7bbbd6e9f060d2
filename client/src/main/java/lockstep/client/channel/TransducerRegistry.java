package lockstep.client.channel;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The transducers of one client's handles. Each may hold the values of puts that have succeeded, so
 * its final outputs are put before its channel or the client is closed. Thread-safe.
 */
final class TransducerRegistry {
  /** Refers weakly to the writer of a handle, and strongly to a copy with the same transducer. */
  private static final class Entry extends WeakReference<ChannelWriter> {
    final ObjectName channel;
    final ChannelWriter copy;

    Entry(ObjectName channel, ChannelWriter writer, ReferenceQueue<ChannelWriter> queue) {
      super(writer, queue);
      this.channel = channel;
      this.copy = writer.copyWriter();
    }
  }

  private final ReferenceQueue<ChannelWriter> collectedWriters = new ReferenceQueue<>();
  private final Map<ObjectName, Set<Entry>> entriesByChannel = new HashMap<>();

  /** Also flushes and removes the transducers whose handles are no longer reachable. */
  void addWriter(ObjectName channel, ChannelWriter writer) {
    synchronized (this) {
      entriesByChannel
          .computeIfAbsent(channel, name -> new LinkedHashSet<>())
          .add(new Entry(channel, writer, collectedWriters));
    }
    Reference<?> reference;
    while ((reference = collectedWriters.poll()) != null) {
      Entry entry = (Entry) reference;
      entry.copy.flushTransducer();
      removeEntry(entry);
    }
  }

  private synchronized void removeEntry(Entry entry) {
    Set<Entry> entries = entriesByChannel.get(entry.channel);
    if (entries != null && entries.remove(entry) && entries.isEmpty()) {
      entriesByChannel.remove(entry.channel);
    }
  }

  /**
   * Flushes the transducers of {@code channel} other than {@code excluded}, and returns whether one
   * had outputs.
   */
  boolean flushChannel(ObjectName channel, @Nullable PutTransducer excluded) {
    List<Entry> entries;
    synchronized (this) {
      entries = List.copyOf(entriesByChannel.getOrDefault(channel, Set.of()));
    }
    boolean hasOutputs = false;
    for (Entry entry : entries) {
      hasOutputs |=
          !Objects.equals(entry.copy.transducer, excluded) && entry.copy.flushTransducer();
    }
    return hasOutputs;
  }

  synchronized List<PutTransducer> listTransducers(ObjectName channel) {
    return entriesByChannel.getOrDefault(channel, Set.of()).stream()
        .map(entry -> Objects.requireNonNull(entry.copy.transducer))
        .toList();
  }

  void flushAllChannels() {
    List<ObjectName> channels;
    synchronized (this) {
      channels = new ArrayList<>(entriesByChannel.keySet());
    }
    channels.forEach(channel -> flushChannel(channel, null));
  }
}
