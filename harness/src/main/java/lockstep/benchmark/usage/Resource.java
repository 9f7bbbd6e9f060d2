package lockstep.benchmark.usage;

import java.util.Locale;

/** A quantity that the operating system counts for a process. */
public enum Resource {
  CPU_US,
  /** The time in which threads waited for a core. */
  RUNNABLE_US,
  /** Voluntary and involuntary. */
  CONTEXT_SWITCHES,
  /** Calls of read, readv and pread, on any descriptor. Linux does not count recv. */
  READ_CALLS,
  /** Calls of write, writev and pwrite, on any descriptor. Linux does not count send. */
  WRITE_CALLS,
  /** TCP segments, including those that only acknowledge. */
  PACKETS_SENT,
  DATA_PACKETS_SENT,
  PACKETS_RECEIVED,
  /** TCP payload. */
  BYTES_SENT,
  BYTES_RECEIVED,
  DISK_BYTES_WRITTEN;

  public String getJsonName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
