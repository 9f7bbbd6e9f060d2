package lockstep.peer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An explicit-state model of the restart proofs of one server and one shard. The server's disk
 * moves between hosts, and can return to a saved image at any start. Host ids are renamed to a
 * canonical form, so the state space is finite and the search needs no bound on the steps.
 *
 * <p>The invariant: a proof never opens a replica whose disk lacks a promise.
 */
final class RestartProofModel {
  /** The rules that the search can omit. */
  enum Rule {
    DISK_MUST_REACH_MARKER,
    PROOF_LISTS_ONLY_VERIFIED_SHARDS,
    PEER_STORES_HOST_ID_BEFORE_ITS_REPORT_COUNTS,
    OTHER_HOST_ID_VOIDS_PROOF,
    PEER_WITHOUT_HOST_ID_CONFIRMS_NOTHING,
    STOP_DROPS_A_SHARD_WITH_UNAWARE_PEERS,
    STOPPED_PEER_FORGETS_HOST_IDS,
    PROOF_IS_VOIDED_BEFORE_HOST_ID_IS_REPLACED,
    TOKEN_NEEDS_EVERY_HOLDER,
    MARKER_NEEDS_A_HOLDER_AFTER_A_STOP,
    MARKER_CHANGES_BEFORE_TOKEN_IS_WRITTEN,
    NEXT_HOST_ID_IS_NOT_ON_DISK
  }

  /** {@code violation} is the shortest sequence of steps that breaks the invariant, or empty. */
  record Outcome(int stateCount, Set<String> stepNames, List<String> violation) {}

  private static final int NO_ID = 0;
  private static final int STOPPED = -1;

  /** Sets of peers and of hosts are bit masks. */
  private record Marker(
      int hostId,
      int previousId,
      int holders,
      boolean needsAllHolders,
      boolean listsShard,
      int unawarePeers) {}

  private record Token(int hostId, int nextId, int holders, boolean listsShard) {}

  private record Disk(boolean hasAllPromises, int reachedMarkers, @Nullable Token token) {}

  private record Step(@Nullable String predecessor, String name) {}

  private static final class State {
    List<@Nullable Marker> markers = new ArrayList<>();
    List<Integer> storedIds = new ArrayList<>();
    Disk disk = new Disk(true, 0, null);
    Disk image = disk;
    int host = STOPPED;
    int registeredPeers;
    int mismatchedPeers;
    boolean isOpen;
    boolean isViolated;

    State copy() {
      State next = new State();
      next.markers.addAll(markers);
      next.storedIds.addAll(storedIds);
      next.disk = disk;
      next.image = image;
      next.host = host;
      next.registeredPeers = registeredPeers;
      next.mismatchedPeers = mismatchedPeers;
      next.isOpen = isOpen;
      return next;
    }

    Marker getMarker() {
      return Objects.requireNonNull(markers.get(host));
    }

    void crash() {
      host = STOPPED;
      registeredPeers = 0;
      mismatchedPeers = 0;
      isOpen = false;
    }

    /**
     * Returns the state with its ids renamed in the order of their first use. Hosts and peers are
     * interchangeable, so it lists each in the direction that their signatures select.
     */
    String createKey() {
      List<Integer> hosts = orderBySignature(markers.size(), this::computeHostSignature);
      List<Integer> peers =
          orderBySignature(storedIds.size(), peer -> computePeerSignature(peer, hosts));
      List<Integer> ids = new ArrayList<>(List.of(NO_ID));
      StringBuilder key = new StringBuilder();
      for (int index : hosts) {
        Marker marker = markers.get(index);
        if (marker == null) {
          key.append('-');
        } else {
          appendId(key, ids, marker.hostId);
          appendId(key, ids, canMatch(marker.previousId) ? marker.previousId : NO_ID);
          appendBits(
              key, reorder(marker.holders, peers), marker.needsAllHolders, marker.listsShard);
          appendBits(key, reorder(marker.unawarePeers, peers), false, false);
        }
      }
      for (Disk copy : List.of(disk, image)) {
        Token token = copy.token;
        boolean hasToken = token != null && (canMatch(token.hostId) || canMatch(token.nextId));
        appendBits(key, reorder(copy.reachedMarkers, hosts), copy.hasAllPromises, hasToken);
        if (token != null && hasToken) {
          appendId(key, ids, token.hostId);
          appendId(key, ids, token.nextId);
          appendBits(key, reorder(token.holders, peers), token.listsShard, false);
        }
      }
      // All ids that only peers have are equivalent, since none can match again.
      peers.forEach(peer -> key.append((char) ('1' + ids.indexOf(storedIds.get(peer)))));
      appendBits(key, reorder(registeredPeers, peers), isOpen, false);
      appendBits(key, reorder(mismatchedPeers, peers), false, false);
      return key.append(hosts.indexOf(host)).toString();
    }

