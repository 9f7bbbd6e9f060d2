package lockstep.function;

import clojure.lang.APersistentMap;
import clojure.lang.APersistentSet;
import clojure.lang.APersistentVector;
import clojure.lang.DynamicClassLoader;
import clojure.lang.IPersistentMap;
import clojure.lang.IPersistentVector;
import clojure.lang.Keyword;
import clojure.lang.Namespace;
import clojure.lang.PersistentArrayMap;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.handle.DeliveryHandle;
import lockstep.protocol.Call;
import lockstep.protocol.Limits;
import lockstep.protocol.Result;
import lockstep.value.CodeResolver;
import lockstep.value.CollectionTraits;
import lockstep.value.HandleResolver;
import lockstep.value.PlainEncoding;
import lockstep.value.Reflection;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueCodec;
import lockstep.value.ValueLimitException;
import lockstep.value.ValueOutput;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Encodes functions and their arguments on a client. It caches bundles, so the clients of one
 * process should share an instance. Thread-safe.
 */
public final class CallEncoder {
  private static final int MAX_CACHED_BUNDLE_COUNT = 4096;

  /** A cached bundle also keeps the objects that it encodes, so the limit is far below the heap. */
  private static final long MAX_CACHED_BUNDLE_BYTES =
      Math.min(64L << 20, Runtime.getRuntime().maxMemory() / 32);

  /** Up to this many roots, a linear search is faster than a hash table. */
  private static final int MAX_SCANNED_ROOT_COUNT = 16;

  /** A captured collection with fewer elements always travels in the payload. */
  private static final int MIN_PROMOTED_ELEMENT_COUNT = 64;

  private static final AtomicBoolean IS_WARM_UP_STARTED = new AtomicBoolean();
  private static final CountDownLatch WARM_UP_END = new CountDownLatch(1);
  private static final long WARM_UP_TIMEOUT_MILLIS = 1000;

  private final CodeVerifier verifier;
  private final CodeResolver codeResolver;

  /** What a built-in Var that has passed the verifier needs besides its name. */
  private record VarNeeds(boolean isPrinting, boolean readsLocale) {}

  private final Map<Keyword, VarNeeds> verifiedVars = new ConcurrentHashMap<>();

  /** The key lists the classes, Vars and other definitions that a payload names, in order. */
  private final Map<List<Object>, CapturedBundle> bundles = new ConcurrentHashMap<>();

  private final PromotionPolicy promotionPolicy = new PromotionPolicy();
  private final ClassRequests classRequests = new ClassRequests();
  private long cachedBundleBytes;
  private volatile @Nullable ExtensionTables extensionTables;
  private volatile @Nullable RecordLayouts recordLayouts;

