package io.blipdb.server.archive;

import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/** Writes a file of records, each with its length and CRC-32C. */
public abstract class RecordWriter implements Closeable {
    private final DataOutputStream output;

    RecordWriter(OutputStream output) {
        this.output = new DataOutputStream(output);
    }

    static int computeChecksum(byte[] record) {
        var checksum = new CRC32C();
        checksum.update(record);
        return (int) checksum.getValue();
    }

    final void appendRecord(byte[] record) throws IOException {
        output.writeInt(record.length);
        output.writeInt(computeChecksum(record));
        output.write(record);
    }

    final void syncFile() throws IOException {
        output.flush();
        syncOutput();
    }

    final int getSizeBytes() {
        return output.size();
    }

    /** Makes the file durable, with all that the stream has got. */
    abstract void syncOutput() throws IOException;
}
