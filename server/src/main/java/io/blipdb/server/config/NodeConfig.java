package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.GroupConfig;
import io.blipdb.group.Learner;
import io.blipdb.group.StartMode;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.HeapBudget;
import io.blipdb.storage.rocks.Compression;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The content of one {@code blipdb.toml}. All paths are absolute.
 *
 * @param learner the local node, if it is a replica or standby
 * @param promotionId see {@link GroupConfig#promotionId}
 */
public record NodeConfig(
        Path file,
        MemberConfig local,
        @Nullable Learner learner,
        long promotionId,
        List<MemberConfig> members,
        Path dataDirectory,
        Optional<Path> runtimeDirectory,
        Optional<BackupLocation> archiveLocation,
        Optional<Path> archivePassphraseFile,
        Compression compression,
        String bindAddress,
        Duration handoverTimeout,
        Duration evictionTimeout,
        SqlSettings sql,
        ResourceLimits limits) {
    public static final String FILE_NAME = "blipdb.toml";

    public NodeConfig {
        checkArgument(learner == null || archiveLocation.isEmpty(), "only a member can have an archive_dir");
    }

    /** Settings for client connections. */
    public record SqlSettings(
            boolean requireTls,
            Path certificateFile,
            Path keyFile,
            int maxConnections,
            Duration slowQueryThreshold,
            Duration drainTimeout,
            Duration warmUpTimeout,
            Path auditDirectory,
            long auditRetentionBytes) {}

    /** Explicit limits. An absent one is derived from the machine. */
    public record ResourceLimits(
            OptionalInt coreCount,
            OptionalLong memoryBytes,
            OptionalLong logRetentionBytes,
            OptionalLong snapshotBytesPerSecond) {}

    public CredentialFiles getCredentials() {
        return new CredentialFiles(file.resolveSibling(""));
    }

    public FoundingPermit getFoundingPermit() {
        return new FoundingPermit(file.resolveSibling(""));
    }

    public InetSocketAddress resolveListenAddress(int port) {
        InetSocketAddress address = new InetSocketAddress(bindAddress, port);
        if (address.isUnresolved()) {
            throw new IllegalArgumentException(
                    "cannot resolve '" + bindAddress + "'; correct the member's host or set bind_address");
        }
        return address;
    }

    public GroupConfig toGroupConfig(StartMode startMode) {
        return new GroupConfig(
                local.id(),
                members.stream().map(MemberConfig::toMember).toList(),
                handoverTimeout,
                evictionTimeout,
                startMode,
                HeapBudget.PROCESS.getGroupBufferLimits(),
                VersionRange.SUPPORTED,
                learner,
                promotionId);
    }

    public static Path getDefaultAuditDirectory(Path dataDirectory) {
        return dataDirectory.resolve("audit");
    }
}
