package io.blipdb.group.transport.tcp;

import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.LinkListener;
import io.blipdb.group.transport.repair.RepairSocket;
import io.netty.bootstrap.Bootstrap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** What all links of one member share. {@code resolver} runs blocking name lookups. */
record LinkContext(
        int localId,
        long processId,
        Supplier<VersionRange> versions,
        PeerTls tls,
        Bootstrap bootstrap,
        RepairSocket repairSocket,
        Executor resolver,
        LinkListener listener,
        ThrottledWarnings warnings) {}
