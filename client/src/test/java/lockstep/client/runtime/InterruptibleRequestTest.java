package lockstep.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.Result;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InterruptibleRequestTest {
  private record RoutedHandler(boolean areKeysPredicted) implements ResultHandler {
    @Override
    public void handleResult(Result result) {}

    @Override
    public void handleFailure(RequestFailure failure) {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tellsTheRouterWhetherItsKeysAreOnlyPredicted(boolean areKeysPredicted) {
    assertThat(new InterruptibleRequest(new RoutedHandler(areKeysPredicted)).areKeysPredicted())
        .isEqualTo(areKeysPredicted);
  }
}
