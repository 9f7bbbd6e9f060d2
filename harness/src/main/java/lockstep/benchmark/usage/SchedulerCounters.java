package lockstep.benchmark.usage;

/**
 * The cumulative counts in a thread's {@code schedstat}.
 *
 * @param runnableNanos the time in which the thread waited for a core
 * @param timesliceCount how often it was switched onto a core
 */
record SchedulerCounters(long runningNanos, long runnableNanos, long timesliceCount) {
  static SchedulerCounters parse(String line) {
    String[] fields = line.split(" ", -1);
    return new SchedulerCounters(
        Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
  }
}
