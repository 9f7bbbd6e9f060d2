package lockstep.client.core;

import lockstep.protocol.ClientMessage;
import lockstep.protocol.ScanCursor;

/**
 * Identifies a page of a scan of one shard.
 *
 * @param prefix in UTF-8
 * @param cutId see {@link ClientMessage.Query#cutId}
 */
@SuppressWarnings("ArrayRecordComponent")
public record PageRequest(
    int shard, byte[] prefix, boolean includesValues, ScanCursor cursor, long cutId) {
  public PageRequest(int shard, byte[] prefix, boolean includesValues, ScanCursor cursor) {
    this(shard, prefix, includesValues, cursor, ClientMessage.Query.NO_CUT);
  }

  public PageRequest withCursor(ScanCursor nextCursor) {
    return new PageRequest(shard, prefix, includesValues, nextCursor, cutId);
  }

  public PageRequest withCut(long newCutId) {
    return new PageRequest(shard, prefix, includesValues, cursor, newCutId);
  }
}
