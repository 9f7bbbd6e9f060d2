package lockstep.benchmark.usage;

import java.util.Locale;

/** What a thread does at an instant. The activities exclude each other. */
public enum ThreadActivity {
  /** Running in user mode, which includes spinning. */
  COMPUTING,
  /** Running in the kernel: for sockets, for files, and to sleep and to wake threads. */
  KERNEL,
  /** Waiting for a core. */
  RUNNABLE,
  /** Blocked until storage answers. */
  DISK_WAIT,
  /** Blocked on anything else: an empty queue, a socket, a lock, the collector or SIGSTOP. */
  BLOCKED;

  boolean isRunning() {
    return compareTo(RUNNABLE) < 0;
  }

  String getJsonName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
