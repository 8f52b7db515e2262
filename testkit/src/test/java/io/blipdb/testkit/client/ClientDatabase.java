package io.blipdb.testkit.client;

import com.google.common.net.HostAndPort;
import io.blipdb.server.local.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** A new database on a running cluster, and the ways in which tests reach it as root. */
public final class ClientDatabase {
    private final LocalCluster cluster;
    private final List<HostAndPort> endpoints;
    private final String name;
    private final String password;

    ClientDatabase(LocalCluster cluster, List<HostAndPort> endpoints, String name) throws IOException, SQLException {
        this.cluster = cluster;
        this.endpoints = endpoints;
        this.name = name;
        password = cluster.readRootPassword();
        try (Connection connection =
                DriverManager.getConnection("jdbc:mysql://127.0.0.1:" + getPort(0), "root", password)) {
            execute(connection, "CREATE DATABASE " + name);
        }
    }

    /** Returns each row of the first result as its values joined by {@code |}. */
    static List<String> execute(Connection connection, String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            for (ResultSet result = statement.getResultSet(); result != null && result.next(); ) {
                StringJoiner row = new StringJoiner("|");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
                rows.add(row.toString());
            }
        }
        return rows;
    }

    /** Executes {@code sql} on the last node, which the clients under test do not use. */
    List<String> execute(String sql) throws SQLException {
        try (Connection connection = connect(cluster.getNodes().size() - 1)) {
            return execute(connection, sql);
        }
    }

    Connection connect(int nodeIndex) throws SQLException {
        return DriverManager.getConnection(getUrl("mysql", nodeIndex) + "?allowMultiQueries=true", "root", password);
    }

    String getUrl(String driver, int nodeIndex) {
        return "jdbc:%s://127.0.0.1:%d/%s".formatted(driver, getPort(nodeIndex), name);
    }

    int getPort(int nodeIndex) {
        return endpoints.get(nodeIndex % endpoints.size()).getPort();
    }

    public String getName() {
        return name;
    }

    String getPassword() {
        return password;
    }

    public LocalCluster getCluster() {
        return cluster;
    }
}
