package io.blipdb.mysql;

import io.blipdb.replication.channel.ChannelService;
import io.netty.handler.ssl.SslContext;

/**
 * What a server needs to accept the channels of routers.
 *
 * @param tlsContext a server context that requires a certificate of the cluster's authority
 */
public record RouterAccess(SslContext tlsContext, ChannelService channels) {}
