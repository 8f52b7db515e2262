package io.blipdb.server.admin;

import com.google.common.net.HostAndPort;
import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.server.archive.BacklogGuard;
import io.blipdb.server.config.DataDirectoryLock;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.config.SecretFiles;
import io.blipdb.server.monitor.NodeStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Controls a node that runs on this machine, through its {@link ControlEndpoint}. */
public final class ControlClient implements NodeControl {
    private final AdminClient client;
    private final String token;

    public ControlClient(NodeConfig config) throws IOException {
        if (DataDirectoryLock.findOwner(config.dataDirectory()).isEmpty()) {
            throw new IOException(config.local().name() + " is not running on this machine");
        }
        InetSocketAddress address =
                config.resolveListenAddress(config.local().ports().admin());
        InetAddress host =
                address.getAddress().isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : address.getAddress();
        client = new AdminClient(HostAndPort.fromParts(host.getHostAddress(), address.getPort()));
        token = SecretFiles.readSecret(config.dataDirectory().resolve(ControlEndpoint.TOKEN_FILE_NAME));
    }

    public NodeStatus fetchStatus() throws IOException {
        return client.fetchStatus();
    }

    @Override
    public boolean changeMembers(MemberChange change) throws IOException {
        return Boolean.parseBoolean(client.postJson(ControlEndpoint.MEMBERS_PATH, token, change));
    }

    @Override
    public void removeLearner(String name) throws IOException {
        client.postJson(ControlEndpoint.LEARNER_REMOVAL_PATH, token, name);
    }

    @Override
    public void confirmDisk() throws IOException {
        client.postJson(ControlEndpoint.DISK_CONFIRMATION_PATH, token, Map.of());
    }

    @Override
    public void permitFounding() throws IOException {
        client.postJson(ControlEndpoint.FOUNDING_PERMIT_PATH, token, Map.of());
    }

    @Override
    public long createBackup(Path directory) throws IOException {
        return Long.parseLong(client.postJson(
                ControlEndpoint.BACKUP_PATH, token, directory.toAbsolutePath().toString()));
    }

    /** See {@link BacklogGuard#acceptGap}. */
    public long acceptArchiveGap() throws IOException {
        return Long.parseLong(client.postJson(ControlEndpoint.ARCHIVE_GAP_PATH, token, Map.of()));
    }

    @Override
    public ChecksumReport computeChecksums() throws IOException {
        return JsonMapper.shared()
                .readValue(client.postJson(ControlEndpoint.CHECKSUMS_PATH, token, Map.of()), ChecksumReport.class);
    }

    @Override
    public List<byte[]> listTableRecords() throws IOException {
        return List.of(JsonMapper.shared()
                .readValue(client.postJson(ControlEndpoint.TABLES_PATH, token, Map.of()), byte[][].class));
    }

    @Override
    public byte @Nullable [] readValue(byte[] key) throws IOException {
        return JsonMapper.shared().readValue(client.postJson(ControlEndpoint.VALUE_PATH, token, key), byte[].class);
    }

    @Override
    public void resetRootAccount(String password) throws IOException {
        client.postJson(ControlEndpoint.ROOT_ACCOUNT_PATH, token, password);
    }
}
