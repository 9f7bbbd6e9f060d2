package lockstep.value;

import clojure.lang.IMapEntry;
import clojure.lang.IMeta;
import clojure.lang.IPersistentMap;
import clojure.lang.ISeq;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Whether code can modify a value in place. */
public enum Mutability {
  IMMUTABLE,

  /** The value has an array, a date, an exception or a Java collection. */
  MUTABLE,

  /**
   * The value has a sequence that may be unrealized or a part without encoding, or is too large.
   */
  UNKNOWN;

  /** Bounds the traversal of a value that has the same parts many times. */
  private static final int MAX_PART_COUNT = 1 << 22;

  /** The mutability of a value, and how many of its parts were visited to find it. */
  public record Classification(Mutability mutability, int partCount) {}

  /** Realizes the lazy sequences of {@code value} only if {@code entersSequences}. */
  public static Classification classifyValue(@Nullable Object value, boolean entersSequences) {
    List<@Nullable Object> pendingParts = new ArrayList<>();
    pendingParts.add(value);
    Mutability mutability = IMMUTABLE;
    int partCount = 0;
    while (!pendingParts.isEmpty()) {
      Object part = pendingParts.remove(pendingParts.size() - 1);
      if (++partCount > MAX_PART_COUNT) {
        return new Classification(UNKNOWN, partCount);
      } else if (part == null) {
        continue;
      }
      ValueKind kind = ValueKind.of(part.getClass());
      if (!ValueKind.isSupported(part) || (kind == ValueKind.SEQ && !entersSequences)) {
        return new Classification(UNKNOWN, partCount);
      } else if (isMutable(part, kind)) {
        mutability = MUTABLE;
      } else {
        addParts(part, kind, pendingParts);
      }
    }
    return new Classification(mutability, partCount);
  }

  private static boolean isMutable(Object value, ValueKind kind) {
    return switch (kind) {
      case BYTES, ARRAY, EXCEPTION, JAVA_COLLECTION, UNUSABLE_TABLE -> true;
      default -> value instanceof Date;
    };
  }

  private static void addParts(Object value, ValueKind kind, List<@Nullable Object> parts) {
    switch (kind) {
      case SCALAR, PATTERN, HANDLE, ENUM -> {}
      case OPTIONAL -> parts.add(((Optional<?>) value).orElse(null));
      default -> {
        if (value instanceof Record record) {
          Collections.addAll(parts, RecordType.getFieldValues(record));
        } else if (kind != ValueKind.OTHER || value instanceof IPersistentMap) {
          addElements(value, parts);
        }
      }
    }
  }

  private static void addElements(Object value, List<@Nullable Object> parts) {
    if (value instanceof IMeta annotated && annotated.meta() != null) {
      parts.add(annotated.meta());
    }
    if (value instanceof IPersistentMap map) {
      for (Object entry : map) {
        parts.add(((IMapEntry) entry).key());
        parts.add(((IMapEntry) entry).val());
      }
    } else if (value instanceof ISeq sequence) {
      for (ISeq rest = sequence.seq(); rest != null; rest = rest.next()) {
        parts.add(rest.first());
      }
    } else if (value instanceof Iterable<?> elements) {
      elements.forEach(parts::add);
    }
  }
}
