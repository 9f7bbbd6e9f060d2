package lockstep.function;

import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/** An application class in one bundle, and the parts of it that the bundle needs. */
final class ReachedClass {
  final ClassModel model;

  /** The binary name in the bundle. */
  final String name;

  final String path;
  final Set<MethodNode> methods = new HashSet<>();
  final Set<FieldNode> fields = new HashSet<>();

  /** False if the class only holds static members, so that its supertypes are not needed. */
  boolean isUsedAsType;

  /** Whether instances of the class or of a subclass can exist. */
  boolean isInstantiated;

  ReachedClass(ClassModel model, String name, String path) {
    this.model = model;
    this.name = name;
    this.path = path;
  }
}
