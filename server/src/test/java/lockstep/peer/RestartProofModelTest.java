package lockstep.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import lockstep.peer.RestartProofModel.Outcome;
import lockstep.peer.RestartProofModel.Rule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Searches all states of a server with two hosts and two peers. */
class RestartProofModelTest {
  @Test
  void noProofOpensADiskThatLacksAPromise() {
    Outcome outcome = new RestartProofModel(2, 2, EnumSet.allOf(Rule.class)).search();

    assertThat(outcome.violation()).isEmpty();
    assertThat(outcome.stepNames())
        .contains(
            "open by proof",
            "drop the shard",
            "force",
            "use the token",
            "use the marker of a stop");
  }

  @ParameterizedTest
  @EnumSource
  void eachRuleIsNecessary(Rule omitted) {
    Outcome outcome =
        new RestartProofModel(2, 2, EnumSet.complementOf(EnumSet.of(omitted))).search();

    assertThat(outcome.violation()).contains("promise", "roll back").endsWith("open by proof");
  }
}
