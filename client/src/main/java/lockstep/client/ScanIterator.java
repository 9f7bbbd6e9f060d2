package lockstep.client;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import lockstep.client.channel.HandlerContext;
import lockstep.client.core.PageRequest;
import lockstep.client.runtime.LocalTransaction;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;
import lockstep.protocol.ShardMap;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the atoms and refs with a prefix. It reads a few shards at a time, one page ahead
 * of the caller on each. The servers hold nothing for it, so it needs no closing.
 */
final class ScanIterator<T> implements Iterator<T> {
  private static final int MAX_PENDING_PAGES = 4;

  /** The live objects, or those of a snapshot. */
  interface PageSource {
    int getShardCount();

    /** Returns the number of shards, from 0, that can list the objects of other homes. */
    default int getPoolCount() {
      return 0;
    }

    /** Starts to read a page, for which the result waits. */
    Supplier<ScanPage> requestPage(PageRequest request, String subject);

    /** Throws if the scan must not continue. */
    default void checkOpen(String subject) {}
  }

  /** The live objects of the cluster of {@code client}. */
  record LivePages(LockstepClient client) implements PageSource {
    @Override
    public int getShardCount() {
      return client.getRuntime().getCore().getShardCount();
    }

    @Override
    public Supplier<ScanPage> requestPage(PageRequest request, String subject) {
      boolean failsFast = client.shouldFailFast(HandlerContext.isHandlingHeldValue());
      return client.getRuntime().readPage(request, failsFast, subject)::await;
    }
  }

  private record PendingPage(PageRequest request, Supplier<ScanPage> result) {}

  private final PageSource source;
  private final Function<ScanPage.Entry, T> decoder;
  private final String subject;
  private final ArrayDeque<PageRequest> unsentRequests = new ArrayDeque<>();
  private final ArrayDeque<PendingPage> pendingPages = new ArrayDeque<>();
  private Iterator<ScanPage.Entry> entries = Collections.emptyIterator();

  /** A null {@code prefix} matches every name. */
  private ScanIterator(
      PageSource source,
      @Nullable ObjectName prefix,
      boolean includesValues,
      Function<ScanPage.Entry, T> decoder) {
    this.source = source;
    this.decoder = decoder;
    subject = "a scan of \"" + Objects.toString(prefix, "") + '"';
    LocalTransaction.checkClusterAccess(subject);
    byte[] prefixBytes = prefix == null ? new byte[0] : prefix.getBytes();
    ShardMap shardMap = new ShardMap(source.getShardCount());
    for (int shard = 0; shard < shardMap.shardCount(); shard++) {
      if (prefix == null
          || !prefix.hasTag()
          || shardMap.getOwner(prefix) == shard
          || shard < source.getPoolCount()) {
        unsentRequests.add(new PageRequest(shard, prefixBytes, includesValues, ScanCursor.START));
      }
    }
  }

  /** Checks {@code prefix}, and returns an iterable that scans again on each use. */
  static <T> Iterable<T> createIterable(
      PageSource source,
      String prefix,
      boolean includesValues,
      Function<ScanPage.Entry, T> decoder) {
    ObjectName name = prefix.isEmpty() ? null : ObjectName.of(prefix);
    return () -> new ScanIterator<>(source, name, includesValues, decoder);
  }

  @Override
  public boolean hasNext() {
    source.checkOpen(subject);
    sendRequests();
    while (!entries.hasNext() && !pendingPages.isEmpty()) {
      // A page that has failed stays first, so a caller that continues cannot skip its objects.
      ScanPage page = pendingPages.getFirst().result().get();
      PageRequest request = pendingPages.removeFirst().request();
      if (!page.isLast()) {
        unsentRequests.addFirst(request.withCursor(page.end()));
      }
      entries = page.entries().iterator();
      sendRequests();
    }
    return entries.hasNext();
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException(subject + " has ended");
    }
    return decoder.apply(entries.next());
  }

  private void sendRequests() {
    while (pendingPages.size() < MAX_PENDING_PAGES && !unsentRequests.isEmpty()) {
      PageRequest request = unsentRequests.removeFirst();
      pendingPages.add(new PendingPage(request, source.requestPage(request, subject)));
    }
  }
}
