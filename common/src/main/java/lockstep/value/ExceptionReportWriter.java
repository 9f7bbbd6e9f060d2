package lockstep.value;

import clojure.lang.IMapEntry;
import clojure.lang.IPersistentMap;
import clojure.lang.ISeq;
import clojure.lang.Keyword;
import clojure.lang.LazySeq;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import clojure.lang.RT;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import lockstep.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a thrown exception, whatever it holds. A part that has no encoding or does not fit is
 * replaced by a string that says so, and the rest is kept.
 */
final class ExceptionReportWriter extends ValueWriter {
  /** The rest of {@link Limits#MAX_VALUE_BYTES} is for class names, frames and replacements. */
  private static final int MAX_PART_BYTES = Limits.MAX_VALUE_BYTES / 4 * 3;

  /** With their replacements, rows fit into a result beside two values of the largest size. */
  private static final int MAX_ROW_BYTES = 512 << 10;

  private static final int MAX_SHORTENED_ELEMENT_LENGTH = 128;

  private static final int MAX_SHORTENED_STRING_LENGTH = 4096;
  private static final int MAX_SHORTENED_ENTRY_COUNT = 256;
  private static final int MAX_EXCEPTION_COUNT = 64;

  /** Keeps an endless lazy sequence well below the allocation limit of a call. */
  private static final int MAX_REALIZATION_COUNT = 50_000;

  private static final Keyword OMITTED_COUNT_KEY =
      Keyword.intern("lockstep", "omitted-entry-count");

  /** Finds out whether a part can be written. */
  private final class LenientWriter extends ValueWriter {
    private int realizationCount;

    LenientWriter(ValueOutput output, CodeResolver codeResolver) {
      super(output, codeResolver);
    }

    @Override
    protected void writeExtension(Object value) {
      output.writeString(describeObject(value));
    }

    @Override
    @Nullable ISeq realizeSequence(ISeq sequence) {
      if (sequence instanceof LazySeq lazy
          && !lazy.isRealized()
          && ++realizationCount > maxRealizationCount) {
        throw new ValueLimitException("a lazy sequence is too long or infinite");
      }
      return sequence.seq();
    }
  }

  private final UnaryOperator<StackTraceElement[]> frameFilter;
  private final Set<Throwable> exceptions = Collections.newSetFromMap(new IdentityHashMap<>());
  private final int maxRealizationCount;
  private int remainingBytes = MAX_PART_BYTES;
  private int reservedLargeObjectCount = MAX_EXCEPTION_COUNT + 1;
  private boolean isInPart;
  private int nestingDepth;

  ExceptionReportWriter(
      ValueOutput output,
      CodeResolver codeResolver,
      UnaryOperator<StackTraceElement[]> frameFilter,
      boolean realizesSequences) {
    super(output, codeResolver);
    this.frameFilter = frameFilter;
    this.maxRealizationCount = realizesSequences ? MAX_REALIZATION_COUNT : 0;
  }

  private static String describeObject(Object value) {
    return "#object[" + value.getClass().getName() + "]";
  }

  @Override
  protected void writeExtension(Object value) {
    output.writeString(describeObject(value));
  }

  /** A report is never refused. */
  @Override
  boolean checksAliases() {
    return false;
  }

  @Override
  void writeExceptionPart(@Nullable Object part) {
    if (isInPart) {
      writeValue(part);
      return;
    }
    isInPart = true;
    writeValue(fitPart(part));
    isInPart = false;
  }

  void writeRows(List<List<?>> rows) {
    remainingBytes = MAX_ROW_BYTES;
    isInPart = true;
    depth = 2;
    output.writeHeader(Tags.VECTOR, rows.size());
    for (List<?> row : rows) {
      output.writeHeader(Tags.VECTOR, row.size());
      for (Object element : row) {
        String failure = element instanceof Keyword ? null : reserveBytes(element);
        writeValue(
            failure == null
                ? element
                : shortenValue(element, failure, MAX_SHORTENED_ELEMENT_LENGTH));
      }
    }
  }

