package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import lockstep.client.LockstepClient;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.TestCluster;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways to end the future of a take, while its value is on the way to the application. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WithdrawnTakeTest {
  /** A value whose decoding runs {@link #constructionHook}. */
  record HookedTask() {
    static volatile Runnable constructionHook = () -> {};

    HookedTask {
      constructionHook.run();
    }
  }

  private static boolean tryEndTake(CompletableFuture<?> take, String method) {
    return switch (method) {
      case "cancel" -> take.cancel(false);
      case "complete" -> take.complete(null);
      case "completeExceptionally" -> take.completeExceptionally(new IllegalStateException());
      default -> take.completeOnTimeout(null, 0, TimeUnit.SECONDS).join() == null;
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel", "complete", "completeExceptionally", "completeOnTimeout"})
  void takeKeepsAValueThatWasUnderWay(String method) throws Exception {
    try (TestCluster cluster =
            TestCluster.start(options -> options.setNodeCount(1).setShardCount(1));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<Object> channel =
          client.getChannels().openChannel("tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 2));
      channel.put(new HookedTask());
      channel.put("later");
      CompletableFuture<Boolean> decodingStart = new CompletableFuture<>();
      CompletableFuture<Boolean> decodingEnd = new CompletableFuture<>();
      HookedTask.constructionHook =
          () -> {
            HookedTask.constructionHook = () -> {};
            decodingStart.complete(true);
            decodingEnd.join();
          };
      CompletableFuture<Delivery<Object>> take = channel.takeAsync();
      decodingStart.get();
      assertThat(channel.take().getValue()).isEqualTo("later");

      FutureTask<Boolean> wasEnded = new FutureTask<>(() -> tryEndTake(take, method));
      Thread thread = new Thread(wasEnded);
      thread.start();
      while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      // The JDK's timer thread runs this after the timeout of the take.
      decodingEnd.completeOnTimeout(true, 0, TimeUnit.SECONDS).get();
      assertThat(wasEnded.get()).isFalse();
      assertThat(take).isDone();
      assertThat(take.get().getValue()).isInstanceOf(HookedTask.class);
      assertThat(take.get().isHeld()).isTrue();
    }
  }

  @Test
  void completionsThatCannotWaitAreRefused() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(options -> options.setNodeCount(1).setShardCount(1));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<Object> channel =
          client.getChannels().openChannel("tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 2));
      CompletableFuture<Delivery<Object>> take = channel.takeAsync();
      List<ThrowingCallable> completions =
          List.of(
              () -> take.obtrudeValue(null),
              () -> take.obtrudeException(new IllegalStateException()),
              () -> take.completeAsync(() -> null),
              () -> take.completeAsync(() -> null, Runnable::run));
      for (ThrowingCallable completion : completions) {
        assertThatThrownBy(completion)
            .isInstanceOf(UnsupportedOperationException.class)
            .hasMessageContaining("call cancel");
      }
      channel.put("task");
      assertThat(take.get().getValue()).isEqualTo("task");
    }
  }
}
