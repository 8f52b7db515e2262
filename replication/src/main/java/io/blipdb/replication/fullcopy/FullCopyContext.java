package io.blipdb.replication.fullcopy;

import com.google.common.base.Ticker;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.storage.Store;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What full copies need from their node.
 *
 * @param directory holds checkpoints in transit; on the store's file system, so that links and renames work
 * @param executor the serial executor on which all work of full copies runs; it may block on the disk
 * @param flushRequester makes everything applied so far durable
 * @param installer installs a checkpoint directory, and returns the store's new position
 */
public record FullCopyContext(
        Group group,
        Store store,
        Path directory,
        long maxBytesPerSecond,
        Executor executor,
        Executor workerExecutor,
        Ticker ticker,
        Counters counters,
        LongSupplier uniqueIds,
        Supplier<CompletableFuture<DeliveryPosition>> flushRequester,
        Function<Path, CompletableFuture<DeliveryPosition>> installer) {
    String getMemberName(int memberId) {
        return group.getStatus().listAllNodes().stream()
                .map(GroupStatus.MemberStatus::member)
                .filter(member -> member.id() == memberId)
                .map(Member::name)
                .findFirst()
                .orElse("member " + memberId);
    }
}
