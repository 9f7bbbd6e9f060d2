package lockstep.shard.inspection;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.object.ObjectSummary;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Computes the answers to {@link ShardQuery}s. */
public final class ShardInspector {
  private ShardInspector() {}

  /** Reads {@code state} now. The result, which any thread may use, does the slow part. */
  public static Supplier<ShardReport> captureReport(
      ShardQuery query,
      ShardState state,
      KeySampler keySampler,
      LongFunction<@Nullable String> hostFinder,
      long nowMillis) {
    if (query instanceof ShardQuery.ListTopics) {
      ShardReport report = new ShardReport.Topics(TopicSummary.listTopics(state, nowMillis));
      return () -> report;
    }
    if (query instanceof ShardQuery.ListObjects list) {
      Supplier<Stream<ObjectSummary>> objects = state.objects.captureSummaries();
      List<ObjectSummary> channels =
          state.channels.getChannels().stream()
              .filter(channel -> !channel.getName().isTopicName())
              .map(
                  channel ->
                      new ObjectSummary(
                          channel.getName(), ObjectKind.CHANNEL, channel.getByteCount()))
              .toList();
      List<ShardReport.MovedKey> movedKeys = listMovedKeys(state, list.prefix());
      return () -> {
        Set<ObjectName> movedNames =
            movedKeys.stream().map(ShardReport.MovedKey::name).collect(Collectors.toSet());
        Stream<ObjectSummary> unmoved =
            objects.get().filter(object -> !movedNames.contains(object.name()));
        return listObjects(Stream.concat(unmoved, channels.stream()), list, movedKeys);
      };
    }
    if (query instanceof ShardQuery.DescribeName describe) {
      var channel = state.channels.findChannel(describe.name());
      ShardReport report =
          new ShardReport.Description(
              state.objects.findObject(describe.name()),
              channel == null
                  ? null
                  : channel.createSummary(id -> findClientName(state, id), hostFinder),
              findPool(state, describe.name()));
      return () -> report;
    }
    List<ShardReport.Backlog> backlogs =
        findLargestBacklogs(state.channels, ((ShardQuery.Rank) query).maxBacklogCount());
    Supplier<List<ShardReport.KeyRate>> keyRates = keySampler.captureRates();
    return () -> new ShardReport.Rankings(backlogs, keyRates.get());
  }

  private static @Nullable String findClientName(ShardState state, long sessionId) {
    String name = state.sessions.getSession(sessionId).getClientName();
    return name.isEmpty() ? null : name;
  }

  private static @Nullable Integer findPool(ShardState state, ObjectName name) {
    int pool = state.adoptedKeys.isOwned(name) ? state.shard : state.movedKeys.findPool(name);
    return pool == MovedKeys.NOT_MOVED ? null : pool;
  }

  private static List<ShardReport.MovedKey> listMovedKeys(ShardState state, byte[] prefix) {
    return Stream.concat(state.movedKeys.getKeys().stream(), state.adoptedKeys.getKeys().stream())
        .filter(name -> name.hasPrefix(prefix))
        .map(
            name ->
                new ShardReport.MovedKey(
                    name, state.objects.findSummary(name), !state.adoptedKeys.isOwned(name)))
        .toList();
  }

  private static List<ShardReport.Backlog> findLargestBacklogs(ChannelTable table, int limit) {
    Comparator<Channel> bySize =
        Comparator.comparingLong(Channel::countAllValues)
            .thenComparing(Channel::getName, Comparator.reverseOrder());
    PriorityQueue<Channel> largest = new PriorityQueue<>(bySize);
    for (Channel channel : table.getChannels()) {
      if (channel.countAllValues() == 0 || channel.getName().isTopicName()) {
        continue;
      }
      if (largest.size() < Math.min(limit, ShardQuery.MAX_LIMIT)) {
        largest.add(channel);
      } else if (limit > 0 && bySize.compare(channel, largest.element()) > 0) {
        largest.remove();
        largest.add(channel);
      }
    }
    return largest.stream()
        .map(channel -> new ShardReport.Backlog(channel.getName(), table.createStatistics(channel)))
        .toList();
  }

  private static ShardReport listObjects(
      Stream<ObjectSummary> objects,
      ShardQuery.ListObjects query,
      List<ShardReport.MovedKey> movedKeys) {
    Comparator<ObjectSummary> byName = Comparator.comparing(ObjectSummary::name);
    PriorityQueue<ObjectSummary> first = new PriorityQueue<>(byName.reversed());
    int limit = Math.min(query.limit(), ShardQuery.MAX_LIMIT);
    long[] matchCount = {0};
    objects
        .filter(object -> hasPrefix(object.name().getBytes(), query.prefix()))
        .forEach(
            object -> {
              matchCount[0]++;
              first.add(object);
              if (first.size() > limit) {
                first.remove();
              }
            });
    return new ShardReport.ObjectList(
        first.stream().sorted(byName).toList(), matchCount[0], movedKeys);
  }

  private static boolean hasPrefix(byte[] name, byte[] prefix) {
    return name.length >= prefix.length
        && Arrays.equals(name, 0, prefix.length, prefix, 0, prefix.length);
  }
}