  private @Nullable Object fitPart(@Nullable Object part) {
    // A lazy sequence that has thrown is empty afterwards, so each entry is tried only once.
    if ((part instanceof PersistentArrayMap || part instanceof PersistentHashMap)
        && RT.count(part) <= MAX_SHORTENED_ENTRY_COUNT) {
      return fitMap((IPersistentMap) part, /* canKeepOriginal= */ true);
    }
    String failure = reserveBytes(part);
    if (failure == null) {
      return part;
    }
    return part instanceof IPersistentMap data
        ? fitMap(data, /* canKeepOriginal= */ false)
        : shortenValue(part, failure, MAX_SHORTENED_STRING_LENGTH);
  }

  /** Returns why {@code value} cannot be written, or null after subtracting its size. */
  private @Nullable String reserveBytes(@Nullable Object value) {
    if (value == null) {
      return null;
    }
    try (ValueOutput trialOutput = ValueOutput.open(remainingBytes)) {
      LenientWriter writer = new LenientWriter(trialOutput, codeResolver);
      // The value may be written inside a shortened map, and after the other exceptions.
      writer.depth = depth + 1;
      writer.largeObjectCount = reservedLargeObjectCount;
      writer.writeValue(value);
      remainingBytes -= trialOutput.toByteArray().length;
      reservedLargeObjectCount = writer.largeObjectCount;
      return null;
    } catch (ValueLimitException e) {
      return "it is too large or infinite";
    } catch (Exception e) {
      return "encoding it threw " + e.getClass().getName();
    }
  }

  /** Keeps the entries that fit, so that a caller can still dispatch on a key such as :type. */
  private IPersistentMap fitMap(IPersistentMap data, boolean canKeepOriginal) {
    boolean keepsOnlyKeywords = data.count() > MAX_SHORTENED_ENTRY_COUNT;
    IPersistentMap kept = PersistentArrayMap.EMPTY;
    for (Object element : data) {
      IMapEntry entry = (IMapEntry) element;
      if (kept.count() < MAX_SHORTENED_ENTRY_COUNT
          && (!keepsOnlyKeywords || entry.key() instanceof Keyword)
          && reserveBytes(entry.key()) == null) {
        String failure = reserveBytes(entry.val());
        canKeepOriginal &= failure == null;
        kept =
            kept.assoc(
                entry.key(), failure == null ? entry.val() : describeOmitted(entry.val(), failure));
      }
    }
    long omittedCount = (long) data.count() - kept.count();
    if (canKeepOriginal && omittedCount == 0 && reserveBytes(RT.meta(data)) == null) {
      return data;
    }
    return omittedCount == 0
        ? kept
        : (IPersistentMap) RT.assoc(kept, OMITTED_COUNT_KEY, omittedCount);
  }

  private static String shortenValue(@Nullable Object value, String failure, int maxLength) {
    return value instanceof String text
        ? text.substring(0, Math.min(text.length(), maxLength))
        : describeOmitted(value, failure);
  }

  private static String describeOmitted(@Nullable Object value, String failure) {
    return "#omitted["
        + (value == null ? "nil" : value.getClass().getName())
        + ": "
        + failure
        + "]";
  }

  /** Ends a chain of causes that is cyclic or very long. */
  @Override
  void writeNestedException(@Nullable Throwable exception) {
    nestingDepth++;
    boolean isKept =
        isInPart || (exceptions.size() < MAX_EXCEPTION_COUNT && exceptions.add(exception));
    writeValue(isKept ? exception : null);
    nestingDepth--;
  }

  @Override
  void writeStackTrace(StackTraceElement[] frames) {
    StackTraces.writeStackTrace(this, frameFilter.apply(frames), nestingDepth == 0 && !isInPart);
  }
}
