package lockstep.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.OutcomeUnknownException;
import lockstep.client.runtime.PendingResult;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.Result;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exception of a failed replacement describes the whole call. Each outcome is scripted. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ValidatorReplacerTest {
  private final TestCluster cluster;
  private final LockstepClient client;
  private final LockstepException refusal = new LockstepException(ErrorType.UNAVAILABLE, "refused");

  ValidatorReplacerTest() throws Exception {
    cluster = TestCluster.start();
    client = LockstepClient.connect(cluster.getServerList());
  }

  @AfterAll
  void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  private Supplier<Object> createOutcome(String name) {
    return () ->
        switch (name) {
          case "replaced" -> true;
          case "rejected" -> throw new IllegalStateException("Invalid reference state");
          case "refused" -> throw refusal;
          case "unknownApplied" -> throw createUnknownOutcome(new Result.Done());
          case "unknownNotApplied" -> throw createUnknownOutcome(new Result.NotApplied());
          default -> throw new IllegalArgumentException(name);
        };
  }

  private LockstepException createUnknownOutcome(Result resolution) {
    return client
        .getRuntime()
        .createException(
            ClientRuntime.createInterruptFailure(CompletableFuture.completedFuture(resolution)),
            "an update",
            result -> result);
  }

  private ReferenceHandle<?> createTarget(String name) {
    if (name.equals("scanFailure")) {
      throw refusal;
    }
    return client.atom(name);
  }

  /** Each word of {@code outcomes} is for one object. At "scanFailure" the scan throws. */
  private LockstepException catchFailure(String outcomes) {
    List<String> names = List.of(outcomes.split(" "));
    Iterator<String> remainingNames = names.iterator();
    return catchThrowableOfType(
        LockstepException.class,
        () ->
            new ValidatorReplacer()
                .replaceAll(
                    () -> names.stream().<ReferenceHandle<?>>map(this::createTarget).iterator(),
                    target -> {
                      PendingResult<Object> result = client.getRuntime().createPendingResult();
                      result.complete(createOutcome(remainingNames.next()));
                      return result;
                    }));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "replaced refused",
        "refused replaced",
        "replaced scanFailure",
        "refused unknownApplied",
        "unknownApplied refused",
        "replaced unknownNotApplied"
      })
  void partialReplacementResolvesToNoOutcome(String outcomes) {
    assertThat(catchFailure(outcomes))
        .hasMessageContaining("repeat the call")
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            failure -> assertThatThrownBy(failure::resolveOutcome).isSameAs(failure));
  }

  @Test
  void partialReplacementKeepsItsCause() {
    assertThat(catchFailure("replaced refused")).cause().isSameAs(refusal);
  }

  @ParameterizedTest
  @ValueSource(strings = {"scanFailure", "refused refused", "rejected refused rejected"})
  void failureWithoutAnEffectKeepsItsType(String outcomes) {
    assertThat(catchFailure(outcomes)).isSameAs(refusal);
  }
}
