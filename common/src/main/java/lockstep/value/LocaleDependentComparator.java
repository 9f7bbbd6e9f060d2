package lockstep.value;

import java.util.Comparator;

/**
 * A stored comparator that may lack a time zone and a locale, as those of release 0.3 and the
 * compositions of built-in functions do. It may then have sorted its keys with other defaults.
 */
public interface LocaleDependentComparator extends Comparator<Object> {
  /** Returns whether a comparison has read a default that was not stored with the comparator. */
  boolean hasReadDefaults();

  /** Returns the exception or error that refuses a comparison. */
  Throwable createRefusal(String message);
}
