package io.blipdb.server.local;

import io.blipdb.server.config.MemberConfig.Ports;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds unused ports below the ephemeral range, where no outgoing connection can take one while its node is down. */
public final class FreePorts {
    private static final int FIRST_PORT = 21_000;
    private static final int PORT_COUNT = 11_000;
    private static final AtomicInteger NEXT_INDEX =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

    private FreePorts() {}

    public static Ports findPorts() throws IOException {
        return new Ports(findPort(), findPort(), findPort());
    }

    public static int findPort() throws IOException {
        for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
            int port = FIRST_PORT + NEXT_INDEX.getAndIncrement() % PORT_COUNT;
            if (isFree(port)) {
                return port;
            }
        }
        throw new BindException("no free port from " + FIRST_PORT + " to " + (FIRST_PORT + PORT_COUNT - 1));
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
}
