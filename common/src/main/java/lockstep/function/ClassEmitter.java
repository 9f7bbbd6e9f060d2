package lockstep.function;

import clojure.lang.AFn;
import clojure.lang.AFunction;
import clojure.lang.RestFn;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InnerClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Writes the reached members of a class under the bundle's class names, with a fresh constant pool
 * and without annotations, generic signatures and the names of locals.
 */
final class ClassEmitter {
  private static final Set<Class<?>> STATELESS_SUPERCLASSES =
      Set.of(Object.class, AFn.class, AFunction.class, RestFn.class, Enum.class);

  private final Map<Class<?>, ReachedClass> classes;
  private final ReachedClass reached;
  private final ClassNode node;
  private final Class<?> type;

  ClassEmitter(Map<Class<?>, ReachedClass> classes, ReachedClass reached) {
    this.classes = classes;
    this.reached = reached;
    this.node = reached.model.node;
    this.type = reached.model.type;
  }

  /** Returns whether {@link Instantiator} can create instances of the shipped {@code type}. */
  static boolean canAllocate(Class<?> type) {
    if (type.isInterface()) {
      return false;
    }
    return BuiltIns.isBuiltInClass(type)
        ? STATELESS_SUPERCLASSES.contains(type)
        : canAllocate(type.getSuperclass());
  }

  byte[] emitClass() {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ClassVisitor visitor = new ClassRemapper(writer, new BundleNames());
    emitHeader(visitor);
    if (reached.model.locations != null) {
      visitor.visitSource(reached.model.locations.getFileName(), null);
    }
    emitNesting(writer, visitor);
    List<FieldNode> fields = new ArrayList<>(reached.fields);
    fields.sort(Comparator.comparing(field -> field.name));
    for (FieldNode field : fields) {
      boolean isLinked = (field.access & Opcodes.ACC_STATIC) != 0 && field.value == null;
      int access = isLinked ? field.access & ~Opcodes.ACC_FINAL : field.access;
      visitor.visitField(access, field.name, field.desc, null, field.value).visitEnd();
    }
    // Visiting a method modifies its labels, and other bundles share the model.
    synchronized (node) {
      for (MethodNode method : node.methods) {
        if (reached.methods.contains(method)) {
          emitMethod(visitor, method);
        }
      }
    }
    if (reached.isInstantiated && canAllocate(type)) {
      emitAllocator(visitor);
    } else if (reached.isInstantiated && type.isRecord()) {
      emitRecordAllocator(visitor);
    }
    visitor.visitEnd();
    return writer.toByteArray();
  }

  private void emitHeader(ClassVisitor visitor) {
    // Nestmates need version 55, and old class files have no frames. Closures have no nest.
    boolean isOldFormat = (node.version & 0xFFFF) < Opcodes.V1_7;
    int version = isOldFormat || ClassLayout.isClosure(type) ? node.version : Opcodes.V17;
    if (!reached.isUsedAsType) {
      int access = node.access & ~(Opcodes.ACC_ENUM | Opcodes.ACC_RECORD | Opcodes.ACC_ANNOTATION);
      visitor.visit(version, access, node.name, null, "java/lang/Object", null);
      return;
    }
    String[] interfaces = node.interfaces.toArray(new String[0]);
    visitor.visit(version, node.access, node.name, null, node.superName, interfaces);
    if (node.recordComponents != null) {
      node.recordComponents.forEach(
          component -> visitor.visitRecordComponent(component.name, component.descriptor, null));
    }
  }

  private void emitNesting(ClassWriter writer, ClassVisitor visitor) {
    if (type.getNestHost() != type) {
      writer.visitNestHost(Type.getInternalName(type.getNestHost()));
    } else if (!ClassLayout.isClosure(type)) {
      for (ReachedClass member : classes.values()) {
        if (member != reached && member.model.type.getNestHost() == type) {
          writer.visitNestMember(member.name.replace('.', '/'));
        }
      }
    }
    if (node.outerClass != null) {
      visitor.visitOuterClass(node.outerClass, null, null);
    } else if (type.isLocalClass() || type.isAnonymousClass()) {
      // A class file from the agent lacks the EnclosingMethod attribute.
      visitor.visitOuterClass(Type.getInternalName(type.getEnclosingClass()), null, null);
    }
    for (InnerClassNode inner : node.innerClasses) {
      if (inner.name.equals(node.name)
          || (node.name.equals(inner.outerName)
              && classes.containsKey(reached.model.resolveClass(inner.name)))) {
        inner.accept(visitor);
      }
    }
  }

