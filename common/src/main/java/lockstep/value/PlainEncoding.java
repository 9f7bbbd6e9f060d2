package lockstep.value;

import java.util.List;

/**
 * The bytes from which a {@linkplain CodedValue#isPlain plain} value was decoded. They refer to
 * nothing outside themselves, so a writer can copy them instead of encoding the value again.
 *
 * @param handles the handles in the value, in the order of the bytes
 * @param depth the levels of nesting
 * @param maxPartCount the most elements, or keys and values, that one of its collections has
 */
public record PlainEncoding(byte[] bytes, List<Handle> handles, int depth, int maxPartCount) {}
