package io.blipdb.group.transport.tcp;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Resolves a host in the background. A dial never waits for it, since a blip may also cut off the name server. */
final class HostResolver {
    private final Executor executor;
    private final ThrottledWarnings warnings;
    private final AtomicBoolean isResolving = new AtomicBoolean();
    private volatile List<InetAddress> addresses = List.of();
    private int nextAddressIndex;

    HostResolver(Executor executor, ThrottledWarnings warnings) {
        this.executor = executor;
        this.warnings = warnings;
    }

    /** Starts a lookup unless one is running, and returns the addresses of the last successful one in rotation. */
    @Nullable
    InetAddress refreshAddress(String host) {
        if (InetAddresses.isInetAddress(host)) {
            return InetAddresses.forString(host);
        }
        if (isResolving.compareAndSet(false, true)) {
            executor.execute(() -> resolveHost(host));
        }
        List<InetAddress> known = addresses;
        return known.isEmpty() ? null : known.get(Math.floorMod(nextAddressIndex++, known.size()));
    }

    private void resolveHost(String host) {
        try {
            addresses = List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException e) {
            warnings.logWarning("Cannot resolve the peer host " + host + "; retrying");
        } finally {
            isResolving.set(false);
        }
    }
}
