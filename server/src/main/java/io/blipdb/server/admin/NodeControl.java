package io.blipdb.server.admin;

import io.blipdb.group.Member;
import io.blipdb.replication.verification.ChecksumReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The operations that need the control token. Each blocks until it is complete. */
public interface NodeControl {
    /** Replaces the configured members with {@code members}, provided that they are still {@code expectedMembers}. */
    record MemberChange(List<Member> expectedMembers, List<Member> members) {}

    void changeMembers(MemberChange change) throws IOException;

    /** Creates {@code directory} on the node's machine with a consistent backup, and returns its seqno. */
    long createBackup(Path directory) throws IOException;

    ChecksumReport computeChecksums() throws IOException;

    /** Makes {@code root@%}, on all nodes, an unlocked account with every privilege and {@code password}. */
    void resetRootAccount(String password) throws IOException;
}
