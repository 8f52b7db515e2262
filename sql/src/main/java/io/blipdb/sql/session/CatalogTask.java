package io.blipdb.sql.session;

import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.catalog.Catalog;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Computes a value from the catalog outside any transaction, for a login or a PREPARE. It tries the local catalog
 * first, and reports an error only if that recurs after a read barrier.
 */
final class CatalogTask<T> {
    /** Computes the value. Without {@code canBlock} it may throw {@link WouldBlockException}. */
    interface Computation<T> {
        T compute(Catalog catalog, boolean canBlock);
    }

    private final SqlEngine engine;
    private final Executor eventLoop;
    private final Computation<T> computation;

    CatalogTask(SqlEngine engine, Executor eventLoop, Computation<T> computation) {
        this.engine = engine;
        this.eventLoop = eventLoop;
        this.computation = computation;
    }

    /** Returns a future that may complete on any thread. */
    CompletableFuture<T> start() {
        return computeLocally()
                .exceptionallyCompose(failure -> Failures.mayDependOnCatalog(Failures.unwrap(failure))
                        ? engine.getLocalCatalog().refresh(eventLoop).thenCompose(_ -> computeLocally())
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<T> computeLocally() {
        return CompletableFuture.supplyAsync(() -> compute(false), Runnable::run)
                .exceptionallyCompose(failure -> Failures.unwrap(failure) instanceof WouldBlockException
                        ? CompletableFuture.supplyAsync(() -> compute(true), engine::executeOnWorker)
                        : CompletableFuture.failedFuture(failure));
    }

    private T compute(boolean canBlock) {
        return computation.compute(engine.getLocalCatalog().getLatest(canBlock), canBlock);
    }
}
