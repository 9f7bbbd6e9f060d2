package lockstep.shard.link;

import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * The state of a key, as it travels between its home and a pool.
 *
 * @param object null if the key has no object
 * @param bundle the code of the object's validator, unless the receiver has it
 * @param lag the writes since the receiver's copy that no {@link LinkCommand.Mirror} has carried
 */
public record KeyImage(
    @Nullable StoredObject object, LinkCommand.@Nullable Bundle bundle, Lag lag) {
  /** What the home's copy of a moved key lacks. */
  public enum Lag {
    NONE,
    WRITES,
    /** The writes include a deletion, which ends the watches of the copy. */
    DELETION
  }
}
