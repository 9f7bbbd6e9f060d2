package lockstep.sandbox.runtime;

import clojure.lang.APersistentMap;
import clojure.lang.Associative;
import clojure.lang.ILookup;
import clojure.lang.IPersistentCollection;
import clojure.lang.IPersistentMap;
import clojure.lang.Seqable;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@code instanceof} and casts in Clojure's own classes, for the interfaces through which
 * they use maps. Before JDK 23, a class remembers only the last interface that it was tested for
 * (JDK-8180450). So each change between {@code get} and {@code assoc} would search the interfaces
 * of the map's class, and write a field that all threads read. A test for a class does neither.
 * {@code Instrumenter} finds the methods by name.
 */
public final class MapTypeTests {
  private MapTypeTests() {}

  public static boolean isAssociative(@Nullable Object value) {
    return value instanceof APersistentMap || value instanceof Associative;
  }

  public static @Nullable Associative castToAssociative(@Nullable Object value) {
    return value instanceof APersistentMap map ? map : (Associative) value;
  }

  public static boolean isILookup(@Nullable Object value) {
    return value instanceof APersistentMap || value instanceof ILookup;
  }

  public static @Nullable ILookup castToILookup(@Nullable Object value) {
    return value instanceof APersistentMap map ? map : (ILookup) value;
  }

  public static boolean isIPersistentCollection(@Nullable Object value) {
    return value instanceof APersistentMap || value instanceof IPersistentCollection;
  }

  public static @Nullable IPersistentCollection castToIPersistentCollection(
      @Nullable Object value) {
    return value instanceof APersistentMap map ? map : (IPersistentCollection) value;
  }

  public static boolean isIPersistentMap(@Nullable Object value) {
    return value instanceof APersistentMap || value instanceof IPersistentMap;
  }

  public static @Nullable IPersistentMap castToIPersistentMap(@Nullable Object value) {
    return value instanceof APersistentMap map ? map : (IPersistentMap) value;
  }

  public static boolean isSeqable(@Nullable Object value) {
    return value instanceof APersistentMap || value instanceof Seqable;
  }

  public static @Nullable Seqable castToSeqable(@Nullable Object value) {
    return value instanceof APersistentMap map ? map : (Seqable) value;
  }
}
