package lockstep.peers.postgres;

import lockstep.peers.run.RunSettings;

/** The number of connections that run a workload's procedure, and its operations per call. */
record Tuning(int connectionCount, int batchSize) {
  /** Applies the command line's overrides. A batch size of 1 is never overridden. */
  Tuning applyOverrides(RunSettings.Postgres settings) {
    return new Tuning(
        settings.connectionCount() == 0 ? connectionCount : settings.connectionCount(),
        settings.batchSize() == 0 || batchSize == 1 ? batchSize : settings.batchSize());
  }
}
