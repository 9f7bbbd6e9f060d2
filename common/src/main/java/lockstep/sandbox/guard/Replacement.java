package lockstep.sandbox.guard;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a static method that is called instead of the overload of {@code method} on {@code owners}
 * whose operands, receiver first, are exactly its parameters.
 *
 * <p>A constructor cannot be replaced. For {@code <init>}, the marked method has no parameter, and
 * its result is passed to the constructor of one argument instead of calling the one of none.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@interface Replacement {
  /** Binary class names, as call sites name them. */
  String[] owners();

  String method();
}
