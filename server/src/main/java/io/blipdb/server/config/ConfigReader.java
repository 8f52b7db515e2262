package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.net.HostAndPort;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.Learner;
import io.blipdb.group.Member;
import io.blipdb.server.config.MemberConfig.Ports;
import io.blipdb.server.config.NodeConfig.ResourceLimits;
import io.blipdb.server.config.NodeConfig.SqlSettings;
import io.blipdb.storage.rocks.Compression;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.toml.TomlMapper;

/** Reads and validates {@code blipdb.toml}. */
public final class ConfigReader {
    static final List<String> KEYS = List.of(
            "name",
            "data_dir",
            "runtime_dir",
            "archive_dir",
            "archive_passphrase_file",
            "compression",
            "bind_address",
            "require_tls",
            "tls_certificate",
            "tls_key",
            "max_connections",
            "slow_query_threshold",
            "audit_dir",
            "audit_retention",
            "drain_timeout",
            "warm_up_timeout",
            "handover_timeout",
            "eviction_timeout",
            "cores",
            "memory",
            "log_retention",
            "snapshot_rate",
            "member");
    /** With the keys that only commands write, and that the template therefore omits. */
    private static final List<String> ALL_KEYS = Stream.concat(
                    KEYS.stream(), Stream.of("promotion_id", "replica", "standby"))
            .toList();

    private static final List<String> MEMBER_KEYS =
            List.of("id", "name", "host", "zone", "weight", "sql_port", "peer_port", "admin_port");
    private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is((char) 0xFEFF);
    private static final TomlMapper MAPPER = new TomlMapper();

    private ConfigReader() {}

    /** Throws {@link IllegalArgumentException}, naming the file and key, for an unknown key or an invalid value. */
    public static NodeConfig readConfig(Path file) throws IOException {
        return parseFile(
                file, ALL_KEYS, table -> parseNode(file.toAbsolutePath().normalize(), table));
    }

    static List<MemberConfig> readMembers(Path file) throws IOException {
        return parseFile(file, ALL_KEYS, ConfigReader::parseMembers);
    }

