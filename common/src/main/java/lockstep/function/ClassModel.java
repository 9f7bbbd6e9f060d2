package lockstep.function;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import lockstep.value.UnencodableValueException;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The parsed and normalized class file of an application class. Bundles share it read-only. */
final class ClassModel {
  private static final ClassValue<ClassModel> MODELS =
      new ClassValue<>() {
        @Override
        protected ClassModel computeValue(Class<?> type) {
          return new ClassModel(type);
        }
      };

  final Class<?> type;
  final ClassNode node;

  /** Null for a generated class. */
  final @Nullable SourceLocations locations;

  /** The values of the static fields that normalization added or whose meaning it changed. */
  final Map<String, Object> syntheticConstants = new HashMap<>();

  private ClassModel(Class<?> type) {
    this.type = type;
    byte[] classFile = type.isHidden() ? null : addMissingFrames(ClassFiles.readClassFile(type));
    node = classFile == null ? LambdaClasses.generateClass(type) : parseClassFile(classFile);
    locations = classFile == null ? null : new SourceLocations(node, classFile);
    node.methods.removeIf(method -> method.name.equals("<clinit>"));
    node.methods.sort(Comparator.comparing(method -> method.name + method.desc));
    node.interfaces.sort(null);
    new ClojureNormalizer(this).normalizeClass();
  }

  static ClassModel of(Class<?> type) {
    return MODELS.get(type);
  }

  /** Returns the class that {@code internalName} means in this class's code. */
  Class<?> resolveClass(String internalName) {
    if (internalName.equals(node.name)) {
      return type;
    }
    String name = internalName.replace('/', '.');
    try {
      return Class.forName(name, false, type.getClassLoader());
    } catch (ClassNotFoundException | LinkageError e) {
      throw new UnencodableValueException(
          type.getName() + " refers to the class " + name + ", which cannot be loaded", e);
    }
  }

  @Nullable MethodNode findMethod(String name, String descriptor) {
    for (MethodNode method : node.methods) {
      if (method.name.equals(name) && method.desc.equals(descriptor)) {
        return method;
      }
    }
    return null;
  }

  private static byte[] addMissingFrames(byte[] classFile) {
    ClassNode parsed = parseClassFile(classFile);
    if ((parsed.version & 0xFFFF) < Opcodes.V1_7
        || parsed.methods.stream().noneMatch(ClassModel::lacksFrames)) {
      return classFile;
    }
    // Under -Xverify:none the JVM discards the frames. This computes them as Clojure's compiler
    // does.
    ClassWriter writer =
        new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
          @Override
          protected String getCommonSuperClass(String first, String second) {
            return "java/lang/Object";
          }
        };
    new ClassReader(classFile).accept(writer, 0);
    return writer.toByteArray();
  }

  private static ClassNode parseClassFile(byte[] classFile) {
    ClassNode parsed = new ClassNode();
    new ClassReader(classFile).accept(parsed, ClassReader.SKIP_DEBUG);
    return parsed;
  }

  private static boolean lacksFrames(MethodNode method) {
    boolean hasBranch = !method.tryCatchBlocks.isEmpty();
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof FrameNode) {
        return false;
      }
      hasBranch |=
          instruction instanceof JumpInsnNode
              || instruction.getOpcode() == Opcodes.TABLESWITCH
              || instruction.getOpcode() == Opcodes.LOOKUPSWITCH;
    }
    return hasBranch;
  }
}
