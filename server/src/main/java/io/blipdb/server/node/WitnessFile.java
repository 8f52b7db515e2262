package io.blipdb.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.hash.Hashing;
import io.blipdb.group.runtime.MappedWitness;
import io.blipdb.group.state.Witness;
import io.blipdb.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the file of a node's {@link Witness}. */
public final class WitnessFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessFile.class);

    /** On any other file system the witness could be rolled back together with the data. */
    static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs");

    private WitnessFile() {}

    /** Returns a path that differs for all nodes of one machine. */
    public static Path getPath(NodeConfig config) {
        String identity = config.dataDirectory() + " " + config.local().getAdminAddress();
        String hash =
                Hashing.farmHashFingerprint64().hashString(identity, UTF_8).toString();
        return config.runtimeDirectory()
                .orElseGet(WitnessFile::getDefaultDirectory)
                .resolve(config.local().name() + "-" + hash + ".witness");
    }

    /** Fails for an unusable {@code runtime_dir}. If only the default is unusable, the node runs without a witness. */
    static Witness openWitness(NodeConfig config, Path logDirectory) throws IOException {
        Path file = getPath(config);
        try {
            prepareDirectory(file.resolveSibling(""));
            // A log directory that does not exist yet is created on the volume of the data directory.
            long attachmentId =
                    VolumeAttachment.readId(Files.exists(logDirectory) ? logDirectory : config.dataDirectory());
            if (attachmentId == MappedWitness.UNKNOWN_ATTACHMENT) {
                LOGGER.warn(
                        "Each restart counts as a reboot, because the file system of {} does not show whether it has stayed mounted; ext4 and XFS do",
                        logDirectory);
            }
            return new MappedWitness(file, attachmentId);
        } catch (IOException e) {
            if (config.runtimeDirectory().isPresent()) {
                throw e;
            }
            LOGGER.warn(
                    "Running without a witness, so each restart counts as a reboot; set runtime_dir ({})",
                    e.toString());
            return Witness.NONE;
        }
    }

    private static Path getDefaultDirectory() {
        String unitDirectory = System.getenv("BLIPDB_RUNTIME_DIR");
        return Path.of(unitDirectory != null ? unitDirectory : "/dev/shm/blipdb-" + System.getProperty("user.name"));
    }

    private static void prepareDirectory(Path directory) throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        String type = Files.getFileStore(directory).type();
        if (!MEMORY_FILE_SYSTEMS.contains(type)) {
            throw new IOException("the runtime directory " + directory + " must be on tmpfs, but is on " + type);
        }
        // Another user could have created the directory first, and could then forge the witness.
        PosixFileAttributes attributes = Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
        boolean isOwnerTrusted = attributes.owner().getName().equals("root")
                || attributes.owner().equals(Files.getOwner(Path.of("/proc/self")));
        if (!isOwnerTrusted || attributes.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
            throw new IOException("the runtime directory " + directory
                    + " must belong to this user or root, and be neither a link nor writable by all");
        }
    }
}
