package io.blipdb.replication.capture;

import io.blipdb.replication.ChangeSink;
import io.blipdb.replication.CommittedWrites;
import java.util.function.Supplier;

/** A sink without output, whose prepared values all have one size. */
class FakeSink implements ChangeSink {
    private record FakeImage(int sizeBytes) implements ChangeSink.PreparedValue {
        @Override
        public int getSizeBytes() {
            return sizeBytes;
        }
    }

    private final int imageBytes;

    FakeSink(int imageBytes) {
        this.imageBytes = imageBytes;
    }

    @Override
    public boolean needsPreviousValues(int keyspaceId) {
        return true;
    }

    @Override
    public PreparedValue prepareValue(int keyspaceId, byte[] value) {
        return new FakeImage(imageBytes);
    }

    @Override
    public byte[] getSwitchKey() {
        return new byte[0];
    }

    @Override
    public void startOutput(long seqno, Contents contents, byte[] state) {}

    @Override
    public void deleteOutput() {}

    @Override
    public void addCommit(CommittedWrites writes) {}

    @Override
    public void advanceTo(long seqno) {}

    @Override
    public Supplier<byte[]> captureState() {
        return () -> new byte[0];
    }
}
