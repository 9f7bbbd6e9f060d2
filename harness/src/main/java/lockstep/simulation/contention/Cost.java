package lockstep.simulation.contention;

/** What {@link CostMeter} counts at the leaders of all shards. Followers repeat the log's costs. */
enum Cost {
  CLIENT_MESSAGES("client messages"),
  LINK_MESSAGES("link messages"),
  COMMANDS("logged commands"),
  ENTRIES("log entries"),
  LOG_BYTES("log bytes");

  final String label;

  Cost(String label) {
    this.label = label;
  }
}
