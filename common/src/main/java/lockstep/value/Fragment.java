package lockstep.value;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The range of an encoding that holds one immutable collection, or one node of its tree.
 *
 * @param source the collection or the node
 * @param key its map key or branch index in the parent, which identifies its next version
 * @param depth its nesting depth in the value
 * @param offset from the start of the parent
 */
public record Fragment(
    Object source,
    @Nullable Object key,
    int depth,
    int offset,
    int length,
    List<Fragment> children) {}