  private void emitMethod(ClassVisitor visitor, MethodNode method) {
    MethodVisitor code = visitor.visitMethod(method.access, method.name, method.desc, null, null);
    if (method.instructions.size() > 0) {
      method.instructions.resetLabels();
      code.visitCode();
      method.tryCatchBlocks.forEach(block -> block.accept(code));
      emitInstructions(code, method);
      code.visitMaxs(0, 0);
    }
    code.visitEnd();
  }

  private void emitInstructions(MethodVisitor code, MethodNode method) {
    SourceLocations locations = reached.model.locations;
    int previousLineNumber = 0;
    for (AbstractInsnNode instruction : method.instructions) {
      int lineNumber = locations == null ? 0 : locations.getLineNumber(instruction);
      if (lineNumber != 0 && lineNumber != previousLineNumber) {
        previousLineNumber = lineNumber;
        Label start = new Label();
        code.visitLabel(start);
        code.visitLineNumber(lineNumber, start);
      }
      instruction.accept(code);
    }
  }

  /** Adds the constructor, and for an enum the factory, that {@link Instantiator} calls. */
  private void emitAllocator(ClassVisitor visitor) {
    boolean isEnum = Enum.class.isAssignableFrom(type);
    String superParameters = isEnum ? "Ljava/lang/String;I" : "";
    Method constructor = new Method("<init>", "(Ljava/lang/Void;" + superParameters + ")V");
    boolean isSuperShipped = !BuiltIns.isBuiltInClass(type.getSuperclass());
    int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC;
    GeneratorAdapter code = new GeneratorAdapter(access, constructor, null, null, visitor);
    code.loadThis();
    int firstArgument = isSuperShipped ? 0 : 1;
    if (isEnum || isSuperShipped) {
      code.loadArgs(firstArgument, constructor.getArgumentTypes().length - firstArgument);
    }
    code.invokeConstructor(
        Type.getObjectType(node.superName),
        isSuperShipped ? constructor : new Method("<init>", "(" + superParameters + ")V"));
    code.returnValue();
    code.endMethod();
    if (isEnum && (node.access & Opcodes.ACC_ABSTRACT) == 0) {
      Method factory =
          new Method(Instantiator.ENUM_FACTORY, "(" + superParameters + ")Ljava/lang/Object;");
      code = new GeneratorAdapter(access | Opcodes.ACC_STATIC, factory, null, null, visitor);
      code.newInstance(Type.getObjectType(node.name));
      code.dup();
      code.visitInsn(Opcodes.ACONST_NULL);
      code.loadArgs();
      code.invokeConstructor(Type.getObjectType(node.name), constructor);
      code.returnValue();
      code.endMethod();
    }
  }

  /**
   * Adds a constructor that only assigns the components of a Java record, and has a further {@link
   * Void} parameter. It copies the records of a call or a bundle: their canonical constructor may
   * read static fields that are not assigned yet.
   */
  private void emitRecordAllocator(ClassVisitor visitor) {
    RecordComponent[] components = type.getRecordComponents();
    Type[] parameters = new Type[components.length + 1];
    Arrays.setAll(
        parameters,
        index ->
            Type.getType(index < components.length ? components[index].getType() : Void.class));
    Method constructor = new Method("<init>", Type.VOID_TYPE, parameters);
    GeneratorAdapter code =
        new GeneratorAdapter(
            Opcodes.ACC_PRIVATE | Opcodes.ACC_SYNTHETIC, constructor, null, null, visitor);
    code.loadThis();
    code.invokeConstructor(Type.getType(Record.class), new Method("<init>", "()V"));
    for (int index = 0; index < components.length; index++) {
      code.loadThis();
      code.loadArg(index);
      code.putField(Type.getObjectType(node.name), components[index].getName(), parameters[index]);
    }
    code.returnValue();
    code.endMethod();
  }

  private final class BundleNames extends Remapper {
    BundleNames() {
      super(Opcodes.ASM9);
    }

    @Override
    public String map(String internalName) {
      if (Reachability.isBuiltInName(internalName)) {
        return internalName;
      }
      ReachedClass target = classes.get(reached.model.resolveClass(internalName));
      return target == null ? internalName : target.name.replace('.', '/');
    }
  }
}
