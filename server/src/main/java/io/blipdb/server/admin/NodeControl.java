package io.blipdb.server.admin;

import io.blipdb.group.Member;
import io.blipdb.replication.verification.ChecksumReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that need the control token. Each blocks until it is complete. */
public interface NodeControl {
    /** Replaces the configured members with {@code members}, provided that they are still {@code expectedMembers}. */
    record MemberChange(List<Member> expectedMembers, List<Member> members, boolean excludesEarlierSnapshots) {}

    /** Returns true once the change is in force, and false if it is committed but waits for an unreachable member. */
    boolean changeMembers(MemberChange change) throws IOException;

    /** Returns once the revocation of the replica or standby {@code name} is committed. */
    void removeLearner(String name) throws IOException;

    /** States that the node's disk was not restored or rolled back since the node last ran. */
    void confirmDisk() throws IOException;

    /** States that the cluster has never run, so the node may found it once all members are present and empty. */
    void permitFounding() throws IOException;

    /** Creates {@code directory} on the node's machine with a consistent backup, and returns its seqno. */
    long createBackup(Path directory) throws IOException;

    ChecksumReport computeChecksums() throws IOException;

    /** Returns the encoded definitions of the node's tables. */
    List<byte[]> listTableRecords() throws IOException;

    /** Returns the current value of a key of the store, or null if it has none. */
    byte @Nullable [] readValue(byte[] key) throws IOException;

    /** Makes {@code root@%}, on all nodes, an unlocked account with every privilege and {@code password}. */
    void resetRootAccount(String password) throws IOException;
}
