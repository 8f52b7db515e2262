package io.blipdb.mysql;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A TCP relay in front of a node or a router, which can hold back either direction or break its connections. */
final class FaultyLink implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final int nodePort;
    private final Runnable requestListener;
    private boolean holdsRequests;
    private boolean holdsResponses;

    FaultyLink(int nodePort) throws IOException {
        this(nodePort, () -> {});
    }

    /** {@code requestListener} runs before each chunk of a request is passed on. */
    FaultyLink(int nodePort, Runnable requestListener) throws IOException {
        this.requestListener = requestListener;
        this.nodePort = nodePort;
        Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** Held bytes are delivered once their direction is released. */
    synchronized void holdTraffic(boolean requests, boolean responses) {
        holdsRequests = requests;
        holdsResponses = responses;
        notifyAll();
    }

    /** Closes the current connections and refuses new ones. */
    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        holdTraffic(false, false);
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket router = listener.accept();
                Socket node = new Socket(InetAddress.getLoopbackAddress(), nodePort);
                sockets.addAll(List.of(router, node));
                Thread.startVirtualThread(() -> relayBytes(router, node, true));
                Thread.startVirtualThread(() -> relayBytes(node, router, false));
            }
        } catch (IOException _) {
            // The link or the node is closed.
        }
    }

    private void relayBytes(Socket source, Socket target, boolean isRequest) {
        byte[] buffer = new byte[64 * 1024];
        try (target) {
            target.setTcpNoDelay(true);
            int byteCount;
            do {
                byteCount = source.getInputStream().read(buffer);
                if (isRequest) {
                    requestListener.run();
                }
                awaitRelease(isRequest);
                target.getOutputStream().write(buffer, 0, Math.max(0, byteCount));
            } while (byteCount >= 0);
        } catch (IOException | InterruptedException _) {
            // One end has closed its connection.
        }
    }

    private synchronized void awaitRelease(boolean isRequest) throws InterruptedException {
        while (isRequest ? holdsRequests : holdsResponses) {
            wait();
        }
    }
}
