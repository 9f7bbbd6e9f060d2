package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.Test;

/** The pages of a scan by prefix. */
class ScanTest {
  private static final byte[] PREFIX = "{a}/".getBytes(UTF_8);
  private static final int SHARD = ObjectName.of("{a}").getShard(2);

  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(SHARD);

  private static List<ObjectName> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> ObjectName.of(prefix + index)).toList();
  }

  private void updateAll(
      List<ObjectName> names, BiConsumer<ScriptedEvaluator.Run, ObjectName> update) {
    for (int start = 0; start < names.size(); start += 1000) {
      List<ObjectName> batch = names.subList(start, Math.min(names.size(), start + 1000));
      client.transact(
          batch,
          run -> {
            batch.forEach(name -> update.accept(run, name));
            return "";
          });
    }
    fixture.settle();
  }

  private void writeAll(List<ObjectName> names, String value) {
    updateAll(names, (run, name) -> run.write(name, value));
  }

  private void requestPage(ScanCursor cursor) {
    client.messages.clear();
    client.sendMessage(
        new ClientMessage.Scan(
            SHARD,
            1,
            CommitReceipt.NONE,
            0,
            0,
            false,
            PREFIX,
            cursor,
            true,
            ClientMessage.Query.NO_CUT));
    fixture.settle();
  }

  private List<ScanPage> findPages() {
    return client.findMessages(ServerMessage.ScanReply.class).stream()
        .map(ServerMessage.ScanReply::page)
        .toList();
  }

  /** Calls {@code afterPage} with the number of pages read so far. */
  private List<ScanPage> readAllPages(IntConsumer afterPage) {
    List<ScanPage> pages = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; !cursor.equals(ScanCursor.END); ) {
      requestPage(cursor);
      pages.addAll(findPages());
      cursor = findPages().get(0).end();
      afterPage.accept(pages.size());
    }
    return pages;
  }

  private static List<ObjectName> listNames(List<ScanPage> pages) {
    return pages.stream()
        .flatMap(page -> page.entries().stream())
        .map(ScanPage.Entry::name)
        .sorted()
        .toList();
  }

  @Test
  void findsEachObjectOnceWhileTheTableIsResizedAndTheLeaderChanges() {
    List<ObjectName> permanent = createNames("{a}/permanent/", 1500);
    List<ObjectName> temporary = createNames("{a}/temporary/", 14_000);
    writeAll(permanent, "x".repeat(1000));
    List<ScanPage> pages =
        readAllPages(
            pageCount -> {
              if (pageCount % 2 == 1) {
                writeAll(temporary, "t");
              } else {
                updateAll(temporary, ScriptedEvaluator.Run::delete);
                fixture.failOver(SHARD);
                client.reconnect();
              }
            });
    assertThat(pages.size()).isGreaterThan(5);
    assertThat(listNames(pages))
        .doesNotHaveDuplicates()
        .filteredOn(name -> name.toString().contains("permanent"))
        .isEqualTo(permanent.stream().sorted().toList());
  }

  @Test
  void boundsTheWorkOfAPageThatMatchesNothing() {
    writeAll(createNames("{a}-other/", 10_000), "v");
    writeAll(List.of(ObjectName.of("{a}"), ObjectName.of("{a}/")), "v");
    List<ScanPage> pages = readAllPages(pageCount -> {});
    assertThat(pages.size()).isEqualTo(8);
    assertThat(listNames(pages)).containsExactly(ObjectName.of("{a}/"));
  }

  @Test
  void endsAPageBetweenNamesWithEqualHashes() {
    Map<Integer, ObjectName> namesByHash = new HashMap<>();
    List<ObjectName> collision = List.of();
    for (int index = 0; collision.isEmpty(); index++) {
      ObjectName name = ObjectName.of("{a}/" + index);
      ObjectName other = namesByHash.put(name.hashCode(), name);
      collision = other == null ? List.of() : List.of(name, other);
    }
    writeAll(collision, "x".repeat(300_000));
    List<ScanPage> pages = readAllPages(pageCount -> {});
    assertThat(pages).map(page -> page.entries().size()).containsExactly(1, 1, 0);
    assertThat(listNames(pages)).containsExactlyInAnyOrderElementsOf(collision);
  }

  @Test
  void waitsForAnObjectThatAnotherShardHasCreated() {
    ObjectName name = ObjectName.of("{a}/created");
    TestClient creator = fixture.connect(1 - SHARD);
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    long sequence = creator.append("v", fixture.createName("other", 1 - SHARD), name);
    fixture.settle();
    assertThat(creator.getReturned(sequence)).isEqualTo("v");
    requestPage(ScanCursor.START);
    assertThat(findPages()).isEmpty();
    fixture.releaseMessages();
    assertThat(listNames(findPages())).containsExactly(name);
  }
}