    private int computeHostSignature(int index) {
      Marker marker = markers.get(index);
      int bits =
          (index == host ? 4 : 0)
              + getBit(disk.reachedMarkers, index) * 2
              + getBit(image.reachedMarkers, index);
      return bits * 64
          + (marker == null
              ? 0
              : 1 + marker.holders + 4 * marker.unawarePeers + (marker.listsShard ? 16 : 0));
    }

    private int computePeerSignature(int peer, List<Integer> hosts) {
      int bits = getBit(registeredPeers, peer) * 2 + getBit(mismatchedPeers, peer);
      for (int index : hosts) {
        Marker marker = markers.get(index);
        if (marker != null) {
          bits = bits * 4 + getBit(marker.holders, peer) * 2 + getBit(marker.unawarePeers, peer);
          bits = bits * 2 + (storedIds.get(peer) == marker.hostId ? 1 : 0);
        }
      }
      return bits * 2 + (storedIds.get(peer) == NO_ID ? 1 : 0);
    }

    private static List<Integer> orderBySignature(int count, IntUnaryOperator signature) {
      boolean isReversed = signature.applyAsInt(0) > signature.applyAsInt(count - 1);
      List<Integer> order = new ArrayList<>(count);
      for (int index = 0; index < count; index++) {
        order.add(isReversed ? count - 1 - index : index);
      }
      return order;
    }

    private static int reorder(int mask, List<Integer> order) {
      int result = 0;
      for (int index = 0; index < order.size(); index++) {
        result |= getBit(mask, order.get(index)) << index;
      }
      return result;
    }

    private static int getBit(int mask, int index) {
      return (mask >> index) & 1;
    }

    private boolean canMatch(int id) {
      return id != NO_ID
          && (storedIds.contains(id)
              || markers.stream().anyMatch(marker -> marker != null && marker.hostId == id));
    }

    private static void appendId(StringBuilder key, List<Integer> ids, int id) {
      if (!ids.contains(id)) {
        ids.add(id);
      }
      key.append((char) ('0' + ids.indexOf(id)));
    }

    private static void appendBits(StringBuilder key, int mask, boolean first, boolean second) {
      key.append((char) ('0' + (mask << 2 | (first ? 2 : 0) | (second ? 1 : 0))));
    }
  }

  private final int hostCount;
  private final int peerCount;
  private final Set<Rule> rules;
  private final Map<String, Step> stepsByState = new HashMap<>();
  private final Set<String> stepNames = new TreeSet<>();
  private final Queue<State> frontier = new ArrayDeque<>();
  private int lastId;
  private List<String> violation = List.of();

  RestartProofModel(int hostCount, int peerCount, Set<Rule> rules) {
    this.hostCount = hostCount;
    this.peerCount = peerCount;
    this.rules = rules;
  }

  Outcome search() {
    State initial = new State();
    initial.markers.addAll(Collections.nCopies(hostCount, null));
    initial.storedIds.addAll(Collections.nCopies(peerCount, NO_ID));
    stepsByState.put(initial.createKey(), new Step(null, ""));
    frontier.add(initial);
    while (!frontier.isEmpty() && violation.isEmpty()) {
      State state = frontier.remove();
      Successors successors = new Successors(state);
      successors.add("take a snapshot", next -> next.image = next.disk);
      for (int index = 0; index < peerCount; index++) {
        int peer = index;
        successors.add("peer " + peer + " forgets", next -> next.storedIds.set(peer, NO_ID));
      }
      if (state.host == STOPPED) {
        addStoppedSteps(state, successors);
      } else {
        addRunningSteps(state, successors);
      }
    }
    return new Outcome(stepsByState.size(), stepNames, violation);
  }

