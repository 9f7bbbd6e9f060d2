package lockstep.function;

import clojure.lang.DynamicClassLoader;
import clojure.lang.Keyword;
import clojure.lang.Namespace;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.Limits;
import lockstep.value.CodeResolver;
import lockstep.value.HandleResolver;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueCodec;
import lockstep.value.ValueLimitException;
import lockstep.value.ValueOutput;
import org.jspecify.annotations.Nullable;

/**
 * Encodes functions and their arguments on a client. It caches bundles, so the clients of one
 * process should share an instance. Thread-safe.
 */
public final class CallEncoder {
  private static final int MAX_CACHED_BUNDLE_COUNT = 4096;
  private static final long MAX_CACHED_BUNDLE_BYTES = 64L << 20;

  /** Up to this many roots, a linear search is faster than a hash table. */
  private static final int MAX_SCANNED_ROOT_COUNT = 16;

  private static final AtomicBoolean IS_WARM_UP_STARTED = new AtomicBoolean();
  private static final CountDownLatch WARM_UP_END = new CountDownLatch(1);
  private static final long WARM_UP_TIMEOUT_MILLIS = 1000;

  private final CodeVerifier verifier;
  private final CodeResolver codeResolver;

  /** The built-in Vars that have passed the verifier, and whether each one prints. */
  private final Map<Keyword, Boolean> verifiedVars = new ConcurrentHashMap<>();

  /** The key lists the classes, Vars and other definitions that a payload names, in order. */
  private final Map<List<Object>, CapturedBundle> bundles = new ConcurrentHashMap<>();

  private long cachedBundleBytes;
  private volatile @Nullable ExtensionTables extensionTables;

  public CallEncoder(CodeVerifier verifier) {
    this.verifier = verifier;
    this.codeResolver = new ClientCodeResolver(this, verifier);
  }

  /**
   * Loads the agent and the capture code on a background thread, once per process, so that the
   * first call does not wait for them. A process that compiles no Clojure code needs no agent.
   */
  public void startWarmUp() {
    if (IS_WARM_UP_STARTED.compareAndSet(false, true)) {
      Thread thread = new Thread(this::warmUp, "lockstep-capture-warm-up");
      thread.setDaemon(true);
      thread.start();
    }
  }

