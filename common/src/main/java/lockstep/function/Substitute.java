package lockstep.function;

import clojure.lang.ISeq;
import clojure.lang.RT;
import clojure.lang.RestFn;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Travels instead of an object that cannot, and tells a server how to create its equivalent. */
record Substitute(Kind kind, List<?> arguments) {
  /** The ordinals are part of the format. */
  enum Kind {
    FORMATTER,
    FIXED_CLOCK,
    SYSTEM_CLOCK,
    SPEC_REGISTRY,
    REFUSING_FUNCTION,
    LOGGER,
    GET_LOGGER,
    IS_LOG_ENABLED,
    WRITE_LOG
  }

  static Substitute of(Kind kind, Object... arguments) {
    return new Substitute(kind, List.of(arguments));
  }

  /** Returns what replaces the root of the Var that prints as {@code printedVar}, or null. */
  static @Nullable Substitute findForVar(String printedVar) {
    Substitute substitute = ToolsLogging.findSubstitute(printedVar);
    return substitute != null ? substitute : SpecCapture.findSubstitute(printedVar);
  }

  Object createEquivalent(LinkPolicy policy) {
    return switch (kind) {
      case FORMATTER -> Formatters.createFormatter(arguments);
      case FIXED_CLOCK -> Clock.fixed((Instant) arguments.get(0), (ZoneId) arguments.get(1));
      case SYSTEM_CLOCK -> policy.createSystemClock((ZoneId) arguments.get(0));
      case SPEC_REGISTRY ->
          new LinkedSpecRegistry(policy, (List<?>) arguments.get(0), (Map<?, ?>) arguments.get(1));
      case REFUSING_FUNCTION ->
          createFunction(
              values -> {
                throw policy.refuseCall((String) arguments.get(0));
              });
      case LOGGER -> new ToolsLogging.Logger((String) arguments.get(0), (List<?>) arguments.get(1));
      case GET_LOGGER ->
          createFunction(values -> ToolsLogging.getLogger(policy, values[0], values[1]));
      case IS_LOG_ENABLED ->
          createFunction(values -> ((ToolsLogging.Logger) values[0]).isEnabled(values[1]));
      case WRITE_LOG ->
          createFunction(
              values -> {
                policy.emitOutput(
                    CallerOutputs.createLogEntry(
                        values[0].toString(), values[1], values[2], values[3]));
                return null;
              });
    };
  }

  private static RestFn createFunction(Function<Object[], @Nullable Object> body) {
    return new RestFn() {
      @Override
      public int getRequiredArity() {
        return 0;
      }

      @Override
      protected @Nullable Object doInvoke(@Nullable Object values) {
        return body.apply(RT.seqToArray((ISeq) values));
      }
    };
  }
}
