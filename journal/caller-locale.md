# A bundle carries its caller's time zone and locale

## Problem

A function used the server's defaults. `(format "%.1f" 1.5)` returned `"1.5"` to a caller that prints `"1,5"`, and an hour of 3 became 20.

## Options

| Option | Result |
|---|---|
| A setting in each call, like `*print-length*` | Any function that uses `str` needs it, so the usual call would decode and bind it each time |
| Instrument `TimeZone.getDefault` and `Locale.getDefault` | Complete, but it changes the JDK of applications that embed a server or read a comparator, and a JDK cache could keep one caller's locale |
| A definition in the bundle, and replacements of the allowed methods | Chosen. A run writes one field, and a client compares its defaults once per call |

A call of built-in functions gets a bundle if one of them prints or belongs to `clojure.string`. A stored comparator keeps the defaults of its bundle, because an
order that depended on the reader would lose elements.

## Limits

The JDK prints a `Date` inside its own collections, records and concatenations, and parses one, with no call that we can replace. Those uses are
refused when the zones differ. A first version missed the SQL dates, whose classes have the platform loader and not the boot loader. A comparison of 90 expressions
with their local results in five zones then found `StringBuffer`, `insert`, `Objects.toString` with a default, `AtomicReference` and `AssertionError`.
Refusing `%t` whenever any argument was a long refused most Clojure calls, so `format` now converts the argument of each specifier.
