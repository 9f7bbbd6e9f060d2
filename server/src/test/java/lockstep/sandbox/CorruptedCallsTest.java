package lockstep.sandbox;

import static lockstep.sandbox.SandboxFixture.createInput;
import static lockstep.sandbox.SandboxFixture.encodeSwap;
import static lockstep.sandbox.SandboxFixture.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import java.util.Arrays;
import java.util.Random;
import lockstep.evaluation.Evaluation;
import lockstep.function.CapturedCall;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import org.junit.jupiter.api.Test;

/** An exception from the evaluator would stop its server, whatever bytes a client has sent. */
class CorruptedCallsTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 2000);

  @Test
  void noCorruptedCallOrBundleEscapesTheEvaluator() throws Exception {
    SandboxFixture sandbox = new SandboxFixture(new SandboxLimits(100_000, 60_000, 64 << 20, 16));
    CapturedCall captured =
        encodeSwap(
            Clojure.var("clojure.core", "load-string")
                .invoke(
                    """
                    (ns corrupted-calls)
                    (defrecord Item [price])
                    (def table {:a (sorted-set-by > 1 2) :b [1.5M 1/3 #"x" (->Item 2)]})
                    (let [captured {:c (range 3) :d #{"text" 'name} :e (->Item 3)}]
                      (fn [n] (+ n (count table) (count captured))))
                    """));
    SandboxFixture.runWithServerStack(
        () -> {
          int failedCount = 0;
          for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            boolean isBundleCorrupted = seed % 2 == 0;
            byte[] payload = captured.call().payload();
            byte[] bundle =
                isBundleCorrupted ? corruptBytes(captured.bundle(), random) : captured.bundle();
            Call call =
                new Call(
                    BundleId.compute(bundle),
                    isBundleCorrupted ? payload : corruptBytes(payload, random));
            try {
              sandbox.evaluator.loadBundle(call.bundleId(), bundle, () -> {});
              if (sandbox.evaluator.evaluate(call, createInput(1L)) instanceof Evaluation.Failed) {
                failedCount++;
              }
            } catch (RuntimeException | Error failure) {
              throw new AssertionError("seed " + seed + " failed", failure);
            }
          }
          assertThat(failedCount).isGreaterThan(SEED_COUNT / 2);
          assertThat(getResult(sandbox.evaluate(captured, 1L))).isEqualTo(6L);
        });
  }

  private static byte[] corruptBytes(byte[] original, Random random) {
    int length = random.nextInt(10) == 0 ? 1 + random.nextInt(original.length) : original.length;
    byte[] bytes = Arrays.copyOf(original, length);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      bytes[random.nextInt(length)] = (byte) random.nextInt();
    }
    return bytes;
  }
}
