package lockstep.client.core;

import lockstep.protocol.ScanCursor;

/** Identifies a page of a scan of one shard. {@code prefix} is UTF-8. */
@SuppressWarnings("ArrayRecordComponent")
public record PageRequest(int shard, byte[] prefix, boolean includesValues, ScanCursor cursor) {
  public PageRequest withCursor(ScanCursor nextCursor) {
    return new PageRequest(shard, prefix, includesValues, nextCursor);
  }
}
