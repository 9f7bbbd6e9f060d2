package lockstep.raft;

/** The state that a replica has only as follower, as candidate or as leader. */
sealed interface Role permits FollowerRole, CandidateRole, LeaderRole {}
