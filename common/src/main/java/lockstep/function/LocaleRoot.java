package lockstep.function;

import java.util.Locale;
import java.util.Set;
import java.util.TimeZone;
import lockstep.protocol.CallerLocale;

/** A root of a call: the default time zone and locales of this process, as of one moment. */
final class LocaleRoot {
  /** The built-in functions that depend on a default, besides those that print. */
  private static final Set<String> CASE_FUNCTIONS =
      Set.of("clojure.string/capitalize", "clojure.string/lower-case", "clojure.string/upper-case");

  private static volatile LocaleRoot latest = new LocaleRoot(readDefaults());

  private final CallerLocale defaults;

  private LocaleRoot(CallerLocale defaults) {
    this.defaults = defaults;
  }

  /** Returns the same object until a default changes, so that calls share their bundle. */
  static LocaleRoot getCurrent() {
    LocaleRoot root = latest;
    CallerLocale current = readDefaults();
    if (!root.defaults.equals(current)) {
      root = new LocaleRoot(current);
      latest = root;
    }
    return root;
  }

  static boolean isCaseFunction(String qualifiedName) {
    return CASE_FUNCTIONS.contains(qualifiedName);
  }

  private static CallerLocale readDefaults() {
    return new CallerLocale(
        TimeZone.getDefault().getID(),
        Locale.getDefault(),
        Locale.getDefault(Locale.Category.FORMAT),
        Locale.getDefault(Locale.Category.DISPLAY));
  }

  Bundle.LocaleDefinition createDefinition() {
    return new Bundle.LocaleDefinition(
        defaults.timeZoneId(),
        defaults.locale().toLanguageTag(),
        defaults.formatLocale().toLanguageTag(),
        defaults.displayLocale().toLanguageTag());
  }
}
