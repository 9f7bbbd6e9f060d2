package lockstep.benchmark.dispatch;

import java.util.Arrays;

/**
 * Estimates how far the machines' clocks differ, from the tasks that they send each other.
 *
 * <p>The shortest observed delay from machine A to machine B is the true shortest delay plus B's
 * offset from A; in the other direction it is minus that offset. As in NTP, half the difference is
 * the offset if the true shortest delays are equal. An error adds to one direction what it takes
 * from the other. Each window has its own estimate, so that drift does not accumulate.
 */
final class ClockOffsets {
  private static final long WINDOW_MICROS = 5_000_000;
  private static final long NO_SAMPLE = Long.MAX_VALUE;

  /** The shortest delay by window, sender and receiver. */
  private final long[][][] minDelayMicros;

  ClockOffsets(int machineCount, long durationMicros) {
    int windowCount = (int) Math.max(1, durationMicros / WINDOW_MICROS);
    minDelayMicros = new long[windowCount][machineCount][machineCount];
    for (long[][] window : minDelayMicros) {
      for (long[] delays : window) {
        Arrays.fill(delays, NO_SAMPLE);
      }
    }
  }

  /** Adds a task; each time is on the clock of the machine that observed it. */
  void addSample(int sender, long sentMicros, int receiver, long receivedMicros) {
    long[] delays = minDelayMicros[getWindow(sentMicros)][sender];
    delays[receiver] = Math.min(delays[receiver], receivedMicros - sentMicros);
  }

  /** Returns how far the receiver's clock was ahead at {@code sentMicros}, or 0 with no sample. */
  long getOffsetMicros(int sender, long sentMicros, int receiver) {
    for (int window = getWindow(sentMicros); window >= 0; window--) {
      long forwardMicros = minDelayMicros[window][sender][receiver];
      long backwardMicros = minDelayMicros[window][receiver][sender];
      if (forwardMicros != NO_SAMPLE && backwardMicros != NO_SAMPLE) {
        return (forwardMicros - backwardMicros) / 2;
      }
    }
    return 0;
  }

  private int getWindow(long timeMicros) {
    return (int) Math.max(0, Math.min(timeMicros / WINDOW_MICROS, minDelayMicros.length - 1));
  }
}
