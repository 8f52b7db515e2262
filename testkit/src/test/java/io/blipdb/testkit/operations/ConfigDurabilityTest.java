package io.blipdb.testkit.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.HostAndPort;
import io.blipdb.server.config.CertificateRotation;
import io.blipdb.server.config.ConfigGenerator;
import io.blipdb.server.config.FoundingPermit;
import io.blipdb.server.config.MemberSpecification;
import io.blipdb.server.config.RouterConfigGenerator;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class ConfigDurabilityTest {
    @Test
    void powerLossAfterACommandChangesNoFile(@TempDir Path directory) throws Throwable {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        Path mountPoint = directory.resolve("volume");
        Path output = mountPoint.resolve("clusters/shop");
        List<Executable> commands = List.of(
                () -> ConfigGenerator.generateCluster(
                        output, List.of(MemberSpecification.parseMember(0, "a=127.0.0.1")), "password", Map.of()),
                () -> new FoundingPermit(output.resolve("a")).revoke(),
                () -> ConfigGenerator.generateMember(output, "b=127.0.0.2", null),
                () -> generateRouter(output, "first"),
                () -> generateRouter(output, "second"),
                () -> new CertificateRotation(output).addAuthority(),
                () -> new CertificateRotation(output).reissueCertificates(),
                () -> new CertificateRotation(output).removeOldAuthority());
        try (var volume = new LoopVolume(directory.resolve("volume.img"), mountPoint, 32L << 20, 1 << 14)) {
            for (Executable command : commands) {
                command.execute();
                Map<Path, String> expected = describeFiles(mountPoint);

                volume.dropUnsyncedWrites();

                assertThat(describeFiles(mountPoint)).isEqualTo(expected);
            }
        }
    }

    private static void generateRouter(Path output, String name) throws IOException {
        RouterConfigGenerator.generateRouter(
                output,
                name,
                "east",
                HostAndPort.fromParts("127.0.0.1", 6033),
                HostAndPort.fromParts("127.0.0.1", 7033),
                List.of());
    }

    /** Returns the permissions and the content of everything below {@code root}. */
    private static Map<Path, String> describeFiles(Path root) throws IOException {
        Map<Path, String> descriptions = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                descriptions.put(
                        path,
                        PosixFilePermissions.toString(Files.getPosixFilePermissions(path))
                                + (Files.isDirectory(path) ? "" : Files.readString(path)));
            }
        }
        return descriptions;
    }
}
