package lockstep.wire;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.V17;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Generates the {@link RecordCodec} of a record, in the record's package. Its loops have their own
 * type profiles, and its components' codecs are constants, so the JIT compiles it like handwritten
 * code. journal/evaluation-cost.md has the measurements.
 */
final class RecordCodecGenerator {
  private static final Type BASE = Type.getType(RecordCodec.class);
  private static final Type CODEC = Type.getType(Codec.class);
  private static final Type WRITER = Type.getType(WireWriter.class);
  private static final Type READER = Type.getType(WireReader.class);
  private static final Type LIST = Type.getType(List.class);
  private static final Type OBJECT = Type.getType(Object.class);
  private static final Type CLASS = Type.getType(Class.class);
  private static final Type HANDLE = Type.getType(MethodHandle.class);
  private static final Type REFUSAL = Type.getType(IllegalArgumentException.class);
  private static final Type MALFORMED = Type.getType(MalformedDataException.class);
  private static final Method WRITE = createMethod(Type.VOID_TYPE, "write", WRITER, OBJECT);
  private static final String CONSTRUCTOR_FIELD = "constructor$";

  /** Two threads can generate a class for one record at once. */
  private static final AtomicInteger CLASS_COUNT = new AtomicInteger();

  private final Class<?> recordClass;
  private final RecordComponent[] components;
  private final Type recordType;
  private final Type ownType;
  private final boolean hasPrivateConstructor;

