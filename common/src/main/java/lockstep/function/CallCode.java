package lockstep.function;

import clojure.lang.Var;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link CallEncoder#addRequestedClasses} needs to know about an encoded call. */
public final class CallCode {
  /** The classes, Vars and other definitions that the payload names, in order. */
  final List<Object> roots;

  final @Nullable CapturedBundle bundle;

  /** The Vars whose bindings the payload holds. */
  final List<Var> boundVars;

  /** Whether the payload holds the caller's {@link BuiltIns#SETTINGS}. */
  final boolean hasSettings;

  final boolean namesPrintingFunction;

  final List<BundleReference> references;

  CallCode(
      List<Object> roots,
      @Nullable CapturedBundle bundle,
      List<Var> boundVars,
      boolean hasSettings,
      boolean namesPrintingFunction,
      List<BundleReference> references) {
    this.references = references;
    this.roots = roots;
    this.bundle = bundle;
    this.boundVars = boundVars;
    this.hasSettings = hasSettings;
    this.namesPrintingFunction = namesPrintingFunction;
  }
}
