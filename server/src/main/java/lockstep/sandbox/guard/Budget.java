package lockstep.sandbox.guard;

/** The resources that one metered run may use. */
public record Budget(long maxSteps, long maxCpuMillis, long maxAllocatedBytes) {}
