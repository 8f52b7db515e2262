package io.blipdb.group.transport.tcp;

import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.LinkListener;
import io.blipdb.group.transport.repair.RepairSocket;
import io.netty.bootstrap.Bootstrap;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * What all links of one member share.
 *
 * @param resolver runs blocking name lookups
 * @param unlistedPeerListener gets the certificate's subject and the id of each connected member without an address
 */
record LinkContext(
        int localId,
        long processId,
        Supplier<VersionRange> versions,
        PeerTls tls,
        Bootstrap bootstrap,
        RepairSocket repairSocket,
        PacketCompression compression,
        Executor resolver,
        LinkListener listener,
        ObjIntConsumer<String> unlistedPeerListener,
        ThrottledWarnings warnings) {}