  private void addStoppedSteps(State state, Successors successors) {
    successors.add("roll back", next -> next.disk = next.image);
    for (int index = 0; index < hostCount; index++) {
      int host = index;
      successors.add(
          "reboot host " + host,
          next -> {
            next.markers.set(host, null);
            next.disk = withReach(next.disk, host, false);
            next.image = withReach(next.image, host, false);
          });
      // Any other disk is quarantined, which ends its incarnation.
      if (state.markers.get(host) == null
          || contains(state.disk.reachedMarkers, host)
          || !rules.contains(Rule.DISK_MUST_REACH_MARKER)) {
        successors.add("start on host " + host, next -> start(next, host, next.markers.get(host)));
        // The token takes precedence if the marker is of an earlier boot.
        successors.add("start without marker on host " + host, next -> start(next, host, null));
      }
    }
  }

  private void start(State state, int host, @Nullable Marker marker) {
    Token token = state.disk.token;
    if (marker == null && token != null) {
      marker =
          new Marker(
              token.nextId == NO_ID ? ++lastId : token.nextId,
              token.hostId,
              token.holders,
              rules.contains(Rule.TOKEN_NEEDS_EVERY_HOLDER),
              token.listsShard,
              0);
    } else if (marker == null) {
      marker = new Marker(++lastId, NO_ID, 0, false, false, 0);
    }
    state.host = host;
    state.markers.set(host, marker);
    state.disk =
        withReach(new Disk(state.disk.hasAllPromises, state.disk.reachedMarkers, null), host, true);
    state.image = withReach(state.image, host, false);
  }

  private void addRunningSteps(State state, Successors successors) {
    Marker marker = state.getMarker();
    successors.add("crash", State::crash);
    for (int index = 0; index < peerCount; index++) {
      int peer = index;
      successors.add("ping peer " + peer, next -> ping(next, peer));
      successors.add("ping peer " + peer + " and lose the pong", next -> compareAndSet(next, peer));
    }
    // Each count excludes the server itself.
    int majorityCount = peerCount / 2;
    int reportCount = Integer.bitCount(state.registeredPeers);
    int confirmingPeers = state.registeredPeers & ~marker.unawarePeers;
    int acceptedHolders = marker.holders & confirmingPeers;
    if (marker.holders != 0
        && (marker.needsAllHolders ? acceptedHolders == marker.holders : acceptedHolders != 0)) {
      successors.add(
          marker.needsAllHolders ? "use the token" : "use the marker of a stop",
          next -> setCondition(next, marker.listsShard, marker.unawarePeers));
    }
    if (marker.listsShard
        && marker.holders == 0
        && Integer.bitCount(confirmingPeers) >= majorityCount
        && !state.isOpen) {
      successors.add(
          "open by proof",
          next -> {
            next.isOpen = true;
            next.isViolated = !next.disk.hasAllPromises;
          });
    }
    if (reportCount > majorityCount
        || !rules.contains(Rule.PEER_STORES_HOST_ID_BEFORE_ITS_REPORT_COUNTS)) {
      successors.add(
          "open by the reports of a majority of the others", RestartProofModel::repairAndOpen);
    } else if (reportCount == majorityCount && !state.isOpen) {
      successors.add("force", this::force);
    }
    if (state.isOpen || !rules.contains(Rule.PROOF_LISTS_ONLY_VERIFIED_SHARDS)) {
      successors.add("list the shard", next -> setCondition(next, true, 0));
    }
    if (!state.isOpen && (marker.holders != 0 || marker.unawarePeers != 0)) {
      // The conditions give way for the other shards, which are verified.
      successors.add("drop the shard", next -> setCondition(next, false, 0));
    }
    if (state.isOpen) {
      successors.add("promise", next -> advanceLog(next, false));
    }
    for (int subset = 1; subset < 1 << peerCount && marker.holders == 0; subset++) {
      int holders = subset;
      if ((holders & ~state.registeredPeers) == 0) {
        successors.add("stop with holders " + holders, next -> stop(next, holders, true, true));
        boolean isMarkerFirst = rules.contains(Rule.MARKER_CHANGES_BEFORE_TOKEN_IS_WRITTEN);
        successors.add(
            "crash in a stop with holders " + holders,
            next -> stop(next, holders, isMarkerFirst, !isMarkerFirst));
      }
    }
  }

  private static void repairAndOpen(State state) {
    state.isOpen = true;
    state.disk = new Disk(true, state.disk.reachedMarkers, null);
    advanceLog(state, state.image.hasAllPromises);
  }

