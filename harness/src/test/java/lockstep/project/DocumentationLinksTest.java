package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks that each relative link of the manual names a file, and a heading of that file. */
class DocumentationLinksTest {
  private static final Path ROOT = Path.of("..");
  private static final Parser PARSER =
      Parser.builder().extensions(List.of(TablesExtension.create())).build();

  static List<Path> listPages() throws IOException {
    try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
      return Stream.concat(
              Stream.of("README.md", "CHANGELOG.md", "examples/README.md", "journal/README.md")
                  .map(ROOT::resolve),
              files.filter(file -> file.toString().endsWith(".md")).sorted())
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void relativeLinksResolve(Path page) throws IOException {
    assertThat(findBrokenLinks(page)).as("broken links of %s", page).isEmpty();
  }

  @Test
  void missingFilesAndHeadingsAreFound(@TempDir Path directory) throws IOException {
    Path page =
        Files.writeString(
            directory.resolve("page.md"),
            """
            # The `swap!` call
            ## The swap call

            [a](#the-swap-call) [b](page.md#the-swap-call-1) [c](https://example.com/#c) `[d](code.md)`
            [e](#comment) [f](missing.md) ![g](missing.png)

            | Link |
            |---|
            | [h](page.md#the-swap-call-2) |

            ```sh
            # comment
            ```
            """);

    assertThat(findBrokenLinks(page))
        .containsExactly("#comment", "missing.md", "missing.png", "page.md#the-swap-call-2");
  }

  private static List<String> findBrokenLinks(Path page) throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Node node : parsePage(page)) {
      if (node instanceof Link link && isBroken(page, link.getDestination())) {
        brokenLinks.add(link.getDestination());
      } else if (node instanceof Image image && isBroken(page, image.getDestination())) {
        brokenLinks.add(image.getDestination());
      }
    }
    return brokenLinks;
  }

  private static boolean isBroken(Path page, String destination) throws IOException {
    URI uri = URI.create(destination);
    if (uri.isAbsolute()) {
      return false;
    }
    Path target = uri.getPath().isEmpty() ? page : page.resolveSibling(uri.getPath());
    return !Files.exists(target)
        || (uri.getFragment() != null && !listAnchors(target).contains(uri.getFragment()));
  }

  /** Returns the ids that GitHub gives to the headings of {@code page}. */
  private static Set<String> listAnchors(Path page) throws IOException {
    Set<String> anchors = new HashSet<>();
    for (Node node : parsePage(page)) {
      if (node instanceof Heading) {
        String anchor =
            extractText(node)
                .toLowerCase(Locale.ROOT)
                .replaceAll("(?U)[^\\w -]", "")
                .replace(' ', '-');
        String candidate = anchor;
        for (int suffix = 1; !anchors.add(candidate); suffix++) {
          candidate = anchor + "-" + suffix;
        }
      }
    }
    return anchors;
  }

  private static String extractText(Node parent) {
    StringBuilder result = new StringBuilder();
    for (Node node : listDescendants(parent)) {
      if (node instanceof Text text) {
        result.append(text.getLiteral());
      } else if (node instanceof Code code) {
        result.append(code.getLiteral());
      }
    }
    return result.toString();
  }

  private static List<Node> parsePage(Path page) throws IOException {
    return listDescendants(PARSER.parse(Files.readString(page)));
  }

  private static List<Node> listDescendants(Node parent) {
    List<Node> nodes = new ArrayList<>();
    for (Node child = parent.getFirstChild(); child != null; child = child.getNext()) {
      nodes.add(child);
      nodes.addAll(listDescendants(child));
    }
    return nodes;
  }
}