  /**
   * Waits for {@link #startWarmUp} to finish. The wait is bounded, because the warm-up may need a
   * class that the calling thread is initializing.
   */
  public void awaitWarmUp() {
    try {
      WARM_UP_END.await(WARM_UP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void warmUp() {
    try {
      Object closure = BuiltIns.getCoreVar("fnil").invoke(BuiltIns.getCoreVar("inc").deref(), 0L);
      encode(closure, BuiltIns.getCoreVar("spread"));
      if (isClojureApiLoadedFromSource()) {
        ClassFiles.warmUpAgent();
      }
    } catch (UnencodableValueException expected) {
      // The first call that needs the agent reports why it is missing.
    } finally {
      WARM_UP_END.countDown();
    }
  }

  private static boolean isClojureApiLoadedFromSource() {
    Namespace api = Namespace.find(Symbol.intern("lockstep.core"));
    Var connect = api == null ? null : api.findInternedVar(Symbol.intern("connect"));
    return connect != null
        && connect.getRawRoot().getClass().getClassLoader() instanceof DynamicClassLoader;
  }

  /** Returns a codec for state that uses this process's record classes and ships comparators. */
  public ValueCodec createValueCodec(HandleResolver handleResolver) {
    return new ValueCodec(handleResolver, codeResolver);
  }

  /**
   * Encodes {@code values}, which may hold functions, with the calling thread's dynamic bindings.
   * It realizes the lazy sequences and delays that they reach. An exception from one of those, or
   * from the verifier, passes through unchanged.
   *
   * @throws UnencodableValueException if they reach something that cannot be shipped
   * @throws ValueLimitException if the call or its bundle is too large
   */
  public CapturedCall encode(@Nullable Object... values) {
    return encodeCall(values, true);
  }

  /** Encodes a function that runs within another call, and so with that call's extensions. */
  CapturedCall encodeNestedFunction(Object function) {
    return encodeCall(new Object[] {function}, false);
  }

  private ExtensionTables getExtensionTables() {
    ExtensionTables tables = extensionTables;
    if (tables == null || !tables.isCurrent()) {
      tables = new ExtensionTables(this::encodeNestedFunction);
      extensionTables = tables;
    }
    return tables;
  }

  private CapturedCall encodeCall(@Nullable Object[] values, boolean includesExtensions) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
      PayloadWriter writer = new PayloadWriter(output);
      writer.writeCallValues(values);
      CapturedBundle bundle = writer.writeBindings(includesExtensions);
      if (bundle != null) {
        writer.handles.addAll(bundle.handles());
        writer.unlistedHandles.addAll(bundle.unlistedHandles());
      }
      return new CapturedCall(
          new Call(bundle == null ? null : bundle.id(), output.toByteArray()),
          bundle == null ? null : bundle.bytes(),
          writer.handles,
          writer.unlistedHandles,
          writer.store != null || bundle == null ? writer.store : bundle.store(),
          writer.capturedValues);
    }
  }

  /** Returns whether this process built the bundle {@code id} from its own code. */
  boolean hasBuiltBundle(BundleId id) {
    return bundles.values().stream().anyMatch(bundle -> bundle.id().equals(id));
  }

  private CapturedBundle getBundle(List<Object> roots) {
    CapturedBundle bundle = bundles.get(roots);
    if (bundle == null || !bundle.isCurrent()) {
      bundle = new BundleBuilder(codeResolver).buildBundle(roots, verifier);
      cacheBundle(List.copyOf(roots), bundle);
    }
    return bundle;
  }

  private synchronized void cacheBundle(List<Object> roots, CapturedBundle bundle) {
    if (bundles.size() >= MAX_CACHED_BUNDLE_COUNT || cachedBundleBytes > MAX_CACHED_BUNDLE_BYTES) {
      bundles.clear();
      cachedBundleBytes = 0;
    }
    CapturedBundle replaced = bundles.put(roots, bundle);
    cachedBundleBytes += bundle.bytes().length - (replaced == null ? 0 : replaced.bytes().length);
  }

  private final class PayloadWriter extends CaptureWriter {
    final List<Object> capturedValues = new ArrayList<>();
    private final List<Object> roots = new ArrayList<>();
    private @Nullable IdentityHashMap<Object, Integer> rootIndexes;
    private final List<Var> boundVars = new ArrayList<>();
    private boolean hasBuiltInFunction;
    private boolean namesPrintingFunction;

    PayloadWriter(ValueOutput output) {
      super(output, codeResolver);
    }

    @Override
    int getDefinitionIndex(Object definition) {
      if (rootIndexes != null) {
        return rootIndexes.computeIfAbsent(definition, this::addRoot);
      }
      int index = roots.indexOf(definition);
      return index >= 0 ? index : addRoot(definition);
    }

    private int addRoot(Object definition) {
      roots.add(definition);
      if (roots.size() == MAX_SCANNED_ROOT_COUNT) {
        rootIndexes = new IdentityHashMap<>();
        for (int index = 0; index < roots.size(); index++) {
          rootIndexes.put(roots.get(index), index);
        }
      }
      return roots.size() - 1;
    }

    @Override
    void onBuiltInVar(Var var, Keyword name) {
      hasBuiltInFunction = true;
      Boolean isPrinting = verifiedVars.get(name);
      if (isPrinting == null) {
        verifier.verifyVar(name.sym.toString());
        isPrinting = ExtensionTables.isPrintingFunction(name.sym.toString());
        verifiedVars.put(name, isPrinting);
      }
      namesPrintingFunction |= isPrinting;
    }

    @Override
    void onCapturedValue(Object value) {
      capturedValues.add(value);
    }

    /** Ends the payload with the bindings that its code can see, and returns its bundle. */
    @Nullable CapturedBundle writeBindings(boolean includesExtensions) {
      CapturedBundle bundle = null;
      if (hasBuiltInFunction || !roots.isEmpty()) {
        writeSettings();
        bundle = writeApplicationBindings();
        if (includesExtensions && writeExtensionTable(bundle)) {
          bundle = writeApplicationBindings();
        }
      }
      writeValue(null);
      return bundle;
    }

    /** Returns whether the call needs a table, which then extends {@code bundle}. */
    private boolean writeExtensionTable(@Nullable CapturedBundle bundle) {
      Var table =
          getExtensionTables()
              .selectTable(
                  bundle != null,
                  namesPrintingFunction || (bundle != null && bundle.namesPrintingFunction()));
      if (table != null) {
        writeValue(BuiltIns.EXTENSION_TABLE_SETTING_INDEX);
        writeValue(table);
      }
      return table != null;
    }

    private @Nullable CapturedBundle writeApplicationBindings() {
      CapturedBundle bundle = null;
      // A bound value can hold further code, which can read further Vars.
      for (int coveredRootCount = 0; coveredRootCount < roots.size(); ) {
        coveredRootCount = roots.size();
        bundle = getBundle(roots);
        for (Var var : bundle.dynamicVars()) {
          if (var.deref() != var.getRawRoot() && !boundVars.contains(var)) {
            boundVars.add(var);
            writeBinding(var);
          }
        }
      }
      return bundle;
    }

    private void writeSettings() {
      for (int index = 0; index < BuiltIns.SETTINGS.size(); index++) {
        BuiltIns.Setting setting = BuiltIns.SETTINGS.get(index);
        Object value = setting.var().deref();
        if (!Objects.equals(value, setting.defaultValue())) {
          writeValue((long) index);
          writeValue(value);
        }
      }
    }

    private void writeBinding(Var var) {
      writeValue(var);
      try {
        writeValue(var.deref());
      } catch (UnencodableValueException e) {
        throw e.prependPath("the binding of " + var);
      }
    }
  }
}
