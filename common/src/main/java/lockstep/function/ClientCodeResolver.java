package lockstep.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.protocol.BundleId;
import lockstep.value.CodeResolver;
import lockstep.value.HandleResolver;
import lockstep.value.UnencodableValueException;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Resolves code on a client: its own classes, and the verified bundles of stored comparators. */
final class ClientCodeResolver implements CodeResolver {
  private static final int MAX_LINKED_BUNDLE_COUNT = 64;

  private record BundleKey(BundleId id, HandleResolver handleResolver) {}

  private final CallEncoder encoder;
  private final CodeVerifier verifier;
  private final Map<BundleKey, LinkedBundle> linkedBundles = new ConcurrentHashMap<>();

  ClientCodeResolver(CallEncoder encoder, CodeVerifier verifier) {
    this.encoder = encoder;
    this.verifier = verifier;
  }

  @Override
  public @Nullable Class<?> findClass(String name) {
    return ApplicationClasses.findClass(name);
  }

  @Override
  public byte[] encodeComparator(Comparator<?> comparator) {
    CapturedCall call = encoder.encodeNestedFunction(comparator);
    return StoredComparator.CODEC.encode(
        new StoredComparator(call.bundle(), call.call().payload()));
  }

  @Override
  public Comparator<?> decodeComparator(byte[] encoded, HandleResolver handleResolver) {
    return StoredComparator.CODEC
        .decode(encoded)
        .load(new Policy(handleResolver), handleResolver, this);
  }

  private final class Policy implements LinkPolicy {
    private final HandleResolver handleResolver;

    Policy(HandleResolver handleResolver) {
      this.handleResolver = handleResolver;
    }

    @Override
    public Var resolveVar(String name) {
      verifier.verifyVar(name);
      Object var = RT.var("clojure.core", "requiring-resolve").invoke(Symbol.intern(name));
      if (var == null) {
        throw new MalformedDataException("this Clojure release has no Var " + name);
      }
      return (Var) var;
    }

    @Override
    public Class<?> resolveClass(String name) {
      try {
        return Class.forName(name, false, ClientCodeResolver.class.getClassLoader());
      } catch (ClassNotFoundException e) {
        throw new MalformedDataException("this process has no class " + name, e);
      }
    }

    @Override
    public LinkedBundle loadBundle(byte[] encodedBundle) {
      BundleKey key = new BundleKey(BundleId.compute(encodedBundle), handleResolver);
      LinkedBundle linked = linkedBundles.get(key);
      if (linked == null) {
        Bundle bundle = Bundle.CODEC.decode(encodedBundle);
        verifier.verifyBundle(bundle);
        if (!encoder.hasBuiltBundle(key.id())) {
          bundle.classes().forEach(ClientCodeResolver::refuseReflection);
        }
        ClassLoader loader = new BundleLoader(bundle, BundleLoader.class.getClassLoader());
        linked = LinkedBundle.link(encodedBundle, loader, this, handleResolver);
        if (linkedBundles.size() >= MAX_LINKED_BUNDLE_COUNT) {
          linkedBundles.clear();
        }
        linkedBundles.put(key, linked);
      }
      return linked;
    }
  }

  /** Only a server can check unhinted interop, because that happens as it runs. */
  private static void refuseReflection(Bundle.ShippedClass shippedClass) {
    if (new String(shippedClass.bytes(), ISO_8859_1).contains("clojure/lang/Reflector")) {
      throw new UnencodableValueException(
              "a stored comparator from another process cannot use reflection in a client; add type"
                  + " hints to it")
          .prependPath(shippedClass.path());
    }
  }

  /** Defines a bundle's classes itself, even if the application has classes of the same names. */
  static final class BundleLoader extends ClassLoader {
    private final Map<String, byte[]> classFiles = new HashMap<>();

    BundleLoader(Bundle bundle, ClassLoader parent) {
      super(parent);
      bundle.classes().forEach(shipped -> classFiles.put(shipped.name(), shipped.bytes()));
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      byte[] classFile = classFiles.get(name);
      if (classFile == null) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : defineClass(name, classFile, 0, classFile.length);
    }
  }
}
