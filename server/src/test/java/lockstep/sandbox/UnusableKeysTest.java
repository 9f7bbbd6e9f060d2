package lockstep.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static lockstep.sandbox.SandboxFixture.CODEC;
import static lockstep.sandbox.SandboxFixture.encodeSwap;
import static lockstep.sandbox.SandboxFixture.getFailure;
import static lockstep.sandbox.SandboxFixture.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import lockstep.evaluation.AtomInput;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs functions on a value of release 0.3 whose map {@code :counts} has one record key twice. */
class UnusableKeysTest {
  private static final String RECORD_NAME = "unusable.Key";
  private static final int CHECKED_FLAG = 16;
  private static final byte[] STORED_VALUE = encodeStoredValue();

  private final SandboxFixture sandbox = new SandboxFixture(SandboxFixture.UNTIMED_LIMITS);

  private static Object compile(String source) {
    return Clojure.var("clojure.core", "load-string").invoke("(ns unusable) " + source);
  }

  private static byte[] encodeStoredValue() {
    byte[] bytes =
        CODEC.encode(
            compile(
                """
                (defrecord Key [id])
                {:counts (clojure.lang.PersistentArrayMap. (object-array [(Key. 1) 10 (Key. 1) 5]))
                 :single {(Key. 2) 7}}"""));
    int flagsOffset = new String(bytes, ISO_8859_1).indexOf(RECORD_NAME) + RECORD_NAME.length();
    bytes[flagsOffset] &= (byte) ~CHECKED_FLAG;
    return bytes;
  }

  private Evaluation evaluateSwap(String source) {
    return sandbox.evaluator.evaluate(
        sandbox.loadBundle(encodeSwap(compile(source))), new AtomInput(STORED_VALUE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(into {} (:single %))",
        "(update-vals (:single %) inc)",
        "(into {} (take 1 (:counts %)))",
        "(reduce-kv assoc {} (:single %))",
        "(merge {} (:single %))",
        "(zipmap (keys (:single %)) [1])"
      })
  void lookupInACopyIsRefused(String copy) {
    Result.Failed failure = getFailure(evaluateSwap("#(get " + copy + " (->Key 2))"));
    assertThat(failure.kind()).isEqualTo(FailureKind.FUNCTION_REJECTED);
    assertThat(failure.message()).contains("release 0.3 or earlier");
  }

  @Test
  void functionThatCapturesTheValueIsRefused() {
    IFn createFunction = (IFn) compile("(fn [value] (fn [_] value))");
    Object function = createFunction.invoke(CODEC.decode(STORED_VALUE));
    assertThat(getFailure(sandbox.evaluate(encodeSwap(function), null)).message())
        .contains("two of its keys are equal");
  }

  @Test
  void functionUpdatesTheRestOfTheValue() {
    Object updated = getResult(evaluateSwap("#(assoc % :size (count (:counts %)))"));
    assertThat(
            CODEC.encode(Clojure.var("clojure.core", "dissoc").invoke(updated, compile(":size"))))
        .isEqualTo(STORED_VALUE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"^java.util.function.Supplier", ""})
  void functionRepairsTheMap(String typeHint) {
    String repair =
        """
        (fn [{:keys [counts]}]
          (reduce (fn [result [key n]] (update result (:id key) (fnil + 0) n)) {} (.get %s counts)))""";
    assertThat(getResult(evaluateSwap(repair.formatted(typeHint)))).isEqualTo(compile("{1 15}"));
  }
}
