package lockstep.function;

import lockstep.value.ValueReader;

/** The value tags that only calls and bundles use. The numbers are part of the format. */
final class CodeTags {
  static final int DEFINITION = ValueReader.FIRST_EXTENSION_TAG + 6;
  static final int INSTANCE = DEFINITION + 1;
  static final int BACK_REFERENCE = DEFINITION + 2;
  static final int BUILT_IN_FUNCTION = DEFINITION + 3;
  static final int BUILT_IN_VAR = DEFINITION + 4;
  static final int BUILT_IN_CLASS = DEFINITION + 5;
  static final int STORE = DEFINITION + 6;
  static final int DELAY = DEFINITION + 7;

  // These occur only as the content of a bundle's constants and definitions.
  static final int KEYWORD_LOOKUP = DEFINITION + 8;
  static final int SENTINEL = DEFINITION + 9;
  static final int PROTOCOL_METHOD = DEFINITION + 10;
  static final int MULTIMETHOD = DEFINITION + 11;
  static final int HIERARCHY_FUNCTION = DEFINITION + 12;
  static final int ENUM_CONSTANT = DEFINITION + 13;

  // These occur wherever a function can.
  static final int COMBINATOR = DEFINITION + 14;
  static final int MEMOIZED_FUNCTION = DEFINITION + 15;

  /**
   * An object that identifies a delivery: twice its {@link MarkedValue#index}, plus 1 for a {@link
   * lockstep.handle.DeliveryHandle}, and then the delivered value. It gets a {@link
   * #BACK_REFERENCE} number once it is complete.
   */
  static final int MARKED_VALUE = DEFINITION - 3;

  static final int SUBSTITUTE = DEFINITION - 2;

  /** Precedes an object that gets a {@link #BACK_REFERENCE} number once it is complete. */
  static final int NUMBERED_OBJECT = DEFINITION - 4;

  /** An object inside the bundle's data, by its {@link ObjectLocation}. */
  static final int BUNDLE_OBJECT = DEFINITION - 5;

  /** As {@link #INSTANCE}, but a new object although its class has no fields. */
  static final int DISTINCT_INSTANCE = DEFINITION - 6;

  private CodeTags() {}
}
