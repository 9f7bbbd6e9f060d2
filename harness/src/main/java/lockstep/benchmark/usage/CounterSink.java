package lockstep.benchmark.usage;

/** Receives the cumulative counts of processes, threads and sockets. */
interface CounterSink {
  void accept(Resource resource, long ownerId, long value);
}
