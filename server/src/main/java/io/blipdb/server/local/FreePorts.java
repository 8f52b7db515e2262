package io.blipdb.server.local;

import io.blipdb.server.config.MemberConfig.Ports;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Scanner;
import java.util.stream.IntStream;

/**
 * Finds ports that stay unused while their node is down. They lie below the ephemeral range, so no outgoing connection
 * takes one. A process reserves a block of ports by listening on the block's first port, so no other process that
 * uses this class takes one either.
 */
public final class FreePorts {
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int MIN_FIRST_PORT = 5000;
    private static final int MAX_FIRST_PORT = 21_000;
    private static final int PORT_COUNT = 11_000;
    private static final int BLOCK_SIZE = 500;

    /** Referenced until the process exits, because the collector closes an unreachable socket. */
    private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

    private static final List<Integer> UNASSIGNED_PORTS = new ArrayList<>();

    private FreePorts() {}

    public static Ports findPorts() throws IOException {
        return new Ports(findPort(), findPort(), findPort());
    }

    public static synchronized int findPort() throws IOException {
        while (true) {
            if (UNASSIGNED_PORTS.isEmpty()) {
                RESERVATIONS.add(reserveBlock());
                int blockStart = RESERVATIONS.getLast().getLocalPort();
                IntStream.range(blockStart + 1, blockStart + BLOCK_SIZE).forEach(UNASSIGNED_PORTS::add);
                // A stopped cluster keeps its ports after the process that chose them has released the block.
                Collections.shuffle(UNASSIGNED_PORTS);
            }
            int port = UNASSIGNED_PORTS.removeLast();
            if (isFree(port)) {
                return port;
            }
        }
    }

    /** Returns {@code preferredPort} if it is free, and otherwise another free port. */
    public static int findPort(int preferredPort) throws IOException {
        return isFree(preferredPort) ? preferredPort : findPort();
    }

    public static boolean isFree(int port) throws IOException {
        try {
            new ServerSocket(port).close();
            return true;
        } catch (BindException e) {
            return false;
        }
    }

    private static ServerSocket reserveBlock() throws IOException {
        int firstPort = findFirstPort();
        for (int port = firstPort; port < firstPort + PORT_COUNT; port += BLOCK_SIZE) {
            try {
                return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
            } catch (BindException _) {
                // The block is already reserved.
            }
        }
        throw new BindException("no free port from " + firstPort + " to " + (firstPort + PORT_COUNT - 1));
    }

    private static int findFirstPort() throws IOException {
        if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
            return MAX_FIRST_PORT;
        }
        try (Scanner range = new Scanner(EPHEMERAL_RANGE_FILE, StandardCharsets.UTF_8)) {
            return Math.clamp(range.nextLong() - PORT_COUNT, MIN_FIRST_PORT, MAX_FIRST_PORT);
        }
    }
}
