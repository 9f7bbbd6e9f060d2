package lockstep.sandbox.guard;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a static method that runs before each call of {@code methods} on {@code owners}. It applies
 * to the overloads whose operands, receiver first, start with its parameters. A parameter of a
 * reference type also matches its subtypes.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@interface Precheck {
  /** An owner that stands for each allowed type that a decoded Java collection or map can have. */
  String ANY_COLLECTION = "java.util.*";

  /** Binary class names, as call sites name them. */
  String[] owners();

  /** Method names, with {@code <init>} for constructors. */
  String[] methods();

  /** Whether it omits the overloads that have further operands. */
  boolean isExactArity() default false;
}
