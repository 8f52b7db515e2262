package io.blipdb.server.local;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.monitor.NodeStatus;
import java.io.IOException;
import java.util.List;

/** One node of a {@link LocalCluster}. */
public final class LocalNode extends LocalProcess {
    private final NodeConfig config;

    public LocalNode(NodeConfig config) {
        super(
                config.local().name(),
                List.of("node", "start", "--config", config.file().toString()),
                config.file(),
                config.dataDirectory(),
                config.local().getAdminAddress());
        this.config = config;
    }

    public NodeConfig getConfig() {
        return config;
    }

    public MemberConfig getMember() {
        return config.local();
    }

    public boolean isStandby() {
        Learner learner = config.learner();
        return learner != null && learner.hasRole(LearnerRole.STANDBY);
    }

    /** A standby serves no clients, so it is ready once it follows the members. */
    @Override
    public void checkReady() throws IOException {
        if (!isStandby() || !getAdminClient().fetchStatus().obstacle().equals(NodeStatus.FOLLOWING_STANDBY)) {
            super.checkReady();
        }
    }
}
