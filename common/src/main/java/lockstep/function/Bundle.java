package lockstep.function;

import java.util.List;
import java.util.Locale;
import lockstep.protocol.CallerLocale;
import lockstep.wire.Codec;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The code and data that a call reaches. Its classes have no static initializer: {@link
 * LinkedBundle} assigns their static fields from {@code constants}.
 *
 * @param definitions what encoded values, in the bundle and in its calls, refer to by index
 * @param builtInVars the built-in Vars that the bundle's data names. The list serves error
 *     messages; {@link LinkPolicy#resolveVar} enforces the allowlist.
 */
public record Bundle(
    List<ShippedClass> classes,
    List<Definition> definitions,
    List<Constant> constants,
    List<BuiltInVar> builtInVars) {
  public static final Codec<Bundle> CODEC = Codec.of(Bundle.class);

  /**
   * A normalized class file.
   *
   * @param name the binary name, with dots
   * @param path how the call reaches the class, such as {@code #'app/f -> #'app/g}
   */
  public record ShippedClass(String name, String path, byte[] bytes) {}

  /** The encoded {@code value} of a static field. */
  public record Constant(String className, String fieldName, byte[] value) {}

  /** A Var that the server supplies, such as {@code clojure.core/inc}, and how it is reached. */
  public record BuiltInVar(String name, String path) {}

  /** An object that exists once per linked bundle. */
  public sealed interface Definition {}

  /** One of {@link #classes}. */
  @Tag(0)
  public record ClassDefinition(String name) implements Definition {}

  /** An application Var with its encoded {@code root}, which is null if the Var is unbound. */
  @Tag(1)
  public record VarDefinition(String name, boolean isDynamic, byte @Nullable [] root)
      implements Definition {}

  /** An encoded object with identity: a multimethod, a protocol method or a sentinel. */
  @Tag(2)
  public record ObjectDefinition(byte[] value) implements Definition {}

  /** An encoded collection that many calls have captured. Only their payloads refer to it. */
  @Tag(3)
  public record CollectionDefinition(byte[] value) implements Definition {}

  /** Answers a request for the class {@code name}, which the bundle has if the client has it. */
  @Tag(4)
  public record RequestedClassDefinition(String name) implements Definition {}

  /** The versions of the record classes that the client has loaded. */
  @Tag(5)
  public record RecordLayoutsDefinition(List<EncodedLayout> layouts) implements Definition {}

  /** The client's {@link CallerLocale}, with language tags. Format versions 1 to 3 had none. */
  @Tag(6)
  public record LocaleDefinition(
      String timeZoneId, String languageTag, String formatTag, String displayTag)
      implements Definition {
    CallerLocale parseLocale() {
      return new CallerLocale(
          timeZoneId,
          Locale.forLanguageTag(languageTag),
          Locale.forLanguageTag(formatTag),
          Locale.forLanguageTag(displayTag));
    }
  }

  /** The {@link lockstep.value.RecordLayout} of one class. */
  public record EncodedLayout(String className, byte[] layout) {}

  /** Returns the size of the {@link CollectionDefinition}s. */
  int countCollectionBytes() {
    return definitions.stream()
        .mapToInt(entry -> entry instanceof CollectionDefinition data ? data.value.length : 0)
        .sum();
  }

  /**
   * Returns what a stored comparator embeds: this bundle with sentinels for its collections and
   * record layouts.
   */
  Bundle removeCollections() {
    Definition sentinel = new ObjectDefinition(new byte[] {CodeTags.SENTINEL});
    List<Definition> kept =
        definitions.stream()
            .map(
                entry ->
                    entry instanceof CollectionDefinition
                            || entry instanceof RecordLayoutsDefinition
                        ? sentinel
                        : entry)
            .toList();
    return new Bundle(classes, kept, constants, builtInVars);
  }
}
