package lockstep.exchange;

/** Outboxes for the tests of other packages. */
public final class TestOutboxes {
  private TestOutboxes() {}

  /** Returns an outbox that has no connection, and so discards each envelope. */
  public static Outbox createUnconnected() {
    return new Outbox(() -> {});
  }
}
