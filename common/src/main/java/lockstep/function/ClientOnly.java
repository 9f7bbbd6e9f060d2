package lockstep.function;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a class whose static fields only the requests of a client use. A function that reaches one
 * of those fields is refused with that cause.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface ClientOnly {
  String REFUSAL =
      "this operation runs only in a client; call it outside ls/dosync and update functions";
}
