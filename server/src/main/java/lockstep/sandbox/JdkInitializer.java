package lockstep.sandbox;

import java.io.IOException;
import java.io.InputStream;
import java.lang.module.ModuleReader;
import java.lang.module.ResolvedModule;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Runs the initializers of the JDK classes that implement the allowed members. A stack overflow
 * inside an initializer would leave its class unusable until the server restarts.
 */
final class JdkInitializer {
  private static final Set<String> MODULE_NAMES = Set.of("java.base", "jdk.localedata");

  private static final Pattern CLASS_FILE_NAME =
      Pattern.compile(
          """
          (?!java/lang/(Process|Thread|Virtual))
          (java/(lang(/invoke|/ref|/reflect|/runtime)?|math|nio/charset|text|time(/\\w+)?)/
          |java/util(/concurrent/atomic|/random|/regex|/stream|/zip)?/
          |java/util/concurrent/Concurrent
          |java/net/UR[IL](De|En|\\b)
          |jdk/internal/(icu/.+|math|reflect|util(/random)?)/
          |sun/(invoke/.+|nio/cs|text|util(/calendar|/cldr|/locale.*|/resources(.*/provider)?)?)/
          |sun/security/provider/(ByteArrayAccess|Digest|MD|SHA)
          )[\\w$]*\\.class""",
          Pattern.COMMENTS);

  private JdkInitializer() {}

  /** Call it before other threads start: initializers that refer to each other could deadlock. */
  static void initializeClasses() throws IOException {
    for (ResolvedModule module : ModuleLayer.boot().configuration().modules()) {
      if (MODULE_NAMES.contains(module.name())) {
        try (ModuleReader reader = module.reference().open()) {
          for (String fileName :
              reader.list().filter(CLASS_FILE_NAME.asMatchPredicate()).toList()) {
            if (hasInitializer(reader, fileName)) {
              initializeClass(fileName.replace(".class", "").replace('/', '.'));
            }
          }
        }
      }
    }
  }

  private static boolean hasInitializer(ModuleReader reader, String fileName) throws IOException {
    try (InputStream input = reader.open(fileName).orElseThrow()) {
      return new String(input.readAllBytes(), StandardCharsets.ISO_8859_1).contains("<clinit>");
    }
  }

  private static void initializeClass(String className) {
    try {
      Class.forName(className);
    } catch (ClassNotFoundException | LinkageError e) {
      // The class cannot work on this platform for any caller.
    }
  }
}
