package io.blipdb.server.migration;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;

/** The names of a source: the address of the command's connections, and the one that the server reports, as behind a tunnel. */
record SourceAddress(HostAndPort connected, HostAndPort reported) {
    static SourceAddress readAddress(Connection source, HostAndPort connected) throws SQLException {
        List<String> row =
                Queries.queryRows(source, "SELECT @@hostname, @@port").getFirst();
        return new SourceAddress(connected, HostAndPort.fromParts(row.getFirst(), Integer.parseInt(row.getLast())));
    }

    boolean isReachedAt(HostAndPort address) {
        return (address.getPort() == connected.getPort() && isSameHost(address.getHost(), connected.getHost()))
                || (address.getPort() == reported.getPort() && isReportedHost(address.getHost()));
    }

    /** A server usually reports its name without the domain. */
    private boolean isReportedHost(String host) {
        return !InetAddresses.isInetAddress(host)
                && (host.equalsIgnoreCase(reported.getHost())
                        || Splitter.on('.').splitToList(host).getFirst().equalsIgnoreCase(reported.getHost()));
    }

    private static boolean isSameHost(String first, String second) {
        try {
            return first.equalsIgnoreCase(second)
                    || !Collections.disjoint(
                            List.of(InetAddress.getAllByName(first)), List.of(InetAddress.getAllByName(second)));
        } catch (UnknownHostException _) {
            return false;
        }
    }
}
