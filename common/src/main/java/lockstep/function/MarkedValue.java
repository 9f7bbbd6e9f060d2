package lockstep.function;

/**
 * The decoded copy of an object that identifies a delivery.
 *
 * @param index the position of the original in {@link CapturedCall#markedValues} or {@link
 *     CapturedCall#bundledMarkedValues}
 */
public record MarkedValue(int index, Object object) {}
