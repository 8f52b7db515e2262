package io.blipdb.group.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback TCP proxy whose connections can go silent without closing, as in a long retransmission backoff. */
final class StallingProxy implements Closeable {
    private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger stallCount = new AtomicInteger();

    StallingProxy(int targetPort) throws IOException {
        executor.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                executor.submit(() -> copyBytes(client, server));
                executor.submit(() -> copyBytes(server, client));
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    void stallExistingConnections() {
        stallCount.incrementAndGet();
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        listener.close();
    }

    private Void copyBytes(Socket source, Socket target) throws IOException {
        int initialStallCount = stallCount.get();
        byte[] buffer = new byte[65_536];
        try (source;
                target) {
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                if (stallCount.get() == initialStallCount) {
                    target.getOutputStream().write(buffer, 0, length);
                }
            }
        }
        return null;
    }
}
