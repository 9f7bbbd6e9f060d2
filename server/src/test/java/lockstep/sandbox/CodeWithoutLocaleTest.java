package lockstep.sandbox;

import static lockstep.sandbox.SandboxFixture.CODEC;
import static lockstep.sandbox.SandboxFixture.ENCODER;
import static lockstep.sandbox.SandboxFixture.encodeSwap;
import static lockstep.sandbox.SandboxFixture.getFailure;
import static lockstep.sandbox.SandboxFixture.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import clojure.lang.PersistentTreeSet;
import clojure.lang.RT;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import lockstep.evaluation.AtomInput;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.function.Bundle;
import lockstep.function.CapturedCall;
import lockstep.function.StoredComparator;
import lockstep.handle.LockstepException;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.sandbox.transaction.TransactionRunner;
import lockstep.value.CodeResolver;
import lockstep.value.HandleResolver;
import lockstep.value.ValueCodec;
import lockstep.wire.Codec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Stored code whose bundle has no time zone and locale, as release 0.3 wrote it. */
@Isolated
class CodeWithoutLocaleTest {
  private static final Locale TURKISH = Locale.forLanguageTag("tr-TR");

  private final SandboxFixture sandbox = new SandboxFixture(SandboxFixture.UNTIMED_LIMITS);

  private record ValidatedInput(StoredObject object) implements TransactionInput {
    @Override
    public boolean isAvailable(ObjectName name) {
      return true;
    }

    @Override
    public StoredObject getObject(ObjectName name) {
      return object;
    }

    @Override
    public List<DeliveryId> getDeliveries() {
      return List.of();
    }

    @Override
    public boolean isDeliveryRevoked(int index) {
      return false;
    }

    @Override
    public PutAccess getPutAccess(ObjectName channel) {
      return PutAccess.NOT_FOUND;
    }
  }

  private static <T> T callInLocale(Locale locale, Supplier<T> action) {
    Locale previous = Locale.getDefault();
    Locale.setDefault(locale);
    try {
      return action.get();
    } finally {
      Locale.setDefault(previous);
    }
  }

  private static IFn compile(String source) {
    return (IFn) Clojure.var("clojure.core", "load-string").invoke("(ns unlocalized)" + source);
  }

  private static byte[] removeLocale(byte[] encodedBundle) {
    Bundle bundle = Bundle.CODEC.decode(encodedBundle);
    List<Bundle.Definition> definitions =
        bundle.definitions().stream()
            .map(
                definition ->
                    definition instanceof Bundle.LocaleDefinition
                        ? new Bundle.RequestedClassDefinition("")
                        : definition)
            .toList();
    return Bundle.CODEC.encode(
        new Bundle(bundle.classes(), definitions, bundle.constants(), bundle.builtInVars()));
  }

  /** In English, the key I precedes J. In Turkish, its lower case has no dot and is the last. */
  private static byte[] encodeSortedSet(Locale sortingLocale) {
    Comparator<?> comparator =
        (Comparator<?>) compile("#(compare (.toLowerCase ^String %1) (.toLowerCase ^String %2))");
    CodeResolver resolver =
        new CodeResolver() {
          @Override
          public Class<?> findClass(String name) {
            return null;
          }

          @Override
          public byte[] encodeComparator(Comparator<?> encoded, Iterable<?> keys) {
            CapturedCall call = ENCODER.encode(encoded);
            return Codec.of(StoredComparator.class)
                .encode(new StoredComparator(removeLocale(call.bundle()), call.call().payload()));
          }

          @Override
          public Comparator<?> decodeComparator(byte[] encoded, HandleResolver handleResolver) {
            throw new UnsupportedOperationException();
          }
        };
    Object set =
        callInLocale(
            sortingLocale, () -> PersistentTreeSet.create(comparator, RT.list("I", "J", "K")));
    return new ValueCodec(TransactionRunner.HANDLE_RESOLVER, resolver).encode(set);
  }

  private Evaluation evaluate(Locale writerLocale, String source, TransactionInput input) {
    Call call = sandbox.loadBundle(callInLocale(writerLocale, () -> encodeSwap(compile(source))));
    return callInLocale(Locale.US, () -> sandbox.evaluator.evaluate(call, input));
  }

  @Test
  void validatorDecidesTheSameForEveryWriter() {
    CapturedCall validator =
        ENCODER.encode(compile("#(not= \"i\" (.toLowerCase ^String (first %)))"));
    byte[] bundle = removeLocale(validator.bundle());
    Call stored = new Call(BundleId.compute(bundle), validator.call().payload());
    sandbox.evaluator.loadBundle(stored.bundleId(), bundle, () -> {});
    TransactionInput input =
        new ValidatedInput(new StoredObject(ObjectKind.ATOM, CODEC.encode(null), stored, null));
    for (Locale writerLocale : List.of(Locale.US, TURKISH)) {
      assertThat(getFailure(evaluate(writerLocale, "(fn [_] [\"I\"])", input)).message())
          .contains("Invalid reference state");
    }
    String lazyUpdate = "(fn [_] (map #(.toLowerCase ^String %) [\"I\"]))";
    assertThat(getResult(evaluate(TURKISH, lazyUpdate, input)))
        .isEqualTo(List.of("I".toLowerCase(TURKISH)));
  }

  @Test
  void serverSearchesOnlyKeysThatAreInItsOrder() {
    String lookup = "#(contains? % \"I\")";
    assertThat(getResult(evaluate(TURKISH, lookup, new AtomInput(encodeSortedSet(Locale.US)))))
        .isEqualTo(true);
    TransactionInput reordered = new AtomInput(encodeSortedSet(TURKISH));
    assertThat(getFailure(evaluate(TURKISH, lookup, reordered)).message()).contains("not in order");
    String repair = "#(contains? (into (sorted-set-by (fn [a b] (compare a b))) %) \"I\")";
    assertThat(getResult(evaluate(TURKISH, repair, reordered))).isEqualTo(true);
  }

  @Test
  void clientSearchesOnlyKeysThatAreInItsOrder() {
    byte[] encoded = encodeSortedSet(TURKISH);
    Supplier<Boolean> lookup = () -> ((Set<?>) CODEC.decode(encoded)).contains("I");
    assertThat(callInLocale(TURKISH, lookup)).isTrue();
    assertThatThrownBy(() -> callInLocale(Locale.US, lookup))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("not in order");
  }
}
