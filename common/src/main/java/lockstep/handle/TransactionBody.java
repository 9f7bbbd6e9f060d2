package lockstep.handle;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** The code of a transaction, which runs on a server and has no effects except through handles. */
@FunctionalInterface
public interface TransactionBody<R extends @Nullable Object> extends Serializable {
  R run();
}
