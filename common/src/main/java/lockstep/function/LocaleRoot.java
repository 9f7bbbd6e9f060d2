package lockstep.function;

import java.util.Locale;
import java.util.TimeZone;
import lockstep.protocol.CallerLocale;

/** A root of a call: the default time zone and locales of this process, as of one moment. */
final class LocaleRoot {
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
