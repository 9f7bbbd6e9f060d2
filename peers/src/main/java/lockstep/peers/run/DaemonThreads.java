package lockstep.peers.run;

/** Starts threads that end with the process. */
public final class DaemonThreads {
  /** The work of one thread. */
  public interface Task {
    void run() throws Exception;
  }

  private DaemonThreads() {}

  public static void start(String name, Task task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (Exception e) {
                System.err.println("thread " + name + " ended: " + e);
              }
            },
            name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Halts this JVM when its standard input closes, which happens when its parent exits. */
  public static void haltWithParent() {
    start(
        "parent-monitor",
        () -> {
          System.in.readAllBytes();
          Runtime.getRuntime().halt(0);
        });
  }
}
