package lockstep.sandbox;

import static lockstep.sandbox.SandboxFixture.encodeSwap;
import static lockstep.sandbox.SandboxFixture.getFailure;
import static lockstep.sandbox.SandboxFixture.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import java.util.Date;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.Supplier;
import lockstep.evaluation.Evaluation;
import lockstep.function.CapturedCall;
import lockstep.handle.Procedure;
import lockstep.handle.UpdateFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Encodes each call with other defaults than those with which this JVM then evaluates it. */
@Isolated
@SuppressWarnings("JavaUtilDate")
class CallerLocaleTest {
  private static final Date DATE = new Date(1_700_000_000_123L);

  private final SandboxFixture sandbox = new SandboxFixture(SandboxFixture.UNTIMED_LIMITS);

  private static <T> T callAsClient(Supplier<T> action) {
    return callInZone("Asia/Kathmandu", action);
  }

  private static <T> T callInZone(String zoneId, Supplier<T> action) {
    TimeZone zone = TimeZone.getDefault();
    Locale locale = Locale.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone(zoneId));
    Locale.setDefault(Locale.forLanguageTag("tr-TR"));
    try {
      return action.get();
    } finally {
      TimeZone.setDefault(zone);
      Locale.setDefault(locale);
    }
  }

  private static IFn compile(String source) {
    return (IFn)
        Clojure.var("clojure.core", "load-string")
            .invoke(
                "(ns localized (:require [clojure.string :as string]) (:import (java.sql Time Timestamp)"
                    + " (java.time LocalDate LocalDateTime LocalTime ZonedDateTime ZoneId) (java.util Date)"
                    + " (java.time.format DateTimeFormatter DateTimeFormatterBuilder DecimalStyle FormatStyle)))"
                    + source);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "str",
        "string/upper-case",
        "(fn [_] (string/lower-case \"TITLE\"))",
        "(fn [_] (.toUpperCase (identity \"title\")))",
        "#(format \"%.1f %s\" 1.5 %)",
        "#(.toString (identity %))",
        "#(.toString ^Date %)",
        "#(format \"%tH\" %)",
        "#(format \"%1$tH %01$d\" (inst-ms %))",
        "#(format \"%d%% %-30s %<tc %<h %3$tY %1$,05d%n\" 5 % LocalDate/EPOCH)",
        "#(str (.append (StringBuffer.) ^Object %))",
        "#(str (.insert (StringBuffer.) 0 ^Object %))",
        "#(str (.insert (StringBuilder.) 0 ^Object %))",
        "#(java.util.Objects/toString % \"none\")",
        "#(str (.atZone (.toInstant ^Date %) (ZoneId/systemDefault)))",
        "(fn [_] (.getZone (ZonedDateTime/now)))",
        "(fn [_] (.format (DateTimeFormatter/ofPattern \"MMMM\") LocalDate/EPOCH))",
        "(fn [_] (.format (DateTimeFormatter/ofLocalizedDate FormatStyle/LONG) LocalDate/EPOCH))",
        "(fn [_] (.getLocale (.toFormatter (DateTimeFormatterBuilder.))))",
        "(fn [_] (.getDecimalSeparator (DecimalStyle/ofDefaultLocale)))",
        "(fn [_] (.getSymbol (java.util.Currency/getInstance \"TRY\")))",
        "#(let [millis (inst-ms %)] (str (Timestamp. millis) (Time. millis) (java.sql.Date. millis)))",
        "#(.toLocalDateTime (Timestamp. (inst-ms %)))",
        "#(vector (.toLocalTime (Time. (inst-ms %))) (.toLocalDate (java.sql.Date. (inst-ms %))))",
        "(fn [_] (inst-ms (Timestamp/valueOf (LocalDateTime/of 1500 3 1 2 3 4 5000000))))",
        "(fn [_] (mapv inst-ms [(Time/valueOf LocalTime/NOON) (java.sql.Date/valueOf LocalDate/EPOCH)]))"
      })
  void functionReturnsWhatItReturnsInItsCaller(String source) {
    IFn function = compile(source);
    CapturedCall call = callAsClient(() -> encodeSwap(function));
    assertThat(getResult(sandbox.evaluate(call, DATE)))
        .isEqualTo(callAsClient(() -> function.invoke(DATE.clone())))
        .isNotEqualTo(function.invoke(DATE.clone()));
    assertThat(getResult(sandbox.evaluate(encodeSwap(function), DATE)))
        .isEqualTo(function.invoke(DATE.clone()));
  }

  @Test
  void stringFunctionThatConvertsItsArgumentUsesTheCallersZone() {
    Object[] values =
        Procedure.SWAP.toCallValues(
            SandboxFixture.ATOM, new Object[] {compile("string/includes?"), "NPT"});
    CapturedCall call = callAsClient(() -> SandboxFixture.ENCODER.encode(values));
    assertThat(getResult(sandbox.evaluate(call, DATE))).isEqualTo(true);
  }

  @Test
  void zoneWithAShortIdKeepsItsName() {
    CapturedCall call = callInZone("EST", () -> encodeSwap(compile("str")));
    assertThat(getResult(sandbox.evaluate(call, DATE)))
        .isEqualTo(callInZone("EST", () -> DATE.clone().toString()));
  }

  private void assertRefusedOnlyInAnotherZone(Object function) {
    CapturedCall call = callAsClient(() -> encodeSwap(function));
    assertThat(getFailure(sandbox.evaluate(call, DATE)).message()).contains("Asia/Kathmandu");
    assertThat(getResult(sandbox.evaluate(encodeSwap(function), DATE))).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(fn [_] (Date. 124 0 1))",
        "(fn [_] (Timestamp/valueOf \"2024-01-01 00:00:00\"))",
        "#(str (java.util.concurrent.atomic.AtomicReference. %))",
        "#(ex-message (AssertionError. ^Object %))",
        "#(str (java.util.Optional/of %))",
        "#(format \"%s\" (java.util.ArrayList. [%]))"
      })
  void operationThatOnlyTheJdkCanPerformIsRefused(String source) {
    assertRefusedOnlyInAnotherZone(compile(source));
  }

  record Scan(Object time) {}

  @Test
  void javaCodeThatPrintsADateInsideTheJdkIsRefused() {
    assertRefusedOnlyInAnotherZone((UpdateFunction<Object>) date -> new Scan(date).toString());
  }

  @Test
  void concatenationNeverUsesTheZoneOfTheServer() {
    UpdateFunction<Object> function = date -> "at " + date;
    Evaluation evaluation = sandbox.evaluate(callAsClient(() -> encodeSwap(function)), DATE);
    // Only some releases of javac convert the operands first.
    assertThat(
            evaluation instanceof Evaluation.Failed failed
                ? failed.failure().message()
                : (String) getResult(evaluation))
        .containsAnyOf("Asia/Kathmandu", "NPT");
  }
}
