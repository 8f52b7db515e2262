package io.blipdb.router.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The variable-length fields of frames. Reading never allocates out of proportion to the input. */
public final class Fields {
    public static final byte[] NO_BYTES = {};

    private Fields() {}

    public static void writeArray(ByteBuf target, byte[] bytes) {
        target.writeInt(bytes.length).writeBytes(bytes);
    }

    public static byte[] readArray(ByteBuf source) {
        int length = readLength(source);
        byte[] bytes = length == 0 ? NO_BYTES : new byte[length];
        source.readBytes(bytes);
        return bytes;
    }

    public static void writeString(ByteBuf target, String text) {
        writeArray(target, text.getBytes(UTF_8));
    }

    public static String readString(ByteBuf source) {
        return new String(readArray(source), UTF_8);
    }

    public static void writeAddress(ByteBuf target, InetSocketAddress address) {
        writeArray(target, address.getAddress().getAddress());
        target.writeShort(address.getPort());
    }

    public static InetSocketAddress readAddress(ByteBuf source) {
        try {
            return new InetSocketAddress(InetAddress.getByAddress(readArray(source)), source.readUnsignedShort());
        } catch (UnknownHostException invalidLength) {
            throw new IllegalArgumentException("an address has neither 4 nor 16 bytes", invalidLength);
        }
    }

    public static <T> void writeList(ByteBuf target, Collection<T> elements, BiConsumer<T, ByteBuf> elementWriter) {
        target.writeInt(elements.size());
        for (T element : elements) {
            elementWriter.accept(element, target);
        }
    }

    public static <T> List<T> readList(ByteBuf source, Function<ByteBuf, T> elementReader) {
        int elementCount = readLength(source);
        if (elementCount == 0) {
            return List.of();
        }
        List<T> elements = new ArrayList<>();
        for (int index = 0; index < elementCount; index++) {
            elements.add(elementReader.apply(source));
        }
        return elements;
    }

    private static int readLength(ByteBuf source) {
        int length = source.readInt();
        checkArgument(length >= 0 && length <= source.readableBytes(), "length %s exceeds its frame", length);
        return length;
    }
}
