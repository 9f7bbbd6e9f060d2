package lockstep.function;

import java.nio.ByteBuffer;
import lockstep.wire.MalformedDataException;

/**
 * Where a bundle first encodes an object that has identity. All other occurrences refer to that.
 *
 * @param unit the index of a definition, or the bitwise complement of the index of a constant
 * @param number the object's back reference number in that unit
 */
record ObjectLocation(int unit, int number) {
  /** The size is fixed, so that a payload can be adapted to another bundle in place. */
  static final int BYTES = 2 * Integer.BYTES;

  byte[] toBytes() {
    return ByteBuffer.allocate(BYTES).putInt(unit).putInt(number).array();
  }

  static ObjectLocation fromBytes(byte[] bytes) {
    if (bytes.length != BYTES) {
      throw new MalformedDataException("an object location has " + bytes.length + " bytes");
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new ObjectLocation(buffer.getInt(), buffer.getInt());
  }
}
