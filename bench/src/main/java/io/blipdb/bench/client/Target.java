package io.blipdb.bench.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a MySQL-protocol cluster and the account to use on them.
 *
 * @param tlsCertificateAuthority PEM file that signs the servers' certificates, or null to connect without TLS
 */
public record Target(
        List<HostAndPort> endpoints,
        String user,
        String password,
        String database,
        @Nullable Path tlsCertificateAuthority) {
    /** How many connections to open at once. It is within the default accept backlog of MySQL and MariaDB. */
    public static final int MAX_PENDING_LOGINS_PER_NODE = 64;

    public Target {
        checkArgument(!endpoints.isEmpty() && endpoints.size() <= 64, "endpoints must name 1 to 64 nodes");
        checkArgument(
                database.matches("\\w{1,64}"),
                "database '%s' must be 1 to 64 letters, digits or underscores",
                database);
        endpoints = List.copyOf(endpoints);
    }

    public Target withEndpoints(List<HostAndPort> otherEndpoints) {
        return new Target(otherEndpoints, user, password, database, tlsCertificateAuthority);
    }

    /** Opens a JDBC connection, for work that is not timed, with {@link #database} selected. */
    public Connection openConnection(int nodeIndex) throws SQLException {
        return connect(nodeIndex, database);
    }

    /** Creates {@link #database} unless it exists. */
    public void createDatabase() throws SQLException {
        createDatabase(0);
    }

    /** Like {@link #createDatabase()}, for endpoints that are separate servers. */
    public void createDatabase(int nodeIndex) throws SQLException {
        try (Connection connection = connect(nodeIndex, "");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE DATABASE IF NOT EXISTS `" + database + "`");
        }
    }

    private Connection connect(int nodeIndex, String selectedDatabase) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", user);
        properties.setProperty("password", password);
        properties.setProperty("allowPublicKeyRetrieval", "true");
        if (tlsCertificateAuthority != null) {
            properties.setProperty("sslMode", "verify-full");
            properties.setProperty("serverSslCert", tlsCertificateAuthority.toString());
        }
        return DriverManager.getConnection(
                "jdbc:mariadb://" + endpoints.get(nodeIndex) + "/" + selectedDatabase, properties);
    }

    /** Omits the password. */
    @Override
    public String toString() {
        return user + "@" + endpoints + "/" + database;
    }
}
