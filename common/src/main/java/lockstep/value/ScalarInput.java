package lockstep.value;

import lockstep.wire.WireReader;

/** The part of a reader from which a {@link ScalarType} decodes its content. */
interface ScalarInput {
  WireReader getInput();

  /** Reads a value that must be a string. */
  String readString();

  default long readSignedLong() {
    long zigzag = getInput().readVarLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }
}
