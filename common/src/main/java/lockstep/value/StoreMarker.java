package lockstep.value;

/**
 * Marks a client, or its counterpart on a server. In a call it is encoded as a placeholder, which
 * decodes to {@link HandleResolver#getStore}.
 */
public interface StoreMarker {}
