package lockstep.function;

import java.util.ArrayList;
import java.util.List;
import lockstep.value.CodeResolver;
import lockstep.value.RecordWriter;

/**
 * A root of a call: the layouts of the application's Clojure records, as of one moment. With them a
 * server converts a stored record to the caller's version, although it lacks the class.
 */
final class RecordLayouts {
  private final List<Class<?>> recordClasses = ApplicationClasses.listRecordClasses();
  final Bundle.RecordLayoutsDefinition definition;

  RecordLayouts(CodeResolver codeResolver) {
    List<Bundle.EncodedLayout> layouts = new ArrayList<>();
    for (Class<?> type : recordClasses) {
      try {
        if (!isCompilerRecord(type)) {
          layouts.add(
              new Bundle.EncodedLayout(
                  type.getName(), RecordWriter.encodeLayout(type, codeResolver)));
        }
      } catch (RuntimeException | LinkageError e) {
        // No value can hold an instance of this class either, and it must not fail unrelated calls.
      }
    }
    definition = new Bundle.RecordLayoutsDefinition(layouts);
  }

  /**
   * Matches the records of the compiler behind core.async's {@code go}, which most clients load.
   */
  private static boolean isCompilerRecord(Class<?> type) {
    return type.getName().startsWith("clojure.core.")
        || type.getName().startsWith("clojure.tools.");
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent() {
    return recordClasses == ApplicationClasses.listRecordClasses();
  }
}