    static <T> T parseFile(Path file, List<String> knownKeys, Function<TomlTable, T> parser) throws IOException {
        checkArgument(Files.isRegularFile(file), "no configuration file at %s", file);
        String text = BYTE_ORDER_MARK.trimLeadingFrom(readUtf8(file));
        try {
            return parser.apply(new TomlTable(MAPPER.readTree(text), knownKeys));
        } catch (JacksonException e) {
            String line =
                    e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
            throw new IllegalArgumentException(file + line + ": " + e.getOriginalMessage(), e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    private static String readUtf8(Path file) throws IOException {
        try {
            return Files.readString(file);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not valid UTF-8; save it in that encoding", e);
        }
    }

    static void validateMembers(List<MemberConfig> members) {
        Member.validateAll(members.stream().map(MemberConfig::toMember).toList());
        checkDistinctAddresses(members);
    }

    static void checkDistinctAddresses(List<MemberConfig> members) {
        Set<HostAndPort> addresses = new HashSet<>();
        for (MemberConfig member : members) {
            for (int port : List.of(
                    member.ports().sql(), member.ports().peer(), member.ports().admin())) {
                HostAndPort address = HostAndPort.fromParts(member.host(), port);
                checkArgument(
                        addresses.add(address),
                        "%s is used twice; give member %s its own host, or its own sql_port, peer_port and admin_port",
                        address,
                        member.name());
            }
        }
    }

    static List<MemberConfig> parseMembers(TomlTable table) {
        return table.getTables("member", MEMBER_KEYS).stream()
                .map(member -> parseMember(member, 0, Member.ID_LIMIT - 1))
                .toList();
    }

    private static NodeConfig parseNode(Path file, TomlTable table) {
        List<MemberConfig> members = parseMembers(table);
        validateMembers(members);
        String name = table.getString("name");
        Learner learner = LearnerTables.parseLearners(table).stream()
                .filter(listed -> listed.getName().equals(name))
                .findFirst()
                .orElse(null);
        MemberConfig local = Stream.concat(Stream.ofNullable(learner).map(MemberConfig::of), members.stream())
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "name '" + name + "' matches no [[member]], [[replica]] or [[standby]]"));
        Duration handoverTimeout = table.getDuration("handover_timeout", "80ms", GroupConfig.DEFAULT_HANDOVER_TIMEOUT);
        // A shorter timeout would break the promise that a blip under 2 s changes no membership.
        Duration evictionTimeout = table.getDuration("eviction_timeout", "3s", GroupConfig.DEFAULT_EVICTION_TIMEOUT);
        checkArgument(
                handoverTimeout.compareTo(evictionTimeout) < 0, "handover_timeout must be below eviction_timeout");
        return new NodeConfig(
                file,
                local,
                learner,
                table.getQuotedNumber("promotion_id"),
                members,
                parseDataDirectory(file, table),
                table.findPath("runtime_dir", file),
                table.findLocation("archive_dir", file),
                table.findPath("archive_passphrase_file", file),
                parseCompression(table.getString("compression", "lz4")),
                table.getString("bind_address", local.host()),
                handoverTimeout,
                evictionTimeout,
                parseSqlSettings(file, table),
                new ResourceLimits(
                        table.getInteger("cores", 1, 1024),
                        table.getSizeBytes("memory", "512MiB"),
                        table.getSizeBytes("log_retention", "1MiB"),
                        table.getSizeBytes("snapshot_rate", "1MiB")));
    }

    private static Compression parseCompression(String name) {
        return switch (name) {
            case "lz4" -> Compression.LZ4;
            case "zstd" -> Compression.ZSTD;
            default ->
                throw new IllegalArgumentException("compression must be \"lz4\" or \"zstd\", but is '" + name + "'");
        };
    }

    private static Path parseDataDirectory(Path file, TomlTable table) {
        return table.findPath("data_dir", file).orElse(file.resolveSibling("data"));
    }

    private static SqlSettings parseSqlSettings(Path file, TomlTable table) {
        CredentialFiles credentials = new CredentialFiles(file.resolveSibling(""));
        return new SqlSettings(
                table.getBoolean("require_tls"),
                table.findPath("tls_certificate", file).orElse(credentials.getCertificateFile()),
                table.findPath("tls_key", file).orElse(credentials.getKeyFile()),
                table.getInteger("max_connections", 1, 1_000_000).orElse(20_000),
                table.getDuration("slow_query_threshold", "1ms", Duration.ofSeconds(1)),
                table.getDuration("drain_timeout", "0s", Duration.ofSeconds(5)),
                table.getDuration("warm_up_timeout", "0s", Duration.ofSeconds(60)),
                table.findPath("audit_dir", file)
                        .orElse(NodeConfig.getDefaultAuditDirectory(parseDataDirectory(file, table))),
                table.getSizeBytes("audit_retention", "4MiB").orElse(1L << 30));
    }

    static MemberConfig parseMember(TomlTable table, int minId, int maxId) {
        String name = table.getString("name");
        return new MemberConfig(
                table.getInteger("id", minId, maxId)
                        .orElseThrow(() -> new IllegalArgumentException("missing key 'id' for member " + name)),
                name,
                table.getString("host"),
                table.getString("zone", MemberConfig.DEFAULT_ZONE),
                table.getInteger("weight", 0, Member.MAX_WEIGHT).orElse(1),
                new Ports(
                        table.getInteger("sql_port", 1, Ports.MAX_PORT).orElse(Ports.DEFAULT.sql()),
                        table.getInteger("peer_port", 1, Ports.MAX_PORT).orElse(Ports.DEFAULT.peer()),
                        table.getInteger("admin_port", 1, Ports.MAX_PORT).orElse(Ports.DEFAULT.admin())));
    }
}
