package lockstep.value;

import lockstep.wire.MalformedDataException;

/** A stored map or set cannot be decoded with the reader's version of the record in its keys. */
public final class IncompatibleRecordException extends MalformedDataException {
  private static final long serialVersionUID = 1;

  private IncompatibleRecordException(String cause) {
    super(
        "cannot decode a map or a set: "
            + cause
            + ", so a lookup could give a wrong answer. Use the version of the class that stored"
            + " the value to key it by an id instead");
  }

  static IncompatibleRecordException forUnheldField(String recordName) {
    return new IncompatibleRecordException(
        "this version of the record " + recordName + " cannot hold the stored fields of a key");
  }

  static IncompatibleRecordException forMergedKeys() {
    return new IncompatibleRecordException(
        "two of its keys are equal in this version of their record class");
  }
}
