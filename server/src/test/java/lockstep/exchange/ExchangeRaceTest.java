package lockstep.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import lockstep.storage.WriteAheadLog;
import lockstep.transport.EventLoop;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/**
 * Explores the interleavings of the network loop and a shard loop, which the simulator runs only
 * between tasks. Once neither has a task left, nothing may remain in a mailbox or await a sync. The
 * assertions are those of JUnit, because Lincheck calls {@code equals}, which AssertJ refuses.
 */
class ExchangeRaceTest {
  private static final int INTERLEAVING_COUNT = 1000;
  private static final int NODE_ID = 0;

  @Test
  void outputThatIsPublishedDuringACycleIsSentAndSynced() {
    checkInterleavings(
        node -> {
          node.networkLoop.runTask();
          node.shardLoop.runTask();
          // An earlier report is queued, so its cycle races with the output of the shard loop.
          node.exchange.handleOutput(/* hasMessages= */ true, /* hasRecords= */ false);
        });
  }

  @Test
  void messageForALoopThatStopsReadingIsHandled() {
    checkInterleavings(node -> {});
  }

  /**
   * Lincheck samples its interleavings, and misses some. This explores all in which a loop runs
   * whole tasks during a call of the other to its task queue, its receiver, the gateway or the WAL.
   */
  @Test
  void everyPreemptionAtACallbackLosesNoMessageAndNoSync() {
    Choices choices = new Choices();
    do {
      EchoNode node = new EchoNode();
      node.sendMessage(1);
      node.networkLoop.runTask();
      node.networkLoop.execute(() -> node.sendMessage(2));
      node.onCallback = () -> node.runChosenTasks(choices);
      node.runChosenTasks(choices);
      node.runUntilIdle();
      assertEquals(List.of(1, 2), node.replies, choices::toString);
      assertEquals(2, node.syncedCount, choices::toString);
    } while (choices.advance());
  }

  /** Enumerates sequences of binary choices, depth first. */
  private static final class Choices {
    private final BitSet values = new BitSet();
    private int usedCount;

    boolean takeChoice() {
      return values.get(usedCount++);
    }

    /** Starts the next sequence, and returns false if there is none. */
    boolean advance() {
      for (int index = usedCount - 1; index >= 0; index--) {
        if (!values.get(index)) {
          values.set(index);
          usedCount = 0;
          return true;
        }
        values.clear(index);
      }
      return false;
    }

    @Override
    public String toString() {
      return "true choices " + values;
    }
  }

  /** Sends a message to a loop that is awake, runs {@code setUp}, and then both loops at once. */
  private static void checkInterleavings(Consumer<EchoNode> setUp) {
    Lincheck.runConcurrentTest(
        INTERLEAVING_COUNT,
        () -> {
          EchoNode node = new EchoNode();
          node.port.requestWakeUp();
          node.sendMessage(1);
          setUp.accept(node);
          runConcurrently(node.networkLoop::runTasks, node.shardLoop::runTasks);
          node.runUntilIdle();
          assertEquals(List.of(1), node.replies);
          assertEquals(1, node.syncedCount);
        });
  }

  private static void runConcurrently(Runnable first, Runnable second) {
    List<Thread> threads = List.of(new Thread(first), new Thread(second));
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }

  /** A task queue whose timers are due when it has no other task. */
  private static final class QueueLoop implements EventLoop {
    final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    final Queue<Runnable> timers = new ConcurrentLinkedQueue<>();
    final Runnable onExecute;
    boolean isRunning;

    QueueLoop(Runnable onExecute) {
      this.onExecute = onExecute;
    }

    boolean runTask() {
      Runnable task = (tasks.isEmpty() ? timers : tasks).poll();
      if (task != null) {
        isRunning = true;
        task.run();
        isRunning = false;
      }
      return task != null;
    }

    /** The limit keeps the interleavings few. */
    void runTasks() {
      for (int count = 0; count < 3 && runTask(); count++) {}
    }

    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      onExecute.run();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      timers.add(task);
    }
  }

  /** An exchange whose one shard loop logs each message and returns it to the gateway. */
  private static final class EchoNode {
    Runnable onCallback = () -> {};
    final QueueLoop networkLoop = new QueueLoop(() -> onCallback.run());
    final QueueLoop shardLoop = new QueueLoop(() -> onCallback.run());
    final List<Integer> replies = new ArrayList<>();
    final Exchange exchange;
    final LoopPort port;
    volatile int appendedCount;
    volatile int syncedCount;

    EchoNode() {
      exchange = new Exchange(NODE_ID, networkLoop, createWal(), shard -> 0);
      exchange.setListener(new Gateway());
      port = exchange.addPort(shardLoop, new Echo());
    }

    private WriteAheadLog createWal() {
      InvocationHandler handler =
          (proxy, method, arguments) -> {
            if (method.getName().equals("equals")) {
              return proxy == arguments[0];
            }
            assertEquals("requestSync", method.getName());
            synchronized (this) {
              syncedCount = appendedCount;
            }
            onCallback.run();
            return null;
          };
      return (WriteAheadLog)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {WriteAheadLog.class}, handler);
    }

    void sendMessage(int number) {
      writeMessage(exchange.getOutbox(), MessageKind.CLIENT_MESSAGE, number);
    }

    private static void writeMessage(Outbox outbox, MessageKind kind, int number) {
      WireWriter body = outbox.startMessage(NODE_ID, kind, 0);
      body.writeVarInt(number);
      outbox.finishMessage();
    }

    /** Runs tasks of the loops that are not inside one, for as long as {@code choices} says. */
    void runChosenTasks(Choices choices) {
      for (QueueLoop loop : List.of(networkLoop, shardLoop)) {
        while (!loop.isRunning && !loop.tasks.isEmpty() && choices.takeChoice()) {
          loop.runTask();
        }
      }
    }

    void runUntilIdle() {
      while (shardLoop.runTask() || networkLoop.runTask()) {}
    }

    private final class Gateway implements Exchange.Listener {
      @Override
      public void handleMessage(int sourceNodeId, MessageKind kind, int address, WireReader body) {
        replies.add(body.readVarInt());
      }

      @Override
      public void handleConnectionChange(int nodeId, boolean isConnected) {}

      @Override
      public void flushClients() {
        onCallback.run();
      }
    }

    private final class Echo implements LoopPort.Receiver {
      private int handledCount;

      @Override
      public long readClock() {
        onCallback.run();
        return 0;
      }

      @Override
      public void handleMessage(int sourceNodeId, MessageKind kind, int address, WireReader body) {
        handledCount++;
        writeMessage(port.getOutbox(), MessageKind.SERVER_MESSAGE, body.readVarInt());
      }

      @Override
      public void handleConnectionChange(int nodeId, boolean isConnected) {}

      @Override
      public boolean finishCycle() {
        boolean hasRecords = handledCount > appendedCount;
        appendedCount = handledCount;
        return hasRecords;
      }
    }
  }
}