  /**
   * The operator accepts the loss of earlier promises. The peers that have not reported are
   * stopped.
   */
  private void force(State state) {
    repairAndOpen(state);
    for (int peer = 0; peer < peerCount; peer++) {
      if (!contains(state.registeredPeers, peer)
          && rules.contains(Rule.STOPPED_PEER_FORGETS_HOST_IDS)) {
        state.storedIds.set(peer, NO_ID);
      }
    }
  }

  private static void advanceLog(State state, boolean imageHasAllPromises) {
    state.image =
        withReach(
            new Disk(imageHasAllPromises, state.image.reachedMarkers, state.image.token),
            state.host,
            false);
  }

  /** Makes the marker independent of its holders. */
  private static void setCondition(State state, boolean listsShard, int unawarePeers) {
    Marker marker = state.getMarker();
    state.markers.set(
        state.host,
        new Marker(
            marker.hostId, marker.previousId, 0, false, listsShard, listsShard ? unawarePeers : 0));
  }

  private void compareAndSet(State state, int peer) {
    Marker marker = state.getMarker();
    int storedId = state.storedIds.get(peer);
    if (contains(state.mismatchedPeers, peer)
        || !rules.contains(Rule.PROOF_IS_VOIDED_BEFORE_HOST_ID_IS_REPLACED)
        || (storedId == NO_ID
            ? !rules.contains(Rule.PEER_WITHOUT_HOST_ID_CONFIRMS_NOTHING)
            : storedId == marker.previousId)) {
      state.storedIds.set(peer, marker.hostId);
    }
  }

  private void ping(State state, int peer) {
    compareAndSet(state, peer);
    if (state.storedIds.get(peer) == state.getMarker().hostId) {
      state.registeredPeers |= 1 << peer;
      state.mismatchedPeers &= ~(1 << peer);
    } else {
      state.mismatchedPeers |= 1 << peer;
      Marker marker = state.getMarker();
      if (state.storedIds.get(peer) != NO_ID) {
        if (rules.contains(Rule.OTHER_HOST_ID_VOIDS_PROOF)) {
          setCondition(state, state.isOpen, 0);
        }
      } else if (marker.listsShard) {
        state.markers.set(
            state.host,
            new Marker(
                marker.hostId,
                marker.previousId,
                marker.holders,
                marker.needsAllHolders,
                true,
                marker.unawarePeers | 1 << peer));
      }
    }
  }

  private void stop(State state, int holders, boolean changesMarker, boolean writesToken) {
    Marker marker = state.getMarker();
    boolean listsShard =
        (marker.unawarePeers != 0 && rules.contains(Rule.STOP_DROPS_A_SHARD_WITH_UNAWARE_PEERS))
            ? state.isOpen
            : marker.listsShard;
    if (changesMarker) {
      int awaitedHolders = rules.contains(Rule.MARKER_NEEDS_A_HOLDER_AFTER_A_STOP) ? holders : 0;
      state.markers.set(
          state.host, new Marker(++lastId, marker.hostId, awaitedHolders, false, listsShard, 0));
    }
    if (writesToken) {
      int nextId = rules.contains(Rule.NEXT_HOST_ID_IS_NOT_ON_DISK) ? NO_ID : ++lastId;
      state.disk =
          new Disk(
              state.disk.hasAllPromises,
              state.disk.reachedMarkers,
              new Token(marker.hostId, nextId, holders, listsShard));
    }
    state.crash();
  }

  private static Disk withReach(Disk disk, int host, boolean isReached) {
    int others = disk.reachedMarkers & ~(1 << host);
    return new Disk(disk.hasAllPromises, isReached ? others | 1 << host : others, disk.token);
  }

  private static boolean contains(int mask, int index) {
    return (mask & 1 << index) != 0;
  }

  /** Adds the unvisited successors of one state to the frontier. */
  private final class Successors {
    private final State state;
    private final String key;

    Successors(State state) {
      this.state = state;
      key = state.createKey();
    }

    void add(String name, Consumer<State> step) {
      State next = state.copy();
      step.accept(next);
      stepNames.add(name);
      if (next.isViolated) {
        List<String> names = new ArrayList<>(List.of(name));
        for (Step earlier = stepsByState.get(key);
            earlier != null && earlier.predecessor != null;
            earlier = stepsByState.get(earlier.predecessor)) {
          names.add(0, earlier.name);
        }
        violation = names;
      } else if (stepsByState.putIfAbsent(next.createKey(), new Step(key, name)) == null) {
        frontier.add(next);
      }
    }
  }
}
