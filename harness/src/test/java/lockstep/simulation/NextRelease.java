package lockstep.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import lockstep.wire.FormatVersion;

/**
 * A release that exists only in tests, written as {@code FormatVersion} prescribes. Its version
 * adds a message, a log command and a snapshot field: each leader greets the next shard, which
 * counts the greetings.
 */
final class NextRelease {
  static final String NAME = "next";
  static final int OLD_VERSION = FormatVersion.SUPPORTED.newest();
  static final int VERSION = OLD_VERSION + 1;

  private static final List<SourceEdit> EDITS =
      List.of(
          new SourceEdit(
              "wire.FormatVersion", '"' + FormatVersion.getRelease() + '"', '"' + NAME + '"'),
          new SourceEdit(
              "wire.FormatVersion",
              "new VersionRange(%d, %d)".formatted(FormatVersion.SUPPORTED.oldest(), OLD_VERSION),
              "new VersionRange(%d, %d)".formatted(OLD_VERSION, VERSION)),
          appendText(
              "shard.LinkMessage",
              "public sealed interface LinkMessage {",
              "@Tag(255) record Greeting() implements LinkMessage {}"),
          appendText(
              "shard.state.Command",
              "void applyTo(ShardState state);",
              """
              @Tag(255) record CountGreeting() implements Command {
                @Override public void applyTo(ShardState state) {
                  org.slf4j.LoggerFactory.getLogger(Command.class)
                      .info("shard {} has greeting {}", state.shard, ++state.greetingCount);
                }
              }
              """),
          appendText(
              "shard.state.ShardState",
              "public final int shardCount;",
              """
              long greetingCount;
              record Greetings(long count) {}
              static final lockstep.wire.Codec<Greetings> GREETINGS = lockstep.wire.Codec.of(Greetings.class);
              """),
          appendText(
              "shard.state.ShardState",
              "snapshot.addHeader(version, shard, shardCount);",
              "if (version >= NEXT) { snapshot.add(GREETINGS, new Greetings(greetingCount)); }"),
          appendText(
              "shard.state.ShardState",
              "void restoreTables(SnapshotReader snapshot) throws IOException {",
              "if (version >= NEXT) { greetingCount = snapshot.read(GREETINGS).count(); }"),
          appendText(
              "shard.leader.LeaderDispatcher",
              "private boolean isStarted;",
              "private boolean hasGreeted;"),
          appendText(
              "shard.leader.LeaderDispatcher",
              "term.timers.runDueTimers();",
              """
              if (state.version >= NEXT && !hasGreeted) {
                hasGreeted = true;
                term.context.sendToShard((state.shard + 1) % state.shardCount, new LinkMessage.Greeting());
              }
              """),
          appendText(
              "shard.leader.LeaderDispatcher",
              "private void routeLinkMessage(int source, LinkMessage message) {",
              """
              if (message instanceof LinkMessage.Greeting) {
                raiseVersion(NEXT);
                term.appendCommand(new Command.CountGreeting());
                return;
              }
              """));

  private NextRelease() {}

  private static SourceEdit appendText(String className, String original, String text) {
    return new SourceEdit(
        className, original, original + text.replace("NEXT", Integer.toString(VERSION)));
  }

  /** Compiles the classes that differ from this release, with {@code bugs} planted in them. */
  static void compileInto(Path outputDirectory, SourceEdit... bugs) throws IOException {
    SourceEdit.compileEdits(
        Stream.concat(EDITS.stream(), Stream.of(bugs)).toList(), outputDirectory);
  }
}
