package lockstep.protocol;

import java.util.List;

/**
 * The seed that the runs of a call have drawn, and their clock samples in nanoseconds since the
 * epoch. It travels with the call between shards, so that a further run repeats them anywhere.
 */
public record RecordedValues(long highSeedBits, long lowSeedBits, List<Long> clockSamples) {}
