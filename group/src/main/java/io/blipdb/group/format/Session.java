package io.blipdb.group.format;

/**
 * One uninterrupted stay of a member in the view.
 *
 * @param sessionId chosen by the member, so that it recognizes the view that admits its current process
 * @param joinViewId the view that began the stay. Fragments carry it, so those of an earlier stay are never delivered.
 */
public record Session(int memberId, long sessionId, long joinViewId) {
    /** The session id or join view id of a member that is outside the view. */
    public static final long NONE = 0;
}
