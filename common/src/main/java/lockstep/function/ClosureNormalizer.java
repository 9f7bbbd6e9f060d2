package lockstep.function;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.value.UnencodableValueException;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Renames the captured locals of closures and puts them in the order of {@link ClassLayout}. The
 * compiler takes their names from a counter and their order from identity hashes, so without this
 * each process would produce a different bundle.
 */
final class ClosureNormalizer {
  private final ClassModel model;

  ClosureNormalizer(ClassModel model) {
    this.model = model;
  }

  /** Normalizes the fields and the constructor of the class, if it is a closure. */
  void normalizeDeclarations() {
    if (!ClassLayout.isClosure(model.type)) {
      return;
    }
    requireConstructorInFieldOrder();
    model.node.methods.removeIf(method -> method.name.equals("<init>"));
    model.node.methods.add(0, generateConstructor());
    for (FieldNode field : model.node.fields) {
      if ((field.access & Opcodes.ACC_STATIC) == 0) {
        field.name = renameField(model.type, field.name);
      }
    }
  }

  /** Checks the assumption under which {@link #reorderArguments} matches arguments to fields. */
  private void requireConstructorInFieldOrder() {
    List<Field> declared = ClassLayout.listDeclaredFields(model.type);
    MethodNode constructor = model.findMethod("<init>", getConstructorDescriptor(declared));
    List<String> assigned = new ArrayList<>();
    if (constructor != null) {
      for (AbstractInsnNode instruction : constructor.instructions) {
        if (instruction instanceof FieldInsnNode access) {
          assigned.add(access.name);
        }
      }
    }
    if (constructor == null || !assigned.equals(declared.stream().map(Field::getName).toList())) {
      throw createUnknownShapeException(model.type);
    }
  }

  private MethodNode generateConstructor() {
    List<Field> fields = Arrays.asList(ClassLayout.of(model.type).fields);
    String descriptor = getConstructorDescriptor(fields);
    MethodNode constructor = new MethodNode(Opcodes.ACC_PUBLIC, "<init>", descriptor, null, null);
    GeneratorAdapter code =
        new GeneratorAdapter(constructor, constructor.access, "<init>", descriptor);
    code.loadThis();
    code.visitMethodInsn(Opcodes.INVOKESPECIAL, model.node.superName, "<init>", "()V", false);
    for (int index = 0; index < fields.size(); index++) {
      code.loadThis();
      code.loadArg(index);
      // normalizeUses renames the field.
      Field field = fields.get(index);
      code.putField(
          Type.getObjectType(model.node.name), field.getName(), Type.getType(field.getType()));
    }
    code.returnValue();
    return constructor;
  }

  /** Normalizes the code in {@code method} that creates closures or accesses their fields. */
  void normalizeUses(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof TypeInsnNode creation && creation.getOpcode() == Opcodes.NEW) {
        Class<?> closure = findClosure(creation.desc);
        if (closure != null) {
          reorderArguments(method, creation, closure);
        }
      }
    }
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof FieldInsnNode access && access.getOpcode() >= Opcodes.GETFIELD) {
        Class<?> closure = findClosure(access.owner);
        if (closure != null) {
          access.name = renameField(closure, access.name);
        }
      }
    }
    sortLetfnAssignments(method);
  }

  private @Nullable Class<?> findClosure(String internalName) {
    if (!internalName.contains("$")) {
      return null;
    }
    Class<?> type = model.resolveClass(internalName);
    return ClassLayout.isClosure(type) ? type : null;
  }

  private static String renameField(Class<?> closure, String name) {
    int index = ClassLayout.of(closure).findFieldIndex(name);
    return index < 0 || name.equals(ClassLayout.METADATA_FIELD) ? name : "f" + index;
  }

  private void reorderArguments(MethodNode method, TypeInsnNode creation, Class<?> closure) {
    ClassLayout layout = ClassLayout.of(closure);
    Map<Integer, List<AbstractInsnNode>> loadsByIndex = new TreeMap<>();
    AbstractInsnNode next = creation.getNext().getNext();
    for (Field field : ClassLayout.listDeclaredFields(closure)) {
      List<AbstractInsnNode> load = new ArrayList<>();
      for (int remaining = measureLoad(next, closure); remaining > 0; remaining--) {
        load.add(next);
        next = next.getNext();
      }
      loadsByIndex.put(layout.findFieldIndex(field.getName()), load);
    }
    if (!(next instanceof MethodInsnNode call) || !call.owner.equals(creation.desc)) {
      throw createUnknownShapeException(closure);
    }
    loadsByIndex.values().forEach(load -> moveBefore(method, load, call));
    call.desc = getConstructorDescriptor(Arrays.asList(layout.fields));
  }

  /** Returns how many instructions load one local, and clear it if this is its last use. */
  private static int measureLoad(AbstractInsnNode first, Class<?> closure) {
    if (first.getOpcode() == Opcodes.ACONST_NULL) {
      return 1;
    } else if (!(first instanceof VarInsnNode) || first.getOpcode() > Opcodes.ALOAD) {
      throw createUnknownShapeException(closure);
    } else if (matches(first, Opcodes.ALOAD, Opcodes.GETFIELD)) {
      AbstractInsnNode third = first.getNext().getNext();
      return matches(third, Opcodes.ALOAD, Opcodes.ACONST_NULL, Opcodes.PUTFIELD) ? 5 : 2;
    }
    return matches(first.getNext(), Opcodes.ACONST_NULL, Opcodes.ASTORE) ? 3 : 1;
  }

  /** Sorts each run of assignments with which {@code letfn} links one function to the others. */
  private void sortLetfnAssignments(MethodNode method) {
    AbstractInsnNode next = method.instructions.getFirst();
    while (next != null) {
      List<List<AbstractInsnNode>> run = new ArrayList<>();
      while (matches(next, Opcodes.DUP, Opcodes.ALOAD, Opcodes.PUTFIELD)
          && next.getNext().getNext() instanceof FieldInsnNode access
          && findClosure(access.owner) != null) {
        run.add(List.of(next, next.getNext(), access));
        next = access.getNext();
      }
      run.sort(Comparator.comparing(assignment -> ((FieldInsnNode) assignment.get(2)).name));
      for (List<AbstractInsnNode> assignment : run) {
        moveBefore(method, assignment, next);
      }
      next = next.getNext();
    }
  }

  private static boolean matches(@Nullable AbstractInsnNode first, int... opcodes) {
    AbstractInsnNode instruction = first;
    for (int opcode : opcodes) {
      if (instruction == null || instruction.getOpcode() != opcode) {
        return false;
      }
      instruction = instruction.getNext();
    }
    return true;
  }

  private static void moveBefore(
      MethodNode method, List<AbstractInsnNode> instructions, AbstractInsnNode successor) {
    for (AbstractInsnNode instruction : instructions) {
      method.instructions.remove(instruction);
      method.instructions.insertBefore(successor, instruction);
    }
  }

  private static String getConstructorDescriptor(List<Field> fields) {
    return Type.getMethodDescriptor(
        Type.VOID_TYPE,
        fields.stream().map(field -> Type.getType(field.getType())).toArray(Type[]::new));
  }

  private static UnencodableValueException createUnknownShapeException(Class<?> closure) {
    return new UnencodableValueException(
        "the closure "
            + closure.getName()
            + " is not constructed as Clojure 1.11 and 1.12 do it; use one of these releases,"
            + " without bytecode instrumentation");
  }
}
