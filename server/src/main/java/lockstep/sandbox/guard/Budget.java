package lockstep.sandbox.guard;

/** The resources that one metered run may use if its input is small. */
public record Budget(long maxSteps, long maxCpuMillis, long maxAllocatedBytes) {}
