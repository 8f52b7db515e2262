package io.blipdb.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.mysql.packet.PayloadReader;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.net.ssl.SSLContext;

/** Sends arbitrary packets, which no driver would. */
final class RawClient implements AutoCloseable {
    private static final int TLS_REQUEST_BYTES = 32;

    private Socket socket;
    private DataInputStream input;

    RawClient(int port) throws IOException {
        this(port, 0);
    }

    /** {@code receiveBufferBytes} is 0 for the default. It bounds what is received before the test reads it. */
    RawClient(int port, int receiveBufferBytes) throws IOException {
        socket = new Socket();
        if (receiveBufferBytes > 0) {
            socket.setReceiveBufferSize(receiveBufferBytes);
        }
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** Returns the handshake response of the user {@code guest}, who has no password. */
    static byte[] encodeLogin() {
        return encodeLogin(0);
    }

    static byte[] encodeLogin(int extraCapabilities) {
        PacketWriter writer = new PacketWriter();
        writer.writeInteger(
                Capabilities.PROTOCOL_41
                        | Capabilities.SECURE_CONNECTION
                        | Capabilities.CONNECT_WITH_DB
                        | extraCapabilities,
                4);
        writer.writeBytes(new byte[28]);
        writer.writeTerminatedString("guest");
        writer.writeByte(0);
        writer.writeTerminatedString("test");
        return writer.toByteArray();
    }

    static byte[] encodeCommand(int command, String argument) {
        return Bytes.concat(new byte[] {(byte) command}, argument.getBytes(UTF_8));
    }

    static byte[] encodePacket(byte[] payload) {
        PacketWriter writer = new PacketWriter();
        writer.startPacket();
        writer.writeBytes(payload);
        writer.endPacket();
        return writer.toByteArray();
    }

    void logIn() throws IOException {
        logIn(0);
    }

    void logIn(int extraCapabilities) throws IOException {
        readPayload();
        sendPayload(encodeLogin(extraCapabilities));
        assertThat(readErrorNumber()).isZero();
    }

    void logInWithTls() throws IOException, GeneralSecurityException {
        readPayload();
        byte[] login = encodeLogin(Capabilities.SSL);
        sendPayload(Arrays.copyOf(login, TLS_REQUEST_BYTES));
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        socket = context.getSocketFactory().createSocket(socket, "localhost", socket.getPort(), true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        sendPayload(login);
        assertThat(readErrorNumber()).isZero();
    }

    void sendPayload(byte[] payload) throws IOException {
        sendBytes(encodePacket(payload));
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    byte[] readPayload() throws IOException {
        return input.readNBytes(Integer.reverseBytes(input.readInt()) & PacketWriter.MAX_PAYLOAD_BYTES);
    }

    /** Reads a packet, and returns its error number, or 0 if it is no error packet. */
    int readErrorNumber() throws IOException {
        PayloadReader reader = new PayloadReader(readPayload());
        return reader.readByte() == 0xFF ? (int) reader.readInteger(2) : 0;
    }

    /** Reads until the server closes the connection. */
    String readToEnd() throws IOException {
        return new String(input.readAllBytes(), ISO_8859_1);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
