package io.blipdb.replication.verification;

import com.google.common.base.Ticker;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.group.Delivery;
import io.blipdb.group.Group;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.storage.StoreCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs both comparisons on one node. Except where noted, its methods run on the serial apply executor. */
public final class ReplicaVerifier {
    private static final int RETAINED_CHECKSUM_COUNT = 16;

    /** The context of a marker's broadcast. */
    public record Request(CompletableFuture<ChecksumReport> report) {}

    private final Group group;
    private final AppliedState appliedState;
    private final Executor workerExecutor;
    private final Ticker ticker;
    private final DivergenceDetector divergenceDetector;
    private final NavigableMap<Long, CompletableFuture<String>> checksumsBySeqno = new TreeMap<>();
    private final List<ChecksumCollector> collectors = new ArrayList<>();

    public ReplicaVerifier(Group group, AppliedState appliedState, Executor workerExecutor, Ticker ticker) {
        this.group = group;
        this.appliedState = appliedState;
        this.workerExecutor = workerExecutor;
        this.ticker = ticker;
        this.divergenceDetector = new DivergenceDetector(group, ticker.read());
    }

    /** Orders a marker, at which every member computes the checksum of its data. Thread-safe. */
    public CompletableFuture<ChecksumReport> requestChecksums() {
        var request = new Request(new CompletableFuture<>());
        group.broadcast(Writeset.createMarker(), request);
        return request.report();
    }

    public void recordRunningHash(long seqno, long hash) {
        divergenceDetector.recordHash(seqno, hash);
    }

    public void onMarker(Delivery.Message marker) {
        // Nobody waits for a marker that a joining node replays.
        if (appliedState.isInPrimaryComponent()) {
            SharedSnapshot snapshot = appliedState.acquireSnapshot();
            checksumsBySeqno.put(
                    marker.seqno(), CompletableFuture.supplyAsync(() -> computeChecksum(snapshot), workerExecutor));
            if (checksumsBySeqno.size() > RETAINED_CHECKSUM_COUNT) {
                checksumsBySeqno.pollFirstEntry();
            }
        }
        if (marker.context() instanceof Request(CompletableFuture<ChecksumReport> report)) {
            collectors.add(new ChecksumCollector(group, marker.seqno(), report, ticker.read()));
        }
    }

    public void handleMessage(int senderId, byte[] payload) {
        switch (VerificationMessage.decode(payload)) {
            case VerificationMessage.RunningHash report -> divergenceDetector.handleReport(senderId, report);
            case VerificationMessage.ChecksumReply reply ->
                collectors.forEach(collector -> collector.handleReply(senderId, reply, ticker.read()));
            case VerificationMessage.ChecksumRequest(long seqno) -> {
                CompletableFuture<String> checksum = checksumsBySeqno.get(seqno);
                if (checksum != null && !checksum.isCompletedExceptionally()) {
                    new VerificationMessage.ChecksumReply(seqno, checksum.getNow("")).sendTo(group, senderId);
                }
            }
        }
    }

    /** Throws if this node has diverged, or if a checksum could not read the store. */
    public void onTick() {
        divergenceDetector.onTick(ticker.read());
        collectors.removeIf(collector -> collector.pollMembers(ticker.read()));
        checksumsBySeqno.values().stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .forEach(BlockingTransactions::awaitCompletion);
    }

    private static String computeChecksum(SharedSnapshot snapshot) {
        Hasher hasher = Hashing.sha256().newHasher();
        byte[] end = Keys.getKeyspaceEnd(Integer.MAX_VALUE);
        try (snapshot;
                StoreCursor cursor = snapshot.getContents().scan(Keys.getKeyspaceStart(0), end, false, false)) {
            while (cursor.next()) {
                byte[] key = cursor.getKey();
                byte[] value = cursor.getValue();
                hasher.putInt(key.length).putBytes(key).putInt(value.length).putBytes(value);
            }
        }
        return hasher.hash().toString();
    }
}
