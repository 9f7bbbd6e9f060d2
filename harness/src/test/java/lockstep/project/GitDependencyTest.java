package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;

/** Keeps deps.edn equal to the POMs of the client. */
class GitDependencyTest {
  private static final Path ROOT = Path.of("..");
  private static final String LIBRARIES =
      "/project/dependencies/dependency[not(scope) and groupId != 'lockstep']";

  private final XPath xpath = XPathFactory.newInstance().newXPath();

  @Test
  void declaresTheLibrariesOfThePoms() throws Exception {
    Document parent = parsePom(".");
    Map<Object, Object> expected = new HashMap<>();
    for (Document pom : new Document[] {parent, parsePom("common"), parsePom("client")}) {
      NodeList libraries = (NodeList) xpath.evaluate(LIBRARIES, pom, XPathConstants.NODESET);
      for (int index = 0; index < libraries.getLength(); index++) {
        Node library = libraries.item(index);
        String version = xpath.evaluate("version", library);
        if (version.startsWith("${")) {
          version =
              xpath.evaluate("/project/properties/" + version.replaceAll("[${}]", ""), parent);
        }
        expected.put(
            Clojure.read(xpath.evaluate("concat(groupId, '/', artifactId)", library)),
            Map.of(Clojure.read(":mvn/version"), version));
      }
    }
    assertThat(readDepsEdn().get(Clojure.read(":deps"))).isEqualTo(expected);
  }

  private static Map<?, ?> readDepsEdn() throws IOException {
    return (Map<?, ?>) Clojure.read(Files.readString(ROOT.resolve("deps.edn")));
  }

  private static Document parsePom(String module) throws Exception {
    return DocumentBuilderFactory.newInstance()
        .newDocumentBuilder()
        .parse(ROOT.resolve(module).resolve("pom.xml").toFile());
  }
}
