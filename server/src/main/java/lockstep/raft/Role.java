package lockstep.raft;

/** The state that a replica has only as follower, as candidate or as leader. */
sealed interface Role permits FollowerRole, CandidateRole, LeaderRole {
  /** The legal transitions (Raft paper, figure 4). Any role may become a follower. */
  default boolean canChangeTo(Class<? extends Role> next) {
    if (next == LeaderRole.class) {
      return this instanceof CandidateRole candidate && candidate.isElected();
    }
    return next == FollowerRole.class || !(this instanceof LeaderRole);
  }
}
