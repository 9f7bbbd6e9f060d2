package lockstep.client.session;

import java.util.function.Consumer;

/** A command that runs a task on the event loop, in order with the other commands. */
public final class LoopAction extends ClientCommand {
  private final Runnable task;
  private final Consumer<RequestFailure> onFailure;

  /** {@code onFailure} runs instead of {@code task} if the client is closed. */
  public LoopAction(Runnable task, Consumer<RequestFailure> onFailure) {
    super(ClientScheduler.NEVER);
    this.task = task;
    this.onFailure = onFailure;
  }

  public void runTask() {
    task.run();
  }

  @Override
  public void fail(RequestFailure failure) {
    onFailure.accept(failure);
  }
}
