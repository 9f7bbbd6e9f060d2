package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;

import java.util.List;
import lockstep.checker.HistoryEvent;
import lockstep.client.core.ClientCore;
import lockstep.simulation.environment.Host;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedLoop;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.transport.Address;

/** A client process on a host of its own, which runs the production client core. */
public final class SimulatedClient {
  private static final int MAX_PENDING_OPERATIONS = 48;

  final ClientContext context;
  final ObjectActions objects;
  final ChannelActions channels;
  final LifecycleActions lifecycle;
  final InspectionActions inspection;
  private final TransducerActions transducers;
  private final Scheduler scheduler;
  private final Host host;
  private final SimulatedProcess process;

  /** A deposed leader holds all replies behind its first write, so only a reader can expose it. */
  private boolean isReadOnly;

  SimulatedClient(
      int clientId,
      Scheduler scheduler,
      SimulatedNetwork network,
      List<Address> seeds,
      WorkloadProfile profile,
      HistoryRecorder history) {
    this.scheduler = scheduler;
    host = network.addHost("client" + clientId);
    process = new SimulatedProcess(scheduler, host.toString(), 50 * MICROSECOND);
    SimulatedLoop loop = process.createLoop();
    TakerExpiryCounter expiries = new TakerExpiryCounter(network.attachProcess(host, process));
    ClientCore core = new ClientCore(loop, expiries, seeds, scheduler.getRandom().split());
    context = new ClientContext(clientId, core, loop, scheduler, profile, history);
    objects = new ObjectActions(context);
    channels = new ChannelActions(context, expiries);
    transducers = new TransducerActions(context);
    lifecycle = new LifecycleActions(context);
    inspection = new InspectionActions(context);
    core.setWindowLimits(profile.windowLimits);
    core.setClientName(HistoryEvent.ListedValue.getClientName(clientId));
    var unused = core.connect(ClientCore.NO_TIMEOUT);
  }

  public Host getHost() {
    return host;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Records that the servers may consider this client failed for {@code durationNanos}. */
  public void recordFault(long durationNanos) {
    long time = scheduler.takeTimestamp();
    context.history.addEvent(
        new HistoryEvent.ClientFault(context.clientId, time, time + durationNanos));
  }

  /** Closes the client, as an application does, and then ends its process. */
  public void closeClient() {
    context.isClosing = true;
    var unused = context.core.close().whenComplete((result, error) -> process.kill());
  }

  public void setReadOnly(boolean isReadOnly) {
    this.isReadOnly = isReadOnly;
  }

  boolean isActive() {
    return process.isAlive() && !context.isClosing;
  }

  /** Starts bursts of actions at random intervals, until the client is finishing. */
  void scheduleBursts() {
    context.loop.schedule(
        scheduler.getRandom().nextLong(2 * context.profile.meanBurstInterval),
        () -> {
          if (!context.isFinishing) {
            startBurst();
            scheduleBursts();
          }
        });
  }

  void startBurst() {
    long spread = scheduler.drawLogUniform(MICROSECOND, 4000 * MICROSECOND);
    int size = 1 + scheduler.getRandom().nextInt(context.profile.maxBurstSize);
    for (int count = 0; count < size; count++) {
      context.loop.schedule(scheduler.getRandom().nextLong(spread), this::startAction);
    }
  }

  /** Tests real-time order where it is tightest: on what a transaction used, as soon as it ends. */
  private void followTransaction(TransactionBuilder transaction) {
    if (!context.isFinishing && !context.isClosing && scheduler.drawBoolean(0.4)) {
      transaction.writtenKeys.forEach(key -> objects.readObject(key, key.name()));
      transaction.putChannels.forEach(channel -> channels.putValue(channel, true));
    }
  }

  /** Puts that wait on a full channel must not keep the client from its other actions. */
  private static int getPendingLimit(WorkloadProfile.Action action) {
    return switch (action) {
      case PUT, RESERVE -> MAX_PENDING_OPERATIONS / 2;
      case TRANSACT -> MAX_PENDING_OPERATIONS;
      default -> 2 * MAX_PENDING_OPERATIONS;
    };
  }

  private void startAction() {
    WorkloadProfile profile = context.profile;
    WorkloadProfile.Action action =
        isReadOnly ? WorkloadProfile.Action.READ : profile.selectAction();

    if (context.isFinishing
        || context.isClosing
        || context.pendingOperations.size() >= getPendingLimit(action)) {
      return;
    }
    switch (action) {
      case READ -> objects.readRandomKey();
      case SWAP -> {
        TransactionBuilder transaction = new TransactionBuilder(context);
        transaction.addWrite(profile.selectKey());
        transaction.submitTransaction(result -> {});
      }
      case TRANSACT -> {
        TransactionBuilder transaction = new TransactionBuilder(context);
        transaction.addRandomSteps();
        transaction.submitTransaction(result -> followTransaction(transaction));
      }
      case WATCH -> objects.startWatch();
      case PUT -> {
        WorkloadProfile.Channel channel = profile.selectChannel();
        if (channel.isTemporary() && scheduler.drawBoolean(0.5)) {
          transducers.startStep(channel);
        } else {
          channels.putValue(channel, false);
        }
      }
      case OFFER -> channels.putValue(profile.selectChannel(), true);
      case RESERVE -> channels.reserveAndPut(profile.selectChannel());
      case TAKE -> channels.takeValue(profile.selectChannel());
      case POLL -> channels.pollValue(profile.selectChannel());
      case AWAIT_VALUE -> channels.awaitValue(profile.selectChannel());
      case ALTS -> channels.startAlts();
      case RECREATE_CHANNEL -> channels.recreateChannel(profile.selectChannel());
      case CANCEL_TAKE -> channels.cancelRandomTake();
      case CLOSE_CHANNEL -> {
        if (scheduler.drawBoolean(0.1)) {
          channels.closeChannel(profile.selectChannel());
        }
      }
    }
  }

  @Override
  public String toString() {
    return host.toString();
  }
}
