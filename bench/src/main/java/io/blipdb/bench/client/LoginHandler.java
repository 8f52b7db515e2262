package io.blipdb.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the connection phase, then replaces itself with an {@link AsyncConnection}. */
final class LoginHandler extends PacketHandler {
    /** LONG_PASSWORD, CONNECT_WITH_DB, PROTOCOL_41, TRANSACTIONS, SECURE_CONNECTION and PLUGIN_AUTH. */
    private static final int CAPABILITIES = 0x1 | 0x8 | 0x200 | 0x2000 | 0x8000 | 0x80000;

    private static final int TLS_CAPABILITY = 0x800;
    private static final int UTF8MB4_GENERAL_CI = 45;
    private static final int MORE_DATA_PACKET = 1;
    private static final byte PUBLIC_KEY_REQUEST = 2;
    private static final int FULL_AUTHENTICATION_REQUIRED = 4;

    private final Target target;
    private final HostAndPort endpoint;
    private final @Nullable SslContext tls;
    private final CompletableFuture<AsyncConnection> outcome;
    private final byte[] nonce = new byte[20];
    private int nextSequence;

    LoginHandler(
            Target target, HostAndPort endpoint, @Nullable SslContext tls, CompletableFuture<AsyncConnection> outcome) {
        this.target = target;
        this.endpoint = endpoint;
        this.tls = tls;
        this.outcome = outcome;
    }

    @Override
    void handlePacket(ChannelHandlerContext context, int sequence, ByteBuf payload)
            throws IOException, GeneralSecurityException {
        nextSequence = sequence + 1;
        int type = payload.getUnsignedByte(payload.readerIndex());
        if (type == ERROR_PACKET) {
            QueryResult result = new QueryResult();
            readError(payload, result);
            throw new IOException(endpoint + " refused the login with " + result.describeError());
        }
        payload.skipBytes(1);
        if (sequence == 0) {
            answerGreeting(context, payload);
        } else if (type == EOF_PACKET) {
            String plugin = readTerminatedString(payload);
            payload.readBytes(nonce);
            sendPacket(context, PasswordProofs.computeScramble(plugin, target.password(), nonce));
        } else if (type == MORE_DATA_PACKET) {
            continueAuthentication(context, payload);
        } else {
            AsyncConnection connection = new AsyncConnection(context.channel());
            context.pipeline().replace(this, "statements", connection);
            outcome.complete(connection);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        outcome.completeExceptionally(Throwables.getRootCause(cause));
    }

    private void answerGreeting(ChannelHandlerContext context, ByteBuf greeting) throws GeneralSecurityException {
        // Skipped: the server version and connection id, then the flags between the two parts of the nonce.
        greeting.skipBytes(greeting.bytesBefore((byte) 0) + 1 + Integer.BYTES);
        greeting.readBytes(nonce, 0, 8).skipBytes(19).readBytes(nonce, 8, 12).skipBytes(1);
        String plugin = readTerminatedString(greeting);
        ByteBuf response = Unpooled.buffer()
                .writeIntLE(CAPABILITIES | (tls == null ? 0 : TLS_CAPABILITY))
                .writeIntLE(1 << 24)
                .writeByte(UTF8MB4_GENERAL_CI)
                .writeZero(23);
        if (tls != null) {
            sendPacket(context, ByteBufUtil.getBytes(response));
            context.pipeline().addFirst(tls.newHandler(context.alloc(), endpoint.getHost(), endpoint.getPort()));
        }
        byte[] scramble = PasswordProofs.computeScramble(plugin, target.password(), nonce);
        response.writeCharSequence(target.user() + '\0', UTF_8);
        response.writeByte(scramble.length).writeBytes(scramble);
        response.writeCharSequence(target.database() + '\0' + plugin + '\0', UTF_8);
        sendPacket(context, ByteBufUtil.getBytes(response));
    }

    private void continueAuthentication(ChannelHandlerContext context, ByteBuf payload)
            throws GeneralSecurityException {
        if (payload.readableBytes() > 1) {
            sendPacket(context, PasswordProofs.encryptPassword(payload.toString(UTF_8), target.password(), nonce));
        } else if (payload.readByte() == FULL_AUTHENTICATION_REQUIRED) {
            sendPacket(
                    context,
                    tls == null ? new byte[] {PUBLIC_KEY_REQUEST} : (target.password() + '\0').getBytes(UTF_8));
        }
    }

    private void sendPacket(ChannelHandlerContext context, byte[] payload) {
        context.writeAndFlush(Unpooled.buffer()
                .writeMediumLE(payload.length)
                .writeByte(nextSequence++)
                .writeBytes(payload));
    }

    private static String readTerminatedString(ByteBuf payload) {
        String text =
                payload.readCharSequence(payload.bytesBefore((byte) 0), UTF_8).toString();
        payload.skipBytes(1);
        return text;
    }
}
