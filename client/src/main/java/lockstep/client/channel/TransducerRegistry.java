package lockstep.client.channel;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The transducers of one client's handles. Each may hold the values of puts that have succeeded, so
 * its final outputs are put before its channel or the client is closed. Thread-safe.
 */
final class TransducerRegistry {
  /** Refers weakly to the token of a handle, and strongly to its puts. */
  private static final class Entry extends WeakReference<Object> {
    final TransformedPuts puts;

    Entry(Object handleToken, TransformedPuts puts, ReferenceQueue<Object> queue) {
      super(handleToken, queue);
      this.puts = puts;
    }
  }

  /** A close holds {@code lock} from its flush to its submission, so no put comes between them. */
  private record ChannelEntries(Object lock, CloseWatcher closeWatcher, Set<Entry> entries) {}

  private final ReferenceQueue<Object> collectedTokens = new ReferenceQueue<>();
  private final Map<ObjectName, ChannelEntries> entriesByChannel = new HashMap<>();

  /** The entries of unreachable handles. Each stays until its outputs have entered the channel. */
  private final Queue<Entry> flushedEntries = new ArrayDeque<>();

  private final Function<ObjectName, CloseWatcher> watcherFactory;

  TransducerRegistry(Function<ObjectName, CloseWatcher> watcherFactory) {
    this.watcherFactory = watcherFactory;
  }

  /**
   * Adds what {@code factory} returns for the lock and the watcher of {@code channel}, until {@code
   * handleToken} is unreachable. Also flushes the transducers whose handles are no longer
   * reachable.
   */
  TransformedPuts addTransducer(
      ObjectName channel,
      Object handleToken,
      BiFunction<Object, CloseWatcher, TransformedPuts> factory) {
    Reference<?> reference;
    while ((reference = collectedTokens.poll()) != null) {
      Entry entry = (Entry) reference;
      entry.puts.flushTransducer();
      entry.puts.closeWatcher.removeHandle();
      retireEntry(entry);
    }
    synchronized (this) {
      ChannelEntries group =
          entriesByChannel.computeIfAbsent(
              channel,
              name ->
                  new ChannelEntries(
                      new Object(), watcherFactory.apply(name), new LinkedHashSet<>()));
      TransformedPuts puts = factory.apply(group.lock(), group.closeWatcher());
      group.closeWatcher().addHandle();
      group.entries().add(new Entry(handleToken, puts, collectedTokens));
      return puts;
    }
  }

  private synchronized void retireEntry(Entry flushed) {
    flushedEntries.add(flushed);
    for (int count = Math.min(flushedEntries.size(), 2); count > 0; count--) {
      Entry entry = flushedEntries.remove();
      Set<Entry> entries = Objects.requireNonNull(entriesByChannel.get(entry.puts.name)).entries();
      if (entry.puts.hasPendingOutputs()) {
        flushedEntries.add(entry);
      } else if (entries.remove(entry) && entries.isEmpty()) {
        entriesByChannel.remove(entry.puts.name);
      }
    }
  }

  /** Calls {@code action} while no put passes through a transducer of {@code channel}. */
  <R> R callExclusively(ObjectName channel, Supplier<R> action) {
    ChannelEntries group;
    synchronized (this) {
      group = entriesByChannel.get(channel);
      if (group == null) {
        return action.get();
      }
    }
    synchronized (group.lock()) {
      return action.get();
    }
  }

  /**
   * Flushes the transducers of {@code channel} other than {@code excluded}, and returns whether one
   * had outputs.
   */
  boolean flushChannel(ObjectName channel, @Nullable TransformedPuts excluded) {
    boolean hasOutputs = false;
    for (TransformedPuts puts : listTransducers(channel)) {
      hasOutputs |= !puts.equals(excluded) && puts.flushTransducer();
    }
    return hasOutputs;
  }

  synchronized List<TransformedPuts> listTransducers(ObjectName channel) {
    ChannelEntries group = entriesByChannel.get(channel);
    return group == null ? List.of() : group.entries().stream().map(entry -> entry.puts).toList();
  }

  void flushAllChannels() {
    List<ObjectName> channels;
    synchronized (this) {
      channels = new ArrayList<>(entriesByChannel.keySet());
    }
    for (ObjectName channel : channels) {
      listTransducers(channel).forEach(TransformedPuts::handleClientClose);
    }
  }
}
