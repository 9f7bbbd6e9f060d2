package lockstep.value;

import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Supplies the application code that values refer to: record classes and comparators. */
public interface CodeResolver {
  /**
   * Returns the application class {@code name} without initializing it, or null if it is absent.
   */
  @Nullable Class<?> findClass(String name);

  /**
   * Is called before a stored value of the absent class {@code name} is decoded as a substitute
   * that does not behave as that class does.
   *
   * @throws MissingClassError if the class may still be supplied
   */
  default void requestClass(String name) {}

  /**
   * Returns the class that values of {@code sourceType}, a class of {@code source} that this
   * resolver lacks, have in this resolver's code. Returns null if they decode as without their
   * class.
   */
  default @Nullable Class<?> selectForeignClass(Class<?> sourceType, ValueCodec source) {
    return sourceType;
  }

  /** Returns the version of the absent record class {@code name} that the code expects, or null. */
  default @Nullable RecordLayout findRecordLayout(String name) {
    return null;
  }

  /** Returns a constant of the application enum {@code typeName}, or null if it is absent. */
  default @Nullable Object findEnumConstant(String typeName, String name) {
    return Reflection.findEnum(findClass(typeName), name);
  }

  /**
   * Returns the identity map in which this thread's run keeps each {@link StoredVersion}, or null
   * outside a sandbox.
   */
  default @Nullable Map<Object, Object> findStoredVersions() {
    return null;
  }

  /** Returns a count that grows whenever this thread's run uses the clock or random numbers. */
  default long countClockAndRandomReads() {
    return 0;
  }

  /**
   * Returns a self-contained encoding of {@code comparator}, including its code and the dynamic
   * bindings that the order of {@code keys} needs.
   */
  byte[] encodeComparator(Comparator<?> comparator, Iterable<?> keys);

  /** Returns whether the decoded values are only printed, so that no missing code is an error. */
  default boolean isForPrinting() {
    return false;
  }

  /** Loads the result of {@link #encodeComparator}. */
  Comparator<?> decodeComparator(byte[] encoded, HandleResolver handleResolver);
}
