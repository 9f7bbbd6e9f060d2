package lockstep.value;

import lockstep.wire.MalformedDataException;

/** The reader's version of a record class cannot represent the keys of a stored map or set. */
public final class IncompatibleRecordException extends MalformedDataException {
  private static final long serialVersionUID = 1;

  private IncompatibleRecordException(String message) {
    super(message);
  }

  private static IncompatibleRecordException forDecoding(String cause) {
    return new IncompatibleRecordException(
        "cannot decode a map or a set: "
            + cause
            + ", so a lookup could give a wrong answer. Use the version of the class that stored"
            + " the value to key it by an id instead");
  }

  static IncompatibleRecordException forUnusableKey() {
    return new IncompatibleRecordException(
        "cannot read a map or a set that release 0.3 or earlier stored: this version of a record"
            + " class would change, merge or not hold the keys of that value. The collection is a"
            + " java.util.function.Supplier of its entries or elements, with each record in a key"
            + " as a map of its fields. Create a collection with new keys from those");
  }

  static IncompatibleRecordException forUnheldField(String recordName) {
    return forDecoding(
        "this version of the record " + recordName + " cannot hold the stored fields of a key");
  }

  static IncompatibleRecordException forMergedKeys() {
    return forDecoding("two of its keys are equal in this version of their record class");
  }
}