  private final ClassWriter classWriter =
      new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
        @Override
        protected String getCommonSuperClass(String first, String second) {
          return OBJECT.getInternalName();
        }
      };

  private RecordCodecGenerator(Class<?> recordClass) throws NoSuchMethodException {
    this.recordClass = recordClass;
    components = recordClass.getRecordComponents();
    recordType = Type.getType(recordClass);
    ownType =
        Type.getObjectType(recordType.getInternalName() + "$Codec" + CLASS_COUNT.incrementAndGet());
    hasPrivateConstructor = Modifier.isPrivate(getConstructor(recordClass).getModifiers());
  }

  static RecordCodec createCodec(Class<?> type) {
    try {
      byte[] classFile = new RecordCodecGenerator(type).generateClass();
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineClass(classFile)
          .asSubclass(RecordCodec.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot derive a codec for " + type.getName(), e);
    }
  }

  static Constructor<?> getConstructor(Class<?> type) throws NoSuchMethodException {
    return type.getDeclaredConstructor(
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new));
  }

  private byte[] generateClass() throws NoSuchMethodException {
    int access = ACC_PUBLIC | ACC_FINAL | ACC_SYNTHETIC;
    classWriter.visit(V17, access, ownType.getInternalName(), null, BASE.getInternalName(), null);
    generateInitializers();
    generateWriter();
    generateReader();
    return classWriter.toByteArray();
  }

  private void generateInitializers() {
    GeneratorAdapter code = startMethod(ACC_STATIC, createMethod(Type.VOID_TYPE, "<clinit>"));
    for (int index = 0; index < components.length; index++) {
      if (!components[index].getType().isPrimitive()) {
        // Reports an unsupported type now, and not as the failure of a class initializer.
        RecordCodec.getComponentCodec(recordClass, index);
        code.push(recordType);
        code.push(index);
        code.invokeStatic(BASE, createMethod(CODEC, "getComponentCodec", CLASS, Type.INT_TYPE));
        storeConstant(code, components[index].getName(), CODEC);
      }
    }
    if (hasPrivateConstructor) {
      code.push(recordType);
      code.invokeStatic(BASE, createMethod(HANDLE, "findPrivateConstructor", CLASS));
      storeConstant(code, CONSTRUCTOR_FIELD, HANDLE);
    }
    finishMethod(code);

    code = startMethod(ACC_PUBLIC, createMethod(Type.VOID_TYPE, "<init>"));
    code.loadThis();
    code.push(recordType);
    code.invokeConstructor(BASE, createMethod(Type.VOID_TYPE, "<init>", CLASS));
    finishMethod(code);
  }

  private void storeConstant(GeneratorAdapter code, String name, Type type) {
    classWriter.visitField(
        ACC_PRIVATE | ACC_STATIC | ACC_FINAL, name, type.getDescriptor(), null, null);
    code.putStatic(ownType, name, type);
  }

  private void generateWriter() {
    GeneratorAdapter code = startMethod(ACC_PUBLIC, WRITE);
    for (RecordComponent component : components) {
      Type type = Type.getType(component.getType());
      code.loadArg(1);
      code.checkCast(recordType);
      code.invokeVirtual(recordType, createMethod(type, component.getName()));
      int value = storeNewLocal(code, type);
      Label end = code.newLabel();
      if (isNullable(component)) {
        Label present = code.newLabel();
        code.loadLocal(value);
        code.ifNonNull(present);
        code.push(false);
        writePrimitive(code, boolean.class);
        code.goTo(end);
        code.mark(present);
        code.push(true);
        writePrimitive(code, boolean.class);
      }
      code.loadLocal(value);
      writeValue(code, component.getName(), component.getGenericType());
      code.mark(end);
    }
    finishMethod(code);
  }

  /** Generates code that pops a value of {@code type} and writes it. */
  private void writeValue(GeneratorAdapter code, String name, java.lang.reflect.Type type) {
    if (type instanceof ParameterizedType listType) {
      code.checkCast(LIST);
      int list = storeNewLocal(code, LIST);
      code.loadLocal(list);
      code.invokeStatic(BASE, createMethod(Type.INT_TYPE, "getListLength", LIST));
      int length = storeNewLocal(code, Type.INT_TYPE);
      code.loadLocal(length);
      writePrimitive(code, int.class);
      Loop loop = Loop.start(code, length);
      code.loadLocal(list);
      code.loadLocal(loop.index());
      code.invokeStatic(BASE, createMethod(OBJECT, "getElement", LIST, Type.INT_TYPE));
      writeValue(code, name, listType.getActualTypeArguments()[0]);
      loop.finish(code);
    } else if (((Class<?>) type).isPrimitive()) {
      writePrimitive(code, (Class<?>) type);
    } else {
      int value = storeNewLocal(code, OBJECT);
      code.getStatic(ownType, name, CODEC);
      code.loadArg(0);
      code.loadLocal(value);
      code.invokeInterface(CODEC, WRITE);
    }
  }

  private static void writePrimitive(GeneratorAdapter code, Class<?> primitiveClass) {
    Type type = Type.getType(primitiveClass);
    code.loadArg(0);
    code.swap(type, WRITER);
    code.invokeVirtual(
        WRITER, createMethod(Type.VOID_TYPE, "write" + getMethodSuffix(primitiveClass), type));
  }

  private void generateReader() throws NoSuchMethodException {
    GeneratorAdapter code = startMethod(ACC_PUBLIC, createMethod(OBJECT, "read", READER));
    Label start = code.mark();
    if (hasPrivateConstructor) {
      code.getStatic(ownType, CONSTRUCTOR_FIELD, HANDLE);
    }
    int[] values = new int[components.length];
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      Type type = Type.getType(component.getType());
      Label end = code.newLabel();
      if (isNullable(component)) {
        Label present = code.newLabel();
        readValue(code, component.getName(), boolean.class);
        code.ifZCmp(GeneratorAdapter.NE, present);
        code.push((String) null);
        code.goTo(end);
        code.mark(present);
      }
      readValue(code, component.getName(), component.getGenericType());
      code.mark(end);
      if (!component.getType().isPrimitive()) {
        code.checkCast(type);
      }
      values[index] = storeNewLocal(code, type);
    }
    Method constructor = Method.getMethod(getConstructor(recordClass));
    if (hasPrivateConstructor) {
      Arrays.stream(values).forEach(code::loadLocal);
      code.invokeVirtual(
          HANDLE, createMethod(recordType, "invokeExact", constructor.getArgumentTypes()));
    } else {
      code.newInstance(recordType);
      code.dup();
      Arrays.stream(values).forEach(code::loadLocal);
      code.invokeConstructor(recordType, constructor);
    }
    code.returnValue();

    code.catchException(start, code.mark(), REFUSAL);
    code.loadThis();
    code.swap();
    code.invokeVirtual(BASE, createMethod(MALFORMED, "createInvalidException", REFUSAL));
    code.throwException();
    code.endMethod();
  }

  /** Generates code that reads a value of {@code type} and pushes it. */
  private void readValue(GeneratorAdapter code, String name, java.lang.reflect.Type type) {
    if (type instanceof ParameterizedType listType) {
      code.loadArg(0);
      code.invokeStatic(BASE, createMethod(Type.INT_TYPE, "readListLength", READER));
      int length = storeNewLocal(code, Type.INT_TYPE);
      code.loadLocal(length);
      code.invokeStatic(BASE, createMethod(LIST, "createList", Type.INT_TYPE));
      int list = storeNewLocal(code, LIST);
      Loop loop = Loop.start(code, length);
      readValue(code, name, listType.getActualTypeArguments()[0]);
      code.loadLocal(list);
      code.loadLocal(length);
      code.invokeStatic(BASE, createMethod(LIST, "addElement", OBJECT, LIST, Type.INT_TYPE));
      code.storeLocal(list);
      loop.finish(code);
      code.loadLocal(list);
    } else if (type instanceof Class<?> primitiveClass && primitiveClass.isPrimitive()) {
      code.loadArg(0);
      code.invokeVirtual(
          READER,
          createMethod(Type.getType(primitiveClass), "read" + getMethodSuffix(primitiveClass)));
    } else {
      code.getStatic(ownType, name, CODEC);
      code.loadArg(0);
      code.invokeInterface(CODEC, createMethod(OBJECT, "read", READER));
    }
  }

  /** A loop in which the local {@code index} counts from 0 to a length. */
  private record Loop(int index, Label test, Label end) {
    static Loop start(GeneratorAdapter code, int length) {
      code.push(0);
      Loop loop = new Loop(storeNewLocal(code, Type.INT_TYPE), code.mark(), code.newLabel());
      code.loadLocal(loop.index);
      code.loadLocal(length);
      code.ifICmp(GeneratorAdapter.GE, loop.end);
      return loop;
    }

    void finish(GeneratorAdapter code) {
      code.iinc(index, 1);
      code.goTo(test);
      code.mark(end);
    }
  }

  private GeneratorAdapter startMethod(int access, Method method) {
    return new GeneratorAdapter(access, method, null, null, classWriter);
  }

  private static void finishMethod(GeneratorAdapter code) {
    code.returnValue();
    code.endMethod();
  }

  private static int storeNewLocal(GeneratorAdapter code, Type type) {
    int local = code.newLocal(type);
    code.storeLocal(local);
    return local;
  }

  private static Method createMethod(Type returnType, String name, Type... parameterTypes) {
    return new Method(name, returnType, parameterTypes);
  }

  private static String getMethodSuffix(Class<?> primitiveType) {
    return switch (primitiveType.getName()) {
      case "boolean" -> "Boolean";
      case "int" -> "VarInt";
      case "long" -> "VarLong";
      case "double" -> "Double";
      default -> throw new IllegalArgumentException("unsupported component type " + primitiveType);
    };
  }

  private static boolean isNullable(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }
}
