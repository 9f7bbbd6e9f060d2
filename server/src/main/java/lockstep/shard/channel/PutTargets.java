package lockstep.shard.channel;

import lockstep.protocol.ObjectName;

/** The targets of puts that are no channels: the keys of topics. */
public interface PutTargets {
  PutTargets NONE =
      new PutTargets() {
        @Override
        public long findTargetId(ObjectName name) {
          return 0;
        }

        @Override
        public void putValue(ObjectName name, long targetId, byte[] value) {}
      };

  /** Returns what distinguishes the target from earlier ones of its name, or 0 if it is absent. */
  long findTargetId(ObjectName name);

  /** Appends {@code value}, unless target {@code targetId} has been deleted. */
  void putValue(ObjectName name, long targetId, byte[] value);

  /** Reports that a transaction has acknowledged a value of {@code channel} after its deletion. */
  default void handleLateAcknowledgement(ObjectName channel) {}
}