  public CallEncoder(CodeVerifier verifier, ComparatorFactory comparatorFactory) {
    this.verifier = verifier;
    this.codeResolver = new ClientCodeResolver(this, comparatorFactory);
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
      ClassPathFiles.recordFileKeys();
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

  /**
   * Returns a codec for state that uses the record classes that the calling code sees, and ships
   * comparators.
   */
  public ValueCodec createValueCodec(HandleResolver handleResolver) {
    ApplicationClasses.addCallerLoaders();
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
    return encodeCall(values, /* canSetBindings= */ false);
  }

  /** Returns whether {@code set!} of {@code var} would succeed in this thread. */
  public static boolean isSettable(Var var) {
    Object binding = var.getThreadBinding();
    return binding != null
        && Reflection.getValue(Reflection.getField(binding.getClass(), "thread"), binding)
            == Thread.currentThread();
  }

  /** Returns the current values of this thread's bindings of application Vars. */
  public static IPersistentMap getApplicationBindings() {
    IPersistentMap bindings = PersistentArrayMap.EMPTY;
    List<Var> vars = OmittedBindings.listBoundVars();
    for (int index = 0; index < vars.size(); index++) {
      Var var = vars.get(index);
      bindings = bindings.assoc(var, var.deref());
    }
    return bindings;
  }

  /** As {@link #encode}. With {@code canSetBindings}, it marks the bindings of this thread. */
  public CapturedCall encodeCall(@Nullable Object[] values, boolean canSetBindings) {
    return encodeValues(values, canSetBindings, /* marksDeliveredValues= */ false);
  }

  /** As {@link #encodeCall}, and gives the call its {@link CapturedCall#markedValues}. */
  public CapturedCall encodeTransaction(@Nullable Object[] values, boolean canSetBindings) {
    return encodeValues(values, canSetBindings, /* marksDeliveredValues= */ true);
  }

  private CapturedCall encodeValues(
      @Nullable Object[] values, boolean canSetBindings, boolean marksDeliveredValues) {
    List<Object> roots;
    try (ValueOutput output = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
      // This pass does not enter large captured collections. Most calls have none.
      PayloadWriter writer =
          new PayloadWriter(output, /* promotesCollections= */ true, canSetBindings);
      writer.marksDeliveredValues = marksDeliveredValues;
      writer.writeCallValues(values);
      if (!writer.hasLargeCollection) {
        return writer.finishCall(values, true);
      }
      roots = List.copyOf(writer.roots);
      if (promotionPolicy.isPromoted(roots)) {
        try {
          return writer.finishCall(values, true);
        } catch (ValueLimitException bundleTooLarge) {
          promotionPolicy.cancelPromotion(roots);
        }
      }
    }
    try (ValueOutput output = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
      PayloadWriter writer =
          new PayloadWriter(output, /* promotesCollections= */ false, canSetBindings);
      writer.marksDeliveredValues = marksDeliveredValues;
      writer.writeCallValues(values);
      CapturedCall call = writer.finishCall(values, true);
      if (writer.areLargeCollectionsPlain) {
        promotionPolicy.recordCall(roots, writer.largeCollectionBytes);
      }
      return call;
    }
  }

  /**
   * Returns whether a call with {@code includedClasses} failed with {@code result} only because it
   * lacked the class of a stored value. It had no effect, and can be repeated after {@link
   * #addRequestedClasses}.
   */
  public boolean acceptClassRequest(ClassRequests.Inclusion includedClasses, Result result) {
    return classRequests.acceptRequest(includedClasses, result);
  }

  /**
   * Returns {@code call} with the classes that servers have requested since. It keeps its encoded
   * values and the roots of its Vars. The calling thread must have the bindings of its caller.
   *
   * @param isCallerWaiting whether the caller is blocked in the call
   * @return null if the call has returned and other data that its code reads has changed since
   */
  public @Nullable CapturedCall addRequestedClasses(CapturedCall call, boolean isCallerWaiting) {
    if (classRequests.updateInclusion(call.requestedClasses()).equals(call.requestedClasses())) {
      return call;
    }
    try (ValueOutput output = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
      CapturedCall extended =
          new PayloadWriter(output, /* promotesCollections= */ false, isCallerWaiting)
              .extendCall(call);
      CapturedBundle earlier = call.code().bundle;
      boolean isUnchanged = isCallerWaiting || earlier == null || earlier.areAssumptionsValid();
      return isUnchanged && relocateReferences(extended) ? extended : null;
    }
  }

  /**
   * Returns false if a changed static field has taken an object that the payload refers to out of
   * the bundle.
   */
  private static boolean relocateReferences(CapturedCall call) {
    CapturedBundle bundle = call.code().bundle;
    return bundle == null
        || call.code().references.stream()
            .allMatch(reference -> reference.relocate(call.call().payload(), bundle));
  }

  /**
   * Returns whether the transaction {@code body}, which cannot be shipped, reaches a local ref, or
   * else reaches no handle and no client.
   */
  public boolean isLocalBody(Object body) {
    return new BundleBuilder(codeResolver, name -> null).isLocalBody(body);
  }

  /** Returns the application class {@code name}, or null if it is absent or cannot be shipped. */
  private @Nullable Class<?> findShippableClass(String name) {
    Class<?> type = ApplicationClasses.findClass(name);
    return type != null && isShippable(type) ? type : null;
  }

  /** For a Var, {@code definition} includes this thread's binding. */
  private boolean isShippable(Object definition) {
    try {
      encodeNestedFunction(definition);
      return true;
    } catch (RuntimeException refusal) {
      return false;
    }
  }

  /** Encodes a function that runs within another call, and so with that call's extensions. */
  CapturedCall encodeNestedFunction(Object function) {
    return encodeWithoutExtensions(new Object[] {function});
  }

  /** Returns the payload for {@code values}, which hold no code and so fit any bundle or none. */
  public byte[] encodeData(@Nullable Object[] values) {
    return encodeWithoutExtensions(values).call().payload();
  }

  CapturedCall encodeWithoutExtensions(@Nullable Object[] values) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
      PayloadWriter writer =
          new PayloadWriter(output, /* promotesCollections= */ false, /* canSetBindings= */ false);

      writer.writeCallValues(values);
      return writer.finishCall(values, false);
    }
  }

  private RecordLayouts getRecordLayouts() {
    RecordLayouts layouts = recordLayouts;
    if (layouts == null || !layouts.isCurrent()) {
      layouts = new RecordLayouts(codeResolver);
      recordLayouts = layouts;
    }
    return layouts;
  }

  private ExtensionTables getExtensionTables() {
    ExtensionTables tables = extensionTables;
    if (tables == null || !tables.isCurrent()) {
      tables = new ExtensionTables(this::encodeNestedFunction);
      extensionTables = tables;
    }
    return tables;
  }

  /** The result agrees with {@code earlier}, unless that is null, on the roots of its Vars. */
  private CapturedBundle getBundle(List<Object> roots, @Nullable CapturedBundle earlier) {
    CapturedBundle bundle = bundles.get(roots);
    if (bundle == null || !bundle.isCurrent() || (earlier != null && !earlier.isCurrent())) {
      // The initializer of a newly reached class may change what the build has already captured.
      Set<Class<?>> reachedClasses = new HashSet<>();
      BundleBuilder builder;
      do {
        builder = new BundleBuilder(codeResolver, this::findShippableClass);
        if (earlier != null) {
          builder.adoptRoots(earlier);
        }
        bundle = builder.buildBundle(roots, verifier);
      } while (reachedClasses.addAll(builder.getReachedClasses()) && !bundle.areAssumptionsValid());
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

    boolean marksDeliveredValues;
    private final List<Object> markedValues = new ArrayList<>();

    /** The bundle of the call that this writer extends. */
    private @Nullable CapturedBundle earlierBundle;

    /** The objects that this writer refers to instead of writing them. */
    private Map<Object, ObjectLocation> bundleObjects = Collections.emptyMap();

    private final List<BundleReference> references = new ArrayList<>();
    private boolean hasSettings;
    final List<Object> roots = new ArrayList<>();
    private @Nullable IdentityHashMap<Object, Integer> rootIndexes;
    private final List<Var> boundVars = new ArrayList<>();
    private final List<Var> settableVars = new ArrayList<>();
    private final boolean canSetBindings;
    private boolean hasBuiltInFunction;
    private boolean namesPrintingFunction;
    private boolean readsLocale;

    private boolean promotesCollections;
    private boolean isInLargeCollection;
    boolean hasLargeCollection;
    int largeCollectionBytes;

    /** Whether they hold no code and nothing mutable, so that calls can share one copy. */
    boolean areLargeCollectionsPlain = true;

    PayloadWriter(ValueOutput output, boolean promotesCollections, boolean canSetBindings) {
      super(output, codeResolver);
      this.canSetBindings = canSetBindings;
      this.promotesCollections = promotesCollections;
    }

    /** Ends the call of {@code values}, which have been written. */
    CapturedCall finishCall(@Nullable Object[] values, boolean includesExtensions) {
      boolean isPromoted = promotesCollections;
      CapturedCall call = finishCall(includesExtensions, classRequests.getInclusion(roots), null);
      CapturedBundle bundle = call.code().bundle;
      if (bundle == null || !sharesObjects(bundle)) {
        return call;
      }
      // Only now is it known which of the values the bundle has too, so they are written again.
      areLargeCollectionsPlain = false;
      try (ValueOutput repeatedOutput = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
        PayloadWriter writer = new PayloadWriter(repeatedOutput, isPromoted, canSetBindings);
        writer.marksDeliveredValues = marksDeliveredValues;
        writer.namesPrintingFunction = namesPrintingFunction;
        writer.earlierBundle = bundle;
        writer.bundleObjects = bundle.objectLocations();
        // A reference to a shared object does not report its clients, which this writer has seen.
        writer.stores.addAll(stores);
        writer.addStoresOf(handles);
        roots.forEach(writer::getDefinitionIndex);
        writer.writeCallValues(values);
        CapturedCall repeated =
            writer.finishCall(includesExtensions, call.requestedClasses(), null);
        return relocateReferences(repeated) ? repeated : call;
      }
    }

    private boolean sharesObjects(CapturedBundle bundle) {
      if (!bundle.objectLocations().isEmpty()) {
        for (Object object : getInstanceNumbers().keySet()) {
          if (bundle.objectLocations().containsKey(object)) {
            return true;
          }
        }
      }
      return false;
    }

    @Override
    @Nullable ObjectLocation findLocation(Object value) {
      return bundleObjects.get(value);
    }

    @Override
    void onBundleReference(Object value) {
      references.add(new BundleReference(output.getSize() - ObjectLocation.BYTES, value));
    }

    @Override
    void onBackReference(Object value) {
      // shouldMark has seen whether a large collection has a marked value.
      areLargeCollectionsPlain &=
          !hasLargeCollection || (marksDeliveredValues && identifiesDelivery(value));
    }

    private CapturedCall finishCall(
        boolean includesExtensions, ClassRequests.Inclusion inclusion, @Nullable Call earlier) {
      promotesCollections = false;
      if (includesExtensions && !inclusion.classes.isEmpty()) {
        inclusion.classes.forEach(this::getDefinitionIndex);
        OmittedBindings.listRequestedVars(inclusion.classes).stream()
            .filter(CallEncoder.this::isShippable)
            .forEach(this::getDefinitionIndex);
      }
      if (readsLocale || !roots.isEmpty()) {
        getDefinitionIndex(LocaleRoot.getCurrent());
      }
      if (includesExtensions && (hasBuiltInFunction || hasClojureRecord || !roots.isEmpty())) {
        RecordLayouts layouts = getRecordLayouts();
        if (!layouts.definition.layouts().isEmpty()) {
          getDefinitionIndex(layouts);
        }
      }
      CapturedBundle bundle = writeBindings(includesExtensions);
      if (includesExtensions) {
        IPersistentVector digests = OmittedBindings.listDigests(boundVars);
        // The digests of an extended call replace the earlier ones.
        if (digests.count() > 0 || earlier != null) {
          writeValue(BuiltIns.OMITTED_BINDINGS_KEY);
          writeValue(digests);
        }
      }
      writeValue(null);
      if (bundle != null) {
        handles.addAll(bundle.handles());
        unlistedHandles.addAll(bundle.unlistedHandles());
        // Unless the payload has a client, the root of a bound Var may have to provide one.
        stores.addAll(stores.isEmpty() ? bundle.stores() : bundle.listReachableStores(boundVars));
      }
      return new CapturedCall(
          new Call(
              bundle == null ? null : bundle.id(),
              earlier == null ? output.toByteArray() : extendPayload(earlier)),
          bundle == null ? null : bundle.bytes(),
          handles,
          unlistedHandles,
          stores,
          markedValues,
          bundle == null ? List.of() : bundle.markedValues(),
          settableVars,
          inclusion,
          new CallCode(roots, bundle, boundVars, hasSettings, namesPrintingFunction, references));
    }

    /**
     * Adds the requested classes to the bundle of {@code call}, and their bindings to its payload.
     */
    CapturedCall extendCall(CapturedCall call) {
      CallCode code = call.code();
      code.roots.forEach(this::getDefinitionIndex);
      earlierBundle = code.bundle;
      boundVars.addAll(code.boundVars);
      references.addAll(code.references);
      settableVars.addAll(call.settableVars());
      hasSettings = code.hasSettings;
      namesPrintingFunction = code.namesPrintingFunction;
      handles.addAll(call.handles());
      unlistedHandles.addAll(call.unlistedHandles());
      stores.addAll(call.stores());
      markedValues.addAll(call.markedValues());

      return finishCall(true, classRequests.updateInclusion(call.requestedClasses()), call.call());
    }

    /** Returns the payload of {@code earlier}, followed by what was written. */
    private byte[] extendPayload(Call earlier) {
      WireWriter payload = new WireWriter();
      payload.writeRaw(earlier.payload(), 0, earlier.payload().length);
      payload.writeBytes(output.toByteArray());
      return payload.toByteArray();
    }

    @Override
    boolean shouldMark(Object value) {
      boolean isMarked = marksDeliveredValues || value instanceof DeliveryHandle;
      // A promoted collection shares no object with the rest of the call.
      areLargeCollectionsPlain &= !isMarked || !isInLargeCollection;
      return isMarked;
    }

    @Override
    boolean canCopyEncoding(PlainEncoding encoding) {
      return encoding.handles().size() <= MAX_LISTED_HANDLES_PER_COLLECTION
          && encoding.maxPartCount() < MIN_PROMOTED_ELEMENT_COUNT;
    }

    @Override
    int addMarkedValue(Object value) {
      markedValues.add(value);
      return markedValues.size() - 1;
    }

    @Override
    protected void writeComposite(Object value) {

      if (!isInInstance() || isInLargeCollection || !isLargeCollection(value)) {
        super.writeComposite(value);
        return;
      }
      hasLargeCollection = true;
      if (promotesCollections) {
        writeDefinition(getDefinitionIndex(new CapturedCollection(value)));
        return;
      }
      int startOffset = output.getSize();
      isInLargeCollection = true;
      super.writeComposite(value);
      isInLargeCollection = false;
      largeCollectionBytes += output.getSize() - startOffset;
    }

    private static boolean isLargeCollection(Object value) {
      boolean isImmutable =
          value instanceof APersistentMap
              || value instanceof APersistentVector
              || value instanceof APersistentSet
              || CollectionTraits.isImmutable(value);
      return isImmutable && RT.count(value) >= MIN_PROMOTED_ELEMENT_COUNT;
    }

    @Override
    void onExtension() {
      areLargeCollectionsPlain &= !isInLargeCollection;
    }

    @Override
    protected void onMutableValue(Object value) {
      areLargeCollectionsPlain &= !isInLargeCollection;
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
      VarNeeds needs = verifiedVars.get(name);
      if (needs == null) {
        String qualifiedName = name.sym.toString();
        verifier.verifyVar(qualifiedName);
        boolean isPrinting = ExtensionTables.isPrintingFunction(qualifiedName);
        // These functions change case, or convert their argument to a string.
        needs = new VarNeeds(isPrinting, isPrinting || qualifiedName.startsWith("clojure.string/"));
        verifiedVars.put(name, needs);
      }
      namesPrintingFunction |= needs.isPrinting();
      readsLocale |= needs.readsLocale();
    }

    /** Writes the bindings that the code of the call can see, and returns its bundle. */
    private @Nullable CapturedBundle writeBindings(boolean includesExtensions) {
      CapturedBundle bundle = null;
      if (hasBuiltInFunction || !roots.isEmpty()) {
        if (!hasSettings) {
          hasSettings = true;
          writeSettings();
        }
        bundle = writeApplicationBindings();
        if (includesExtensions && writeExtensionTable(bundle)) {
          bundle = writeApplicationBindings();
        }
      }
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
        bundle = getBundle(roots, earlierBundle);
        for (Var var : bundle.dynamicVars()) {
          boolean isSettable = canSetBindings && isSettable(var);
          if ((isSettable || var.deref() != var.getRawRoot()) && !boundVars.contains(var)) {
            boundVars.add(var);
            if (isSettable) {
              settableVars.add(var);
              writeValue(true);
            }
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
