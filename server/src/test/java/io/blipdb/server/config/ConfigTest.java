package io.blipdb.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.StartMode;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigTest {
    private static final List<MemberConfig> MEMBERS = List.of(
            MemberSpecification.parseMember(0, "a=127.0.0.1,zone=east,weight=2"),
            MemberSpecification.parseMember(1, "b=localhost,sql_port=3307"),
            MemberSpecification.parseMember(2, "c=::1"));

    @TempDir
    Path directory;

    private Path file;

    @BeforeEach
    void generateCluster() throws IOException {
        ConfigGenerator.generateCluster(directory, MEMBERS, " p\"w ", Map.of());
        file = ConfigGenerator.getConfigFile(directory, "a");
    }

    @Test
    void memberDirectoryIsRelocatable() throws IOException {
        Path moved = Files.move(directory.resolve("a"), directory.resolve("moved"));

        NodeConfig config = ConfigReader.readConfig(moved.resolve("blipdb.toml"));

        assertThat(config.members()).isEqualTo(MEMBERS);
        assertThat(config.local())
                .isEqualTo(new MemberConfig(0, "a", "127.0.0.1", "east", 2, new MemberConfig.Ports(3306, 4567, 9200)));
        assertThat(config.dataDirectory()).isEqualTo(moved.resolve("data"));
        assertThat(config.getCredentials().readRootPassword()).isEqualTo(" p\"w ");
    }

    @Test
    void secretsAreOwnerOnlyAndAreRefusedOtherwise() throws IOException {
        for (String name : List.of("ca.key", "root-password", "a/node.key", "a/root-password")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                    .isEqualTo("rw-------");
        }
        assertThat(directory.resolve("a/ca.key")).doesNotExist();

        Files.setPosixFilePermissions(
                directory.resolve("a/root-password"), PosixFilePermissions.fromString("rw-r--r--"));

        assertThatThrownBy(ConfigReader.readConfig(file).getCredentials()::readRootPassword)
                .hasMessageContaining("chmod 600");
    }

    @Test
    void templateShowsEveryKeyWithItsDefault() throws IOException {
        NodeConfig defaults = ConfigReader.readConfig(file);
        assertThat(Files.readString(file)).contains(ConfigReader.KEYS);

        Files.writeString(file, Files.readString(file).replaceAll("(?m)^#(?=[a-z])", ""));

        NodeConfig explicit = ConfigReader.readConfig(file);
        assertThat(explicit.sql()).isEqualTo(defaults.sql());
        assertThat(explicit.toGroupConfig(StartMode.JOIN)).isEqualTo(defaults.toGroupConfig(StartMode.JOIN));
        assertThat(NodeResources.detect(explicit)).isEqualTo(new NodeResources(8, 8L << 30, 40L << 30));
    }

    @Test
    void byteOrderMarkAndCarriageReturnsAreAccepted() throws IOException {
        NodeConfig expected = ConfigReader.readConfig(file);

        Files.writeString(file, (char) 0xFEFF + Files.readString(file).replace("\n", "\r\n"));

        assertThat(ConfigReader.readConfig(file)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `#cores = 8`  | core = 8                | unknown key 'core'
            `#cores = 8`  | cores = "8"             | cores must be an integer
            `#cores = 8`  | cores = 1.5             | cores must be an integer
            `#cores = 8`  | cores 8                 | blipdb.toml, line
            `#cores = 8`  | eviction_timeout = "1s" | eviction_timeout must be at least 3s
            `#cores = 8`  | eviction_timeout = 10   | eviction_timeout must be a quoted integer
            `#cores = 8`  | require_tls = "yes"     | require_tls must be true or false
            `#cores = 8`  | archive_dir = "gs://a"  | archive_dir: expected a path in the local file system
            `#cores = 8`  | archive_dir = "s3://a"  | archive_dir: expected s3://BUCKET/PREFIX
            `#cores = 8`  | runtime_dir = "-"       | runtime_dir: expected a path in the local file system
            `#cores = 8`  | tls_key = "file:/a.key" | tls_key: expected a path in the local file system
            weight = 2    | wieght = 2              | unknown key 'wieght'
            weight = 2    | weight = -1             | weight must be an integer from 0 to 255
            id = 1        | id = 0                  | duplicate member id 0
            name = "b"    | name = "c"              | duplicate member name c
            name = "a"    | name = "z"              | name 'z' matches no [[member]]
            """)
    void invalidSettingIsRefusedByName(String original, String replacement, String expectedMessage) throws IOException {
        Files.writeString(file, Files.readString(file).replaceFirst(original, replacement));

        assertThatThrownBy(() -> ConfigReader.readConfig(file))
                .hasMessageContainingAll(file.toString(), expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            d                       | must have the form
            d=host:4567             | without a port
            ../d=host               | member name
            d=host,rack=1           | unknown options [rack]
            d=host,weight=heavy     | weight must be an integer
            d=host,zone=x,zone=y    | repeats zone
            a=host                  | duplicate member name a
            d=127.0.0.1             | 127.0.0.1:3306 is used twice
            """)
    void invalidMemberIsRefused(String specification, String expectedMessage) {
        assertThatThrownBy(() -> ConfigGenerator.generateMember(directory, specification, null))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void replacementGetsANewId() throws IOException {
        MemberConfig added = ConfigGenerator.generateMember(directory, "d=::1", "c");

        assertThat(added.id()).isEqualTo(3);
        assertThat(ConfigReader.readConfig(ConfigGenerator.getConfigFile(directory, "d"))
                        .members())
                .containsExactly(MEMBERS.get(0), MEMBERS.get(1), added);
    }

    @Test
    void replacementOfTheOnlyMemberKnowsItsAddress() throws IOException {
        Path output = directory.resolve("single");
        ConfigGenerator.generateCluster(output, MEMBERS.subList(0, 1), "password", Map.of());

        MemberConfig added = ConfigGenerator.generateMember(output, "d=host", "a");

        assertThat(ConfigReader.readConfig(ConfigGenerator.getConfigFile(output, "d"))
                        .members())
                .containsExactly(MEMBERS.getFirst(), added);
        assertThat(ConfigGenerator.readMembers(output)).containsExactly(added);
    }

    @Test
    void idOfARemovedMemberIsNotIssuedAgain() throws IOException {
        Directories.deleteRecursively(directory.resolve("c"));
        deleteLastMemberTable();
        assertThat(ConfigGenerator.generateMember(directory, "d=host", null).id())
                .isEqualTo(3);

        Directories.deleteRecursively(directory.resolve("d"));
        deleteLastMemberTable();
        assertThat(ConfigGenerator.generateMember(directory, "e=host", null).id())
                .isEqualTo(4);
    }

    @Test
    void idsOfAnEarlierReleaseContinueAfterThoseThatTheMembersFilesList() throws IOException {
        Files.writeString(directory.resolve("members.toml"), ConfigGenerator.formatMembers(MEMBERS.subList(0, 2)));

        assertThat(ConfigGenerator.generateMember(directory, "d=host", null).id())
                .isEqualTo(3);
    }

    private void deleteLastMemberTable() throws IOException {
        Path file = directory.resolve("members.toml");
        String text = Files.readString(file);
        Files.writeString(file, text.substring(0, text.lastIndexOf("[[member]]")));
    }

    @Test
    void rotationStepsThatWouldDisconnectMembersAreRefused() throws IOException {
        CertificateRotation rotation = new CertificateRotation(directory);
        rotation.addAuthority();
        String trusted = Files.readString(directory.resolve("a/ca.pem"));
        rotation.addAuthority();
        assertThat(directory.resolve("a/ca.pem")).hasContent(trusted);
        assertThatThrownBy(rotation::removeOldAuthority).hasMessageContaining("run reissue first");
        assertThatThrownBy(() -> ConfigGenerator.generateMember(directory, "d=host", null))
                .hasMessageContaining("is being replaced");

        rotation.reissueCertificates();
        assertThatThrownBy(rotation::addAuthority).hasMessageContaining("run remove-old-authority first");
        ConfigGenerator.generateMember(directory, "d=host", null);
        assertThat(directory.resolve("d/ca.pem")).hasContent(trusted);
    }

    @Test
    void existingCredentialsAreNeverOverwritten() {
        assertThatThrownBy(() -> ConfigGenerator.generateCluster(directory, MEMBERS, "other", Map.of()))
                .hasMessageContaining("already holds");
    }

    @Test
    void foundingPermitExpiresAndIsRevokedWhenAMemberIsAdded() throws IOException {
        FoundingPermit permit =
                new FoundingPermit(directory.resolve(MEMBERS.getFirst().name()));
        assertThat(permit.isValidAt(Instant.now())).isTrue();
        assertThat(permit.isValidAt(Instant.now().plus(Duration.ofHours(25)))).isFalse();

        ConfigGenerator.generateMember(directory, "added=added.example.com", null);

        assertThat(permit.isValidAt(Instant.now())).isFalse();
        assertThat(new FoundingPermit(directory.resolve("added")).isValidAt(Instant.now()))
                .isFalse();
    }

    @Test
    void fileInAnotherEncodingIsRefusedWithTheCause() throws IOException {
        Path file = Files.writeString(directory.resolve("utf16.toml"), "name = \"db1\"", StandardCharsets.UTF_16);

        assertThatThrownBy(() -> ConfigReader.readConfig(file))
                .hasMessageContainingAll("utf16.toml", "not valid UTF-8");
    }
}
