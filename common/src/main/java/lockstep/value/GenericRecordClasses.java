package lockstep.value;

import clojure.asm.ClassWriter;
import clojure.asm.MethodVisitor;
import clojure.asm.Opcodes;
import clojure.asm.Type;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Defines a subclass of {@link GenericRecord} per record type, so that {@code class}, {@code
 * instance?}, printing and protocol dispatch see the record's own name and interfaces. The methods
 * of those interfaces throw {@link MissingClassError}.
 */
final class GenericRecordClasses {
  /** Further types get a class that is not cached, and is unloaded with its instances. */
  private static final int MAX_CACHED_CLASS_COUNT = 4096;

  private static final String FALLBACK_NAME = "lockstep.UnnamedRecord";
  private static final String SUPER_NAME = Type.getInternalName(GenericRecord.class);

  private static final Pattern DEFINABLE_NAME =
      Pattern.compile(
          "(?!java\\.|clojure\\.lang\\.|lockstep\\.value\\.GenericRecord$)[^.;\\[/]{1,200}+(\\.[^.;\\[/]{1,200}+){0,20}+");

  private record ClassKey(String name, List<Class<?>> interfaces) {}

  private static final class RecordLoader extends ClassLoader {
    private final List<Class<?>> interfaces;

    RecordLoader(Class<?> owner, List<Class<?>> interfaces) {
      super(owner.getClassLoader());
      this.interfaces = interfaces;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      for (Class<?> type : interfaces) {
        if (type.getName().equals(name)) {
          return type;
        }
      }
      return super.loadClass(name, resolve);
    }

    Class<?> defineRecord(String name, byte[] bytes) {
      return defineClass(name, bytes, 0, bytes.length);
    }
  }

  /** A prototype is cached in one of its application interfaces, so that both unload together. */
  private static final ClassValue<Map<ClassKey, GenericRecord>> PROTOTYPES =
      new ClassValue<>() {
        @Override
        protected Map<ClassKey, GenericRecord> computeValue(Class<?> owner) {
          return new ConcurrentHashMap<>();
        }
      };

  private GenericRecordClasses() {}

  /** Returns an empty record whose class has the interfaces that {@code classFinder} finds. */
  static GenericRecord getPrototype(
      RecordDescriptor descriptor, Function<String, @Nullable Class<?>> classFinder) {
    Class<?> owner = GenericRecord.class;
    List<Class<?>> interfaces = new ArrayList<>();
    for (String name : descriptor.interfaceNames()) {
      Class<?> type = classFinder.apply(name);
      if (type != null && canImplement(type) && !interfaces.contains(type)) {
        interfaces.add(type);
        owner = BuiltInClasses.isBuiltInName(name) ? owner : type;
      }
    }
    ClassKey key = new ClassKey(descriptor.name(), interfaces);
    Map<ClassKey, GenericRecord> cache = PROTOTYPES.get(owner);
    GenericRecord prototype = cache.get(key);
    if (prototype == null) {
      GenericRecord created = createPrototype(key, owner);
      prototype =
          cache.size() < MAX_CACHED_CLASS_COUNT
              ? cache.computeIfAbsent(key, unused -> created)
              : created;
    }
    return prototype;
  }

  private static boolean canImplement(Class<?> type) {
    return type.isInterface()
        && Modifier.isPublic(type.getModifiers())
        && !type.isSealed()
        && type.getModule().isExported(type.getPackageName());
  }

  private static GenericRecord createPrototype(ClassKey key, Class<?> owner) {
    boolean isDefinable =
        DEFINABLE_NAME.matcher(key.name()).matches()
            && key.interfaces().stream().noneMatch(type -> type.getName().equals(key.name()));
    String name = isDefinable ? key.name() : FALLBACK_NAME;
    try {
      Class<?> type =
          new RecordLoader(owner, key.interfaces())
              .defineRecord(name, emitClass(name, key.interfaces()));
      return (GenericRecord) type.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot define the record class " + key.name(), e);
    }
  }

  /** Uses Clojure's copy of ASM, so that the codec depends on nothing else. */
  private static byte[] emitClass(String name, List<Class<?>> interfaces) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    writer.visit(
        Opcodes.V1_8,
        Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL,
        name.replace('.', '/'),
        null,
        SUPER_NAME,
        interfaces.stream().map(Type::getInternalName).toArray(String[]::new));
    MethodVisitor constructor = writer.visitMethod(Opcodes.ACC_PUBLIC, "<init>", "()V", null, null);
    constructor.visitVarInsn(Opcodes.ALOAD, 0);
    constructor.visitMethodInsn(Opcodes.INVOKESPECIAL, SUPER_NAME, "<init>", "()V", false);
    constructor.visitInsn(Opcodes.RETURN);
    constructor.visitMaxs(0, 0);
    Set<String> signatures = new HashSet<>();
    for (Method method : GenericRecord.class.getMethods()) {
      signatures.add(getSignature(method));
    }
    for (Class<?> type : interfaces) {
      for (Method method : type.getMethods()) {
        if (!Modifier.isStatic(method.getModifiers()) && signatures.add(getSignature(method))) {
          emitThrowingMethod(writer, method);
        }
      }
    }
    return writer.toByteArray();
  }

  private static String getSignature(Method method) {
    return method.getName() + Type.getMethodDescriptor(method);
  }

  private static void emitThrowingMethod(ClassWriter writer, Method method) {
    MethodVisitor code =
        writer.visitMethod(
            Opcodes.ACC_PUBLIC, method.getName(), Type.getMethodDescriptor(method), null, null);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitLdcInsn("calling " + method.getName());
    code.visitMethodInsn(
        Opcodes.INVOKEVIRTUAL,
        SUPER_NAME,
        "createMissingClassError",
        "(Ljava/lang/String;)Ljava/lang/Error;",
        false);
    code.visitInsn(Opcodes.ATHROW);
    code.visitMaxs(0, 0);
  }
}
