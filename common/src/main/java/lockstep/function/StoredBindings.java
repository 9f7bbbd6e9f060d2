package lockstep.function;

import clojure.lang.Associative;
import clojure.lang.IMapEntry;
import clojure.lang.ISeq;
import clojure.lang.RT;
import clojure.lang.Var;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The dynamic bindings that a stored function of one bundle keeps from when it was stored. */
public final class StoredBindings {
  private final LinkedCode code;

  StoredBindings(LinkedCode code) {
    this.code = code;
  }

  /** Returns this thread's bindings that {@code function} can read, or null if there is none. */
  public @Nullable Associative captureBindings(Object function) {
    Associative bindings = captureBindings();
    Set<Var> readableVars = null;
    for (ISeq rest = RT.keys(bindings); rest != null; rest = rest.next()) {
      if (code.hasDefinition(rest.first())) {
        if (readableVars == null) {
          readableVars = code.getReachableVars().findDynamicVars(function);
        }
        if (!readableVars.contains(rest.first())) {
          bindings = (Associative) RT.dissoc(bindings, rest.first());
        }
      }
    }
    return bindings;
  }

  /** Returns this thread's bindings that the bundle's code can read, or null if there is none. */
  private @Nullable Associative captureBindings() {
    Associative bindings = null;
    for (ISeq rest = RT.seq(Var.getThreadBindings()); rest != null; rest = rest.next()) {
      IMapEntry binding = (IMapEntry) rest.first();
      if (code.hasDefinition(binding.key()) || findSettingIndex(binding.key()) >= 0) {
        bindings = RT.assoc(bindings, binding.key(), binding.val());
      }
    }
    return bindings;
  }

  /**
   * Returns the bindings to push so that the bundle's code sees {@code stored} instead of this
   * thread's, or null if it already does. The extension table of the running call stays, because it
   * covers the classes of that call's values, and gets the stored functions that it lacks.
   */
  public @Nullable Associative findOverrides(@Nullable Associative stored) {
    Associative expected = stored;
    for (ISeq rest = RT.keys(captureBindings()); rest != null; rest = rest.next()) {
      Var var = (Var) rest.first();
      expected = RT.assoc(expected, var, RT.get(stored, var, var.getRawRoot()));
    }
    Associative overrides = null;
    for (ISeq rest = RT.seq(expected); rest != null; rest = rest.next()) {
      IMapEntry binding = (IMapEntry) rest.first();
      Var var = (Var) binding.key();
      Object value =
          var.equals(BuiltIns.EXTENSION_TABLE) && var.deref() instanceof Var callerTable
              ? ExtensionPoints.mergeTables(callerTable, (Var) binding.val())
              : binding.val();
      if (var.deref() != value) {
        overrides = RT.assoc(overrides, var, value);
      }
    }
    return overrides;
  }

  /** Returns whether {@code bindings} has a Var of the application, and not only settings. */
  public static boolean hasApplicationVar(Associative bindings) {
    return Arrays.stream(RT.toArray(RT.keys(bindings))).anyMatch(var -> findSettingIndex(var) < 0);
  }

  /** Writes {@code bindings} as {@link FunctionReader#readCall} reads them, with their end. */
  static void writeBindings(FunctionWriter writer, @Nullable Associative bindings) {
    for (ISeq rest = RT.seq(bindings); rest != null; rest = rest.next()) {
      IMapEntry binding = (IMapEntry) rest.first();
      long settingIndex = findSettingIndex(binding.key());
      writer.writeValue(settingIndex < 0 ? binding.key() : (Object) settingIndex);
      writer.writeValue(binding.val());
    }
    writer.writeValue(null);
  }

  private static int findSettingIndex(Object var) {
    int index = BuiltIns.SETTINGS.size() - 1;
    while (index >= 0 && !BuiltIns.SETTINGS.get(index).var().equals(var)) {
      index--;
    }
    return index;
  }
}
