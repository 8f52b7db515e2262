package io.blipdb.binlog.source;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.function.LongConsumer;

/**
 * Reports the size of each buffered read. The library copies an event of any size into the heap before it shows the
 * header, so only the socket can interrupt that.
 */
final class MeteredSocket extends Socket {
    private final LongConsumer byteCountListener;

    MeteredSocket(LongConsumer byteCountListener) {
        this.byteCountListener = byteCountListener;
    }

    @Override
    public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int byteCount = in.read(buffer, offset, length);
                byteCountListener.accept(Math.max(byteCount, 0));
                return byteCount;
            }
        };
    }
}
