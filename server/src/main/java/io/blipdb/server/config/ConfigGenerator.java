package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;

/** Writes one relocatable directory of configuration and credentials for each member. */
public final class ConfigGenerator {
    private ConfigGenerator() {}

    /** Generates a new cluster. {@code settings} maps top-level keys to TOML values, such as {@code "1GiB"} in quotes. */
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
        Files.createDirectories(outputDirectory);
        SecretFiles.writeSecret(new CredentialFiles(outputDirectory).getRootPasswordFile(), rootPassword);
        CertificateAuthority authority = CertificateAuthority.create(outputDirectory);
        for (MemberConfig member : members) {
            writeMemberDirectory(outputDirectory, authority, member, formatConfig(member, members, settings));
        }
    }

    /** Adds the directory of {@code newMember}, which is one of {@code members}, to a generated cluster. */
    public static void generateMember(Path outputDirectory, MemberConfig newMember, List<MemberConfig> members)
            throws IOException {
        ConfigReader.validateMembers(members);
        checkArgument(
                CertificateAuthority.existsIn(outputDirectory),
                "%s is not an output directory of config generate",
                outputDirectory);
        checkAbsent(outputDirectory, newMember);
        writeMemberDirectory(
                outputDirectory,
                CertificateAuthority.load(outputDirectory),
                newMember,
                formatConfig(newMember, members, Map.of()));
    }

    public static Path getConfigFile(Path outputDirectory, String memberName) {
        return outputDirectory.resolve(memberName).resolve(NodeConfig.FILE_NAME);
    }

    private static void checkAbsent(Path outputDirectory, MemberConfig member) {
        Path file = getConfigFile(outputDirectory, member.name());
        checkArgument(!Files.exists(file), "%s already exists", file);
    }

    private static void writeMemberDirectory(
            Path outputDirectory, CertificateAuthority authority, MemberConfig member, String config)
            throws IOException {
        CredentialFiles files = new CredentialFiles(outputDirectory.resolve(member.name()));
        SecretFiles.createPrivateDirectory(files.directory());
        authority.issueCredentials(member, files);
        SecretFiles.writeSecret(files.getRootPasswordFile(), new CredentialFiles(outputDirectory).readRootPassword());
        Files.writeString(
                getConfigFile(outputDirectory, member.name()),
                config,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.SYNC);
    }

    private static String formatConfig(MemberConfig local, List<MemberConfig> members, Map<String, String> settings)
            throws IOException {
        String header = Resources.toString(Resources.getResource(ConfigGenerator.class, NodeConfig.FILE_NAME), UTF_8)
                .replace("${name}", local.name());
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            header = header.replaceFirst(
                    "(?m)^#?" + setting.getKey() + " = .*",
                    Matcher.quoteReplacement(setting.getKey() + " = " + setting.getValue()));
        }
        StringBuilder config = new StringBuilder(header);
        members.forEach(member -> config.append(formatMember(member)));
        return config.toString();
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
