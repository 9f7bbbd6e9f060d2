package lockstep.sandbox.runtime;

import static java.util.Objects.requireNonNull;

import clojure.lang.PersistentArrayMap;
import clojure.lang.RT;
import clojure.lang.Var;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Supplier;
import lockstep.function.DecodedCall;
import lockstep.function.LinkedBundle;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.Result;
import lockstep.sandbox.guard.Budget;
import lockstep.sandbox.guard.ComparisonEvaluator;
import lockstep.sandbox.guard.Meter;
import lockstep.value.LocaleDependentComparator;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** A stored comparator in the sandbox of a client. Initializing this class loads Clojure. */
public final class IsolatedComparator implements ComparisonEvaluator {
  private static final ComparatorLinker LINKER =
      new ComparatorLinker(new ClojureRuntime(output -> false));
  private static final LinkedBundle EMPTY_BUNDLE = LinkedBundle.createEmpty(LINKER, LINKER);

  /** The comparator for elements that have the classes of the bundle {@code id}. */
  private record Linkage(
      @Nullable BundleId id, LinkedBundle elementBundle, Comparator<Object> comparator) {}

  private final byte[] storedForm;
  private final Budget budget;
  private volatile @Nullable Linkage latestLinkage;
  private volatile boolean hasReadDefaults;

  public IsolatedComparator(byte[] storedForm, Budget budget) {
    this.storedForm = storedForm;
    this.budget = budget;
  }

  /** Initializes the code that a first comparison would otherwise have to. */
  public static void warmUp() {
    ValueCodec codec = EMPTY_BUNDLE.getValueCodec();
    codec.decode(codec.encode(RT.vector(RT.set(RT.keyword(null, "key")), 1)));
  }

  @Override
  public boolean hasReadDefaults() {
    return hasReadDefaults;
  }

  @Override
  public Result compareElements(Call call, byte @Nullable [] bundle, byte @Nullable [] elements) {
    Linkage known = latestLinkage;
    return known != null && Objects.equals(known.id(), call.bundleId())
        ? runMetered(budget, () -> runComparator(known, call, elements))
        : runMetered(
            budget.forLoading(),
            () -> runComparator(linkComparator(call.bundleId(), bundle), call, elements));
  }

  private static Result runMetered(Budget runBudget, Supplier<Result> action) {
    Result result = null;
    Throwable thrown = null;
    Object bindingFrame = Var.getThreadBindingFrame();
    Meter meter = Meter.getCurrent();
    meter.startRun(runBudget);
    try {
      result = action.get();
    } catch (Throwable e) {
      thrown = e;
    }
    Throwable violation = meter.endRun();
    Var.resetThreadBindingFrame(bindingFrame);
    thrown = violation != null ? violation : thrown;
    return thrown == null
        ? requireNonNull(result)
        : Failures.describeUnexpected("Loading the comparator", thrown);
  }

  private Linkage linkComparator(@Nullable BundleId id, byte @Nullable [] bundle) {
    LinkedBundle elementBundle = bundle == null ? EMPTY_BUNDLE : LINKER.loadBundle(bundle);
    Meter.getCurrent().addInputBytes(storedForm.length);
    Linkage linkage = new Linkage(id, elementBundle, elementBundle.loadComparator(storedForm));
    latestLinkage = linkage;
    return linkage;
  }

  private Result runComparator(Linkage linkage, Call call, byte @Nullable [] elements) {
    ValueCodec codec = linkage.elementBundle().getValueCodec();
    try {
      Meter.getCurrent().addInputBytes((elements == null ? call.payload() : elements).length);
      Meter.getCurrent().getEnvironment().replaceLocale(linkage.elementBundle().getLocale());
      DecodedCall decoded = linkage.elementBundle().decodeCall(call.payload());
      Var.pushThreadBindings(
          Objects.requireNonNullElse(decoded.bindings(), PersistentArrayMap.EMPTY));
      Object pair = elements == null ? decoded.values()[0] : codec.decode(elements);
      long order = linkage.comparator().compare(RT.nth(pair, 0), RT.nth(pair, 1));
      if (linkage.comparator() instanceof LocaleDependentComparator dependent
          && dependent.hasReadDefaults()) {
        hasReadDefaults = true;
      }
      return new Result.Returned(codec.encode(order));
    } catch (Throwable e) {
      return Failures.describeFailure(e, codec, /* realizesSequences= */ true);
    }
  }
}
