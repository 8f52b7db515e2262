package io.blipdb.server.local;

import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.NodeConfig;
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
}
