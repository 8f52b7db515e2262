package io.blipdb.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.Member;
import io.blipdb.replication.node.Replica;
import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.server.admin.NodeControl;
import io.blipdb.sql.ddl.CatalogService;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Performs an operator's requests on this process's node, and logs them. */
record LocalControl(Group group, Replica replica, CatalogService catalog) implements NodeControl {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeControl.class);

    @Override
    public void changeMembers(MemberChange change) {
        List<Member> current =
                group.getStatus().members().stream().map(MemberStatus::member).toList();
        checkState(
                current.equals(change.expectedMembers()), "the members were changed concurrently; list them and retry");
        group.reconfigure(change.members()).join();
        LOGGER.info("Changed the configured members to {}", change.members());
    }

    @Override
    public long createBackup(Path directory) {
        long seqno = replica.createBackup(directory);
        LOGGER.info("Wrote a backup at seqno {} to {}", seqno, directory);
        return seqno;
    }

    @Override
    public ChecksumReport computeChecksums() {
        return replica.verifyChecksums();
    }

    @Override
    public void resetRootAccount(String password) {
        checkArgument(!password.isEmpty(), "the root password must not be empty");
        catalog.resetRootAccount(password);
        LOGGER.warn("Reset the password and privileges of root at the request of a local operator");
    }
}
