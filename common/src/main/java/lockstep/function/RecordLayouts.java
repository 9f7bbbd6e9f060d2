package lockstep.function;

import java.util.Arrays;
import java.util.List;
import lockstep.value.CodeResolver;
import lockstep.value.RecordLayout;

/**
 * A root of a call: the layouts of the application's Clojure records, as of one moment. With them a
 * server converts a stored record to the caller's version, although it lacks the class.
 */
final class RecordLayouts {
  private final List<Class<?>> recordClasses = ApplicationClasses.listRecordClasses();
  final Bundle.RecordLayoutsDefinition definition;

  RecordLayouts(CodeResolver codeResolver) {
    definition =
        new Bundle.RecordLayoutsDefinition(
            recordClasses.stream()
                .filter(RecordLayouts::isStorable)
                .map(
                    type ->
                        new Bundle.EncodedLayout(
                            type.getName(), RecordLayout.encodeLayout(type, codeResolver)))
                .toList());
  }

  /**
   * Excludes the records of the compiler behind core.async's {@code go}, which most clients load.
   */
  private static boolean isStorable(Class<?> type) {
    return !type.getName().startsWith("clojure.core.")
        && !type.getName().startsWith("clojure.tools.")
        && Arrays.stream(type.getFields()).anyMatch(field -> field.getName().equals("__extmap"));
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent() {
    return recordClasses == ApplicationClasses.listRecordClasses();
  }
}
