package lockstep.value;

import clojure.asm.ClassWriter;
import clojure.asm.MethodVisitor;
import clojure.asm.Opcodes;
import clojure.asm.Type;
import clojure.lang.IPersistentMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Defines an empty subclass of {@link GenericRecord} per type name, so that {@code class}, printing
 * and protocol dispatch see the record's own name.
 */
final class GenericRecordClasses {
  /** Records with further names share {@link UnnamedRecord}, which bounds the class metadata. */
  private static final int MAX_CLASS_COUNT = 4096;

  private static final Pattern DEFINABLE_NAME =
      Pattern.compile(
          "(?!java\\.|clojure\\.lang\\.|lockstep\\.value\\.)[\\w$]{1,200}+(\\.[\\w$]{1,200}+){0,20}+");

  private static final class UnnamedRecord extends GenericRecord {}

  private static final class RecordLoader extends ClassLoader {
    RecordLoader() {
      super(GenericRecord.class.getClassLoader());
    }

    Class<?> defineRecord(String name, byte[] bytes) {
      return defineClass(name, bytes, 0, bytes.length);
    }
  }

  private static final GenericRecord UNNAMED = new UnnamedRecord();
  private static final Map<String, GenericRecord> PROTOTYPES = new ConcurrentHashMap<>();

  private GenericRecordClasses() {}

  static GenericRecord createRecord(
      GenericRecord.Descriptor descriptor,
      IPersistentMap fields,
      @Nullable IPersistentMap extensions) {
    String typeName = descriptor.name();
    GenericRecord prototype = PROTOTYPES.get(typeName);
    if (prototype == null) {
      prototype =
          PROTOTYPES.size() < MAX_CLASS_COUNT && DEFINABLE_NAME.matcher(typeName).matches()
              ? PROTOTYPES.computeIfAbsent(typeName, GenericRecordClasses::createPrototype)
              : UNNAMED;
    }
    return prototype.createCopy(descriptor, fields, extensions, null);
  }

  /** Uses Clojure's copy of ASM, so that the codec depends on nothing else. */
  private static GenericRecord createPrototype(String typeName) {
    String superName = Type.getInternalName(GenericRecord.class);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL;
    writer.visit(Opcodes.V1_8, access, typeName.replace('.', '/'), null, superName, null);
    MethodVisitor constructor = writer.visitMethod(Opcodes.ACC_PUBLIC, "<init>", "()V", null, null);
    constructor.visitVarInsn(Opcodes.ALOAD, 0);
    constructor.visitMethodInsn(Opcodes.INVOKESPECIAL, superName, "<init>", "()V", false);
    constructor.visitInsn(Opcodes.RETURN);
    constructor.visitMaxs(0, 0);
    try {
      Class<?> type = new RecordLoader().defineRecord(typeName, writer.toByteArray());
      return (GenericRecord) type.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot define the record class " + typeName, e);
    }
  }
}
