package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.blipdb.group.Learner;
import io.blipdb.group.Member;
import java.util.regex.Pattern;

/** One {@code [[member]]} table, or the same fields of a replica or standby. */
public record MemberConfig(int id, String name, String host, String zone, int weight, Ports ports) {
    public static final String DEFAULT_ZONE = "default";

    /** Names become directory names, certificate subjects and metric labels. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    private static final Pattern HOST =
            Pattern.compile("[A-Za-z0-9._-]{1,253}|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*");

    /** The ports that a member listens on. */
    public record Ports(int sql, int peer, int admin) {
        public static final Ports DEFAULT = new Ports(3306, 4567, 9200);
        public static final int MAX_PORT = 65_535;

        public Ports {
            for (int port : new int[] {sql, peer, admin}) {
                checkArgument(port >= 1 && port <= MAX_PORT, "port must be 1 to %s, got %s", MAX_PORT, port);
            }
        }
    }

    public MemberConfig {
        checkName("member name", name);
        checkArgument(NAME.matcher(zone).matches(), "zone '%s' of member %s must match %s", zone, name, NAME);
        checkArgument(
                isHost(host), "host '%s' of member %s must be a name or an IP address, without a port", host, name);
    }

    static void checkName(String kind, String name) {
        checkArgument(NAME.matcher(name).matches(), "%s '%s' must match %s", kind, name, NAME);
    }

    static boolean isHost(String text) {
        return HOST.matcher(text).matches();
    }

    public Member toMember() {
        return new Member(id, name, host, ports.peer(), zone, weight);
    }

    public HostAndPort getSqlAddress() {
        return HostAndPort.fromParts(host, ports.sql());
    }

    public HostAndPort getAdminAddress() {
        return HostAndPort.fromParts(host, ports.admin());
    }

    public static MemberConfig of(Learner learner) {
        return new MemberConfig(
                learner.getId(),
                learner.getName(),
                learner.host(),
                learner.zone(),
                0,
                new Ports(learner.sqlPort(), learner.peerPort(), learner.adminPort()));
    }
}
