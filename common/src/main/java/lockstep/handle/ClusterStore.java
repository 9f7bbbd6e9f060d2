package lockstep.handle;

/** The store of a client. A process can have clients of several clusters. */
public interface ClusterStore extends Store {
  long getClusterId();
}
