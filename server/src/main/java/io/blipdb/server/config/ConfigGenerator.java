package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import io.blipdb.group.Learner;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes one relocatable directory of configuration and credentials for each member. */
public final class ConfigGenerator {
    private ConfigGenerator() {}

    /**
     * Generates a new cluster. {@code settings} maps top-level keys to TOML values, such as {@code "1GiB"} in quotes.
     */
    public static void generateCluster(
            Path outputDirectory, List<MemberConfig> members, String rootPassword, Map<String, String> settings)
            throws IOException {
        ConfigReader.validateMembers(members);
        checkArgument(!rootPassword.isEmpty(), "the root password must not be empty");
        checkArgument(
                !CertificateAuthority.existsIn(outputDirectory),
                "%s already holds the configuration of a cluster",
                outputDirectory);
        checkArgument(ConfigReader.KEYS.containsAll(settings.keySet()), "unknown key in %s", settings.keySet());
        members.forEach(member -> checkAbsent(outputDirectory, member));
        DurableFiles.createDirectories(outputDirectory);
        SecretFiles.writeSecret(new CredentialFiles(outputDirectory).getRootPasswordFile(), rootPassword);
        SecretFiles.writeSecret(
                new CredentialFiles(outputDirectory).getEncryptionKeyFile(), SecretFiles.generateSecret());
        CertificateAuthority authority = CertificateAuthority.create(outputDirectory);
        new MembersFile(outputDirectory).writeMembers(members);
        for (MemberConfig member : members) {
            writeNodeDirectory(
                    outputDirectory, authority, member, "CN=" + member.name(), formatConfig(member, members, settings));
            new FoundingPermit(outputDirectory.resolve(member.name())).issue(Instant.now());
        }
    }

    /** Adds the directory of one more member to a generated cluster, and returns the member with its new id. */
    public static MemberConfig generateMember(Path outputDirectory, String specification, @Nullable String replacedName)
            throws IOException {
        checkNoRotation(outputDirectory);
        MembersFile membersFile = new MembersFile(outputDirectory);
        List<MemberConfig> members = new ArrayList<>(membersFile.readMembers());
        MemberConfig added = MemberSpecification.parseMember(membersFile.findNextId(), specification);
        checkArgument(
                replacedName == null || members.removeIf(member -> member.name().equals(replacedName)),
                "no member named '%s' in %s",
                replacedName,
                outputDirectory);
        checkArgument(
                LearnerGenerator.readLearners(outputDirectory).stream()
                        .noneMatch(learner -> learner.getName().equals(added.name())),
                "a replica or standby is already named '%s'",
                added.name());
        members.add(added);
        // The newcomer dials the current members, so it must know at least one.
        List<MemberConfig> listedMembers = members.size() > 1
                ? members
                : Stream.concat(membersFile.readMembers().stream(), Stream.of(added))
                        .toList();
        ConfigReader.validateMembers(listedMembers);
        checkAbsent(outputDirectory, added);
        // The files of the existing members are about to have an outdated member list.
        for (MemberConfig member : readMembers(outputDirectory)) {
            new FoundingPermit(outputDirectory.resolve(member.name())).revoke();
        }
        writeNodeDirectory(
                outputDirectory,
                CertificateAuthority.load(outputDirectory),
                added,
                "CN=" + added.name(),
                formatConfig(added, listedMembers, Map.of()));
        membersFile.writeMembers(members);
        return added;
    }

    public static Path getConfigFile(Path outputDirectory, String memberName) {
        return outputDirectory.resolve(memberName).resolve(NodeConfig.FILE_NAME);
    }

    static void checkNoRotation(Path outputDirectory) throws IOException {
        checkArgument(
                !new CertificateRotation(outputDirectory).isReissuePending(),
                "the authority in %s is being replaced; run `certificate reissue` first",
                outputDirectory);
    }

    static List<MemberConfig> readMembers(Path outputDirectory) throws IOException {
        return new MembersFile(outputDirectory).readMembers();
    }

    /** Returns the names of all nodes and routers, which share the output directory and the authority. */
    static List<String> listNames(Path outputDirectory) throws IOException {
        return Streams.concat(
                        readMembers(outputDirectory).stream().map(MemberConfig::name),
                        LearnerGenerator.readLearners(outputDirectory).stream().map(Learner::getName),
                        RouterConfigGenerator.readRouters(outputDirectory).stream()
                                .map(RouterConfigGenerator.RouterIdentity::name))
                .toList();
    }

    static void checkAbsent(Path outputDirectory, MemberConfig member) {
        Path file = getConfigFile(outputDirectory, member.name());
        checkArgument(!Files.exists(file), "%s already exists", file);
    }

    static void writeNodeDirectory(
            Path outputDirectory, CertificateAuthority authority, MemberConfig member, String subject, String config)
            throws IOException {
        CredentialFiles files = new CredentialFiles(outputDirectory.resolve(member.name()));
        DurableFiles.createPrivateDirectory(files.directory());
        authority.issueCertificate(subject, member.host(), files);
        PemFiles.writeCertificates(
                files.getAuthorityFile(),
                PemFiles.readCertificates(new CredentialFiles(outputDirectory).getAuthorityFile()));
        CredentialFiles clusterFiles = new CredentialFiles(outputDirectory);
        SecretFiles.writeSecret(files.getRootPasswordFile(), clusterFiles.readRootPassword());
        if (Files.exists(clusterFiles.getEncryptionKeyFile())) {
            SecretFiles.writeSecret(files.getEncryptionKeyFile(), clusterFiles.readEncryptionKey());
        }
        DurableFiles.writeFile(getConfigFile(outputDirectory, member.name()), config);
    }

    static String formatConfig(MemberConfig local, List<MemberConfig> members, Map<String, String> settings)
            throws IOException {
        String header = Resources.toString(Resources.getResource(ConfigGenerator.class, NodeConfig.FILE_NAME), UTF_8)
                .replace("${name}", local.name());
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            header = header.replaceFirst(
                    "(?m)^#?" + setting.getKey() + " = .*",
                    Matcher.quoteReplacement(setting.getKey() + " = " + setting.getValue()));
        }
        return header + formatMembers(members);
    }

    static String formatMembers(List<MemberConfig> members) {
        return members.stream().map(ConfigGenerator::formatMember).collect(Collectors.joining());
    }

    private static String formatMember(MemberConfig member) {
        MemberConfig.Ports ports = member.ports();
        return """

            [[member]]
            id = %d
            name = "%s"
            host = "%s"
            zone = "%s"
            weight = %d
            sql_port = %d
            peer_port = %d
            admin_port = %d
            """.formatted(
                        member.id(),
                        member.name(),
                        member.host(),
                        member.zone(),
                        member.weight(),
                        ports.sql(),
                        ports.peer(),
                        ports.admin());
    }
}
