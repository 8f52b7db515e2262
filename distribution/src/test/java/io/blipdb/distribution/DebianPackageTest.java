package io.blipdb.distribution;

import static io.blipdb.testkit.fault.host.SystemCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs dpkg on a temporary root directory, with a systemctl that only records its arguments. */
class DebianPackageTest {
    private static Path debianPackage;

    @TempDir
    Path root;

    @BeforeAll
    static void buildPackage(@TempDir Path directory) throws IOException {
        assumeTrue(SystemCommands.isRoot(), "dpkg and a change of user need root");
        debianPackage = ReleaseFiles.buildFile(directory, ".deb");
    }

    @BeforeEach
    void installPackage() throws IOException {
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));
        for (String path : List.of("etc", "fake", "run/systemd/system", "var/lib/dpkg")) {
            Files.createDirectories(root.resolve(path));
        }
        Path systemctl = Files.writeString(root.resolve("fake/systemctl"), "#!/bin/sh\necho \"$@\" >>\"$0.log\"\n");
        Files.setPosixFilePermissions(systemctl, PosixFilePermissions.fromString("rwxr-xr-x"));
        runDpkg("--install", debianPackage);
    }

    @Test
    void installationHasAUserAPrivateDirectoryAndValidUnitsThatAreDisabled() throws IOException {
        assertThat(runCommand("stat", "--format=%a %u:%g", root.resolve("var/lib/blipdb")))
                .isEqualToIgnoringNewLines("700 " + readUserAndGroupIds());
        assertThat(runCommand(
                        "find",
                        root.resolve("opt"),
                        "!",
                        "-type",
                        "l",
                        "(",
                        "-perm",
                        "/022",
                        "-o",
                        "!",
                        "-uid",
                        0,
                        ")"))
                .as("files that a user other than root can write")
                .isEmpty();
        assertThat(root.resolve("etc/systemd")).doesNotExist();
        Files.writeString(root.resolve("usr/lib/systemd/system/sysinit.target"), "[Unit]\n");
        assertThat(runCommand(
                        "systemd-analyze",
                        "verify",
                        "--man=no",
                        "--root=" + root,
                        "blipdb.service",
                        "blipdb-router.service"))
                .isEmpty();
        assertThat(runDpkg("--verify", "blipdb")).isEmpty();
    }

    @Test
    void dataOfANodeSurvivesUpgradeAndPurgeWhichAreRefusedWhileItRuns() throws IOException {
        Path home = root.resolve("var/lib/blipdb");
        Path generated = root.resolve("cluster");
        LocalCluster.create(generated, 1);
        runCommand("cp", "--archive", "--no-target-directory", generated.resolve("node1"), home);
        runCommand("chown", "--recursive", readUserAndGroupIds(), home);
        try (LocalCluster cluster = LocalCluster.open(home.getParent())) {
            LocalNode node = cluster.getNodes().getFirst();
            node.setCommandPrefix(createPackageLauncher());
            cluster.start();
            executeSql(cluster, "CREATE DATABASE shop; CREATE TABLE shop.seats (id INT PRIMARY KEY)");
            executeSql(cluster, "INSERT INTO shop.seats VALUES (7)");
            long processId = node.getPid();

            assertThatThrownBy(() -> runDpkg("--install", debianPackage)).hasMessageContaining("systemctl stop");
            assertThatThrownBy(() -> runDpkg("--purge", "blipdb")).hasMessageContaining("systemctl stop");
            assertThat(runDpkg("--verify", "blipdb")).isEmpty();
            assertThat(node.getPid()).isEqualTo(processId);

            cluster.stop();
            String expectedFiles = describeFiles(home);
            runCommand("systemctl", "--root=" + root, "enable", "blipdb");
            runDpkg("--install", debianPackage);
            assertThat(root.resolve("etc/systemd/system/multi-user.target.wants/blipdb.service"))
                    .isSymbolicLink();
            runDpkg("--purge", "blipdb");
            assertThat(root.resolve("opt/blipdb")).doesNotExist();
            assertThat(root.resolve("etc/systemd/system/multi-user.target.wants"))
                    .isEmptyDirectory();
            runDpkg("--install", debianPackage);

            assertThat(describeFiles(home))
                    .contains("encryption.key", "node.key")
                    .isEqualTo(expectedFiles);
            assertThat(node.findProcess()).isEmpty();
            assertThat(Files.readAllLines(root.resolve("fake/systemctl.log"))).containsOnly("daemon-reload");
            node.setCommandPrefix(createPackageLauncher());
            cluster.start();
            assertThat(executeSql(cluster, "SELECT id FROM shop.seats")).endsWith("7");
        }
    }

    /**
     * Returns a command prefix that replaces the checkout's launcher by the package's, and runs it as the package's user.
     * The private /dev/shm keeps that user's witness directory off the machine.
     */
    private List<String> createPackageLauncher() throws IOException {
        String script =
                "shift; mount -t tmpfs tmpfs /dev/shm && exec setpriv --reuid=%s --regid=%s --clear-groups \"$0\" \"$@\""
                        .formatted((Object[]) readUserAndGroupIds().split(":", -1));
        return List.of(
                "unshare",
                "--mount",
                "sh",
                "-c",
                script,
                root.resolve("usr/bin/blipdb").toString());
    }

    private String readUserAndGroupIds() throws IOException {
        return runCommand("awk", "-F:", "$1 == \"blipdb\" { print $3 \":\" $4 }", root.resolve("etc/passwd"))
                .strip();
    }

    /** The root directory has no other package, so dependencies are not checked. */
    private String runDpkg(String action, Object argument) throws IOException {
        return runCommand(
                "env",
                "PATH=" + root.resolve("fake") + ":/usr/sbin:/usr/bin:/sbin:/bin",
                "dpkg",
                "--root=" + root,
                "--log=" + root.resolve("dpkg.log"),
                "--force-script-chrootless,depends",
                action,
                argument);
    }

    private static String describeFiles(Path directory) throws IOException {
        return runCommand("find", directory, "-printf", "%p %m %U:%G\\n", "-type", "f", "-exec", "cksum", "{}", "+");
    }

    private static String executeSql(LocalCluster cluster, String sql) throws IOException {
        return runCommand(
                        "env",
                        "MYSQL_PWD=" + cluster.readRootPassword(),
                        "mariadb",
                        "--no-defaults",
                        "--host=127.0.0.1",
                        "--port="
                                + cluster.getNodes()
                                        .getFirst()
                                        .getMember()
                                        .ports()
                                        .sql(),
                        "--user=root",
                        "--execute=" + sql)
                .strip();
    }
}
