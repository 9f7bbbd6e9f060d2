package lockstep.benchmark.floor;

/** The messages of the dispatch job, with the size of their payload. */
enum MessageType {
  PEER_HELLO(0),
  CLIENT_HELLO(0),
  /** Tells a server the number of clients, in the message's id. */
  CONFIGURE(0),
  /** The server with the index in the message's id is connected to all its peers. */
  CONFIGURE_REPLY(0),
  PUT(330),
  PUT_REPLY(0),
  DELIVERY(330),
  READ(20),
  READ_REPLY(380),
  TRANSACTION(380),
  TRANSACTION_REPLY(40),
  SWAP(30),
  SWAP_REPLY(0),
  PROPOSE(30),
  VALUES(200),
  APPLY(50),
  /** Its payload is the size of the log entry. */
  APPEND(0),
  APPEND_REPLY(0);

  final int payloadBytes;

  MessageType(int payloadBytes) {
    this.payloadBytes = payloadBytes;
  }
}
