package lockstep.protocol;

import java.util.Locale;

/**
 * The default time zone and locales of the process that created a bundle.
 *
 * @param timeZoneId the id of a {@link java.util.TimeZone}
 */
public record CallerLocale(
    String timeZoneId, Locale locale, Locale formatLocale, Locale displayLocale) {}
