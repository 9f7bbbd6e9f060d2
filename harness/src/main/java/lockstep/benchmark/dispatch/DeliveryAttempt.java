package lockstep.benchmark.dispatch;

/**
 * What a worker recorded about one delivery of a task.
 *
 * @param startEpochMicros when the handler started, on the worker's clock
 * @param durations valid if {@code isAcknowledged}
 * @param driverVersion the driver's version that the task produced, or 0 if unknown or none
 * @param hasBookedDriver whether the driver held the task's parcel at {@code driverVersion}
 * @param isRefused whether the handler ended in an operation that was reported as not applied
 */
public record DeliveryAttempt(
    int taskId,
    long startEpochMicros,
    boolean isAcknowledged,
    Durations durations,
    int driverVersion,
    boolean hasBookedDriver,
    boolean isCounterSwapSent,
    boolean isCounterSwapAcknowledged,
    boolean isRefused) {
  /**
   * The durations of a handler's steps.
   *
   * @param totalMicros from the start to the acknowledgement
   * @param sleepMicros the deliberate delay, which is the first step
   * @param readMicros the read of the parcel, which is the second
   * @param counterSwapMicros after the acknowledgement; valid if {@code isCounterSwapAcknowledged}
   */
  public record Durations(int totalMicros, int sleepMicros, int readMicros, int counterSwapMicros) {
    public static final Durations UNKNOWN = new Durations(0, 0, 0, 0);

    int getTransactionMicros() {
      return totalMicros - sleepMicros - readMicros;
    }
  }
}
