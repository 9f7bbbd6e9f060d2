package lockstep.function;

import clojure.lang.Associative;
import clojure.lang.Keyword;
import clojure.lang.Var;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import lockstep.protocol.CallerLocale;
import lockstep.value.CodeResolver;
import lockstep.value.HandleResolver;
import lockstep.value.LocaleDependentComparator;
import lockstep.value.ValueCodec;
import lockstep.value.ValueReader;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The comparator of a stored sorted collection: a call whose values are the comparator and, if it
 * needs any, its {@link ComparatorBindings}. It embeds its bundle, so the collection does not
 * depend on what a shard has installed.
 */
public record StoredComparator(byte @Nullable [] bundle, byte[] payload) {
  static final Codec<StoredComparator> CODEC = Codec.of(StoredComparator.class);

  private static final List<String> BUILT_IN_ORDER_NAMES = List.of("<", "<=", ">", ">=", "compare");

  /**
   * Returns this comparator if it is one of Clojure's own, which needs no sandbox, or else null.
   */
  public static @Nullable Comparator<?> findBuiltInOrder(
      byte[] encoded, HandleResolver handleResolver, CodeResolver codeResolver) {
    byte[] payload = CODEC.decode(encoded).payload;
    if (payload.length < 2 || payload[0] != 1 || payload[1] != CodeTags.BUILT_IN_FUNCTION) {
      return null;
    }
    byte[] content = Arrays.copyOfRange(payload, 2, payload.length);
    Keyword name =
        new ValueReader(content, handleResolver, codeResolver) {}.readValue(Keyword.class);
    return "clojure.core".equals(name.getNamespace())
            && BUILT_IN_ORDER_NAMES.contains(name.getName())
        ? (Comparator<?>) BuiltIns.getCoreVar(name.getName()).getRawRoot()
        : null;
  }

  /** Returns the comparator for elements that have the classes of {@code elementResolver}. */
  Comparator<?> load(
      LinkPolicy policy, HandleResolver handleResolver, CodeResolver elementResolver) {
    LinkedBundle linked =
        bundle == null
            ? LinkedBundle.createEmpty(policy, handleResolver)
            : policy.loadBundle(bundle);
    Comparator<Object> comparator = link(linked, policy, handleResolver, elementResolver);
    return linked.getLocale() != null ? comparator : new LocaleReadDetector(comparator, policy);
  }

  private static final class LocaleReadDetector implements LocaleDependentComparator {
    private final Comparator<Object> comparator;
    private final LinkPolicy policy;
    private volatile boolean hasReadDefaults;

    LocaleReadDetector(Comparator<Object> comparator, LinkPolicy policy) {
      this.comparator = comparator;
      this.policy = policy;
    }

    @Override
    public int compare(Object first, Object second) {
      int previousCount = policy.countLocaleReads();
      int order = comparator.compare(first, second);
      if (policy.countLocaleReads() != previousCount) {
        hasReadDefaults = true;
      }
      return order;
    }

    @Override
    public boolean hasReadDefaults() {
      return hasReadDefaults;
    }

    @Override
    public Throwable createRefusal(String message) {
      return policy.refuseCall(message);
    }
  }

  @SuppressWarnings("unchecked")
  private Comparator<Object> link(
      LinkedBundle linked,
      LinkPolicy policy,
      HandleResolver handleResolver,
      CodeResolver elementResolver) {
    DecodedCall call = linked.decodeCall(payload);
    Object[] values = call.values();
    if (values.length == 0 || !(values[0] instanceof Comparator<?>)) {
      throw new MalformedDataException("a stored comparator does not implement Comparator");
    }
    Comparator<Object> comparator = (Comparator<Object>) values[0];
    if (bundle == null && call.genericLayouts().isEmpty()) {
      // A composition of built-in functions can use handles too.
      return (first, second) -> {
        policy.countComparatorCall(1);
        try {
          return comparator.compare(first, second);
        } finally {
          policy.countComparatorCall(-1);
        }
      };
    }
    ValueCodec source = new ValueCodec(handleResolver, elementResolver);
    Associative bindings = values.length > 1 && values[1] instanceof Associative map ? map : null;
    InheritedBindings inherited =
        linked.createInheritedBindings(comparator, bindings, source, call);
    StoredCode code = new StoredCode(linked, call);
    return (first, second) -> {
      // The order must not depend on the process that looks a key up.
      CallerLocale previousLocale = policy.replaceLocale(linked.getLocale());
      policy.countComparatorCall(1);
      try {
        Associative currentBindings = inherited == null ? bindings : inherited.resolveBindings();
        Object firstCopy = code.convertFromCaller(first, source);
        Object secondCopy = code.convertFromCaller(second, source);
        StoredCode previousCode = policy.replaceStoredCode(code);
        try {
          return compareWithBindings(comparator, currentBindings, firstCopy, secondCopy);
        } finally {
          policy.replaceStoredCode(previousCode);
        }
      } finally {
        policy.countComparatorCall(-1);
        policy.replaceLocale(previousLocale);
      }
    };
  }

  private static int compareWithBindings(
      Comparator<Object> comparator,
      @Nullable Associative bindings,
      @Nullable Object first,
      @Nullable Object second) {
    if (bindings == null) {
      return comparator.compare(first, second);
    }
    Var.pushThreadBindings(bindings);
    try {
      return comparator.compare(first, second);
    } finally {
      Var.popThreadBindings();
    }
  }
}
