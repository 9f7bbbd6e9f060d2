package lockstep.benchmark.dispatch;

/**
 * What a worker recorded about one delivery of a task.
 *
 * @param startEpochMicros when the handler started, on the worker's clock
 * @param durationMicros from the start to the acknowledgement; valid if {@code isAcknowledged}
 * @param sleepMicros the deliberate part of {@code durationMicros}
 * @param driverVersion the driver's version that the task produced, or 0 if unknown or none
 * @param hasBookedDriver whether the driver held the task's parcel at {@code driverVersion}
 * @param isRefused whether the handler ended in an operation that was reported as not applied
 */
public record DeliveryAttempt(
    int taskId,
    long startEpochMicros,
    boolean isAcknowledged,
    int durationMicros,
    int sleepMicros,
    int driverVersion,
    boolean hasBookedDriver,
    boolean isCounterSwapSent,
    boolean isCounterSwapAcknowledged,
    boolean isRefused) {}
