package io.blipdb.replication.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import io.blipdb.group.Channel;
import io.blipdb.group.Delivery;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.storage.PreparedWrite;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes large writesets and builds their writes on a worker, between their preview and their trailer, and tells the origin
 * when to send the trailer. It affects only timing: a writeset that is not prepared has the same verdict and effect. Only the apply
 * thread calls it. See {@code journal/large-writesets.md}.
 */
final class WritesetStager {
    /** The origin waits for the others this long, plus SLOW_MEMBER_FACTOR times as long as it took itself. */
    private static final long MIN_MEMBER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int SLOW_MEMBER_FACTOR = 2;

    /** One writeset at a time is prepared, which bounds the memory, unless its origin is this late with the trailer. */
    private static final long TRAILER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Group group;
    private final Executor workerExecutor;
    private final Ticker ticker;

    /** By the seqno of the preview, oldest first. */
    private final Map<Long, StagedWriteset> stagedWritesets = new LinkedHashMap<>();

    /** By member id, the last preview that the member has prepared. */
    private final long[] preparedSeqnos = new long[Member.NODE_ID_LIMIT];

    WritesetStager(Group group, Executor workerExecutor, Ticker ticker) {
        this.group = group;
        this.workerExecutor = workerExecutor;
        this.ticker = ticker;
    }

    boolean isEmpty() {
        return stagedWritesets.isEmpty();
    }

    void addPreview(Delivery.Preview preview) {
        stagedWritesets.put(preview.seqno(), new StagedWriteset(preview));
    }

    void handleReport(int memberId, byte[] report) {
        preparedSeqnos[memberId] = Math.max(preparedSeqnos[memberId], Longs.fromByteArray(report));
    }

    /**
     * Starts the next preparation if {@code writeFactory} has room for it, and passes the context of each local broadcast
     * whose trailer is due to {@code onTrailerDue}, once. The writesets that were taken must have been certified.
     */
    void advanceWritesets(Supplier<@Nullable PreparedWrite> writeFactory, Consumer<Object> onTrailerDue) {
        for (var iterator = stagedWritesets.values().iterator(); iterator.hasNext(); ) {
            StagedWriteset staged = iterator.next();
            if (staged.isTaken || staged.preview.isAbandoned().getAsBoolean()) {
                iterator.remove();
                staged.closeWrite();
            }
        }
        boolean mayStart = true;
        for (StagedWriteset staged : stagedWritesets.values()) {
            PreparedWrite write = mayStart && staged.writeset == null ? writeFactory.get() : null;
            if (write != null) {
                staged.startPreparation(write);
            }
            if (staged.pendingContext != null && staged.isTrailerDue()) {
                onTrailerDue.accept(staged.pendingContext);
                staged.pendingContext = null;
            }
            mayStart &= staged.isPreparedFor(TRAILER_TIMEOUT_NANOS);
        }
    }

    /** Returns the writeset of a message with {@code trailer} once its preparation ends, or null if that has not started. */
    @Nullable
    Writeset takeWriteset(Delivery.Trailer trailer) {
        StagedWriteset staged = stagedWritesets.get(trailer.previewSeqno());
        if (staged == null) {
            return null;
        }
        staged.isTaken = true;
        return staged.writeset == null ? null : staged.writeset.get();
    }

    private final class StagedWriteset {
        private final Delivery.Preview preview;
        private final long previewNanos = ticker.read();
        private final long initialAppliedSeqno = group.getStatus().appliedSeqno();

        /** Completes with the time, also after a failure, which then repeats on the apply thread. */
        private final CompletableFuture<Long> preparedNanos = new CompletableFuture<>();

        private @Nullable Object pendingContext;
        private @Nullable PreparedWrite preparedWrite;
        private boolean isTaken;

        /** Memoized, so that the apply thread does the work itself rather than wait for a busy executor. */
        private @Nullable Supplier<Writeset> writeset;

        StagedWriteset(Delivery.Preview preview) {
            this.preview = preview;
            this.pendingContext = preview.message().context();
        }

        void startPreparation(PreparedWrite write) {
            preparedWrite = write;
            Delivery.Message message = preview.message();
            writeset =
                    Suppliers.memoize(() -> Writeset.decode(message.payload()).prepareMutations(write));
            CompletableFuture.supplyAsync(requireNonNull(writeset), workerExecutor)
                    .whenComplete((_, _) -> {
                        preparedNanos.complete(ticker.read());
                        group.send(message.originId(), Channel.PREVIEWS, Longs.toByteArray(preview.seqno()));
                    });
        }

        /** The preparation of an abandoned writeset may still be running, so that one is closed at its end. */
        void closeWrite() {
            if (preparedWrite != null) {
                var _ = (isTaken ? CompletableFuture.allOf() : preparedNanos).thenRun(preparedWrite::close);
            }
        }

        boolean isPreparedFor(long durationNanos) {
            return preparedNanos.isDone() && ticker.read() - preparedNanos.resultNow() >= durationNanos;
        }

        boolean isTrailerDue() {
            return preparedNanos.isDone()
                    && (group.getStatus().listAllMembers().stream().noneMatch(this::isAwaited)
                            || isPreparedFor(MIN_MEMBER_TIMEOUT_NANOS
                                    + SLOW_MEMBER_FACTOR * (preparedNanos.resultNow() - previewNanos)));
        }

        /** A member that is absent, or was lagging anyway, gains nothing from a later trailer. */
        private boolean isAwaited(GroupStatus.MemberStatus status) {
            return status.reachable()
                    && status.appliedSeqno() >= initialAppliedSeqno
                    && preparedSeqnos[status.member().id()] < preview.seqno();
        }
    }
}
