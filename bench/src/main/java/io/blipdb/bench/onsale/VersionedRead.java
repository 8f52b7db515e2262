package io.blipdb.bench.onsale;

import io.blipdb.bench.client.AsyncConnection;
import io.blipdb.bench.client.QueryResult;
import io.blipdb.bench.load.Operation;
import java.util.function.Consumer;

/**
 * An autocommit query whose first column is the row's version. It is stale if a row is missing, or older than the
 * last commit acknowledged before the query was sent.
 */
record VersionedRead(RunState run, String sql, int[] minimumVersions) implements Operation {
    @Override
    public void runAttempt(AsyncConnection connection, Consumer<Outcome> onOutcome) {
        connection.execute(sql, result -> {
            if (result.isError()) {
                run.recordError(sql, result);
                onOutcome.accept(Outcome.FAILED);
            } else {
                checkVersions(result);
                onOutcome.accept(Outcome.SUCCEEDED);
            }
        });
    }

    private void checkVersions(QueryResult result) {
        if (result.getRowCount() != minimumVersions.length) {
            run.findings()
                    .add(
                            Findings.Kind.STALE_READ,
                            sql + " returned " + result.getRowCount() + " rows, expected " + minimumVersions.length);
            return;
        }
        for (int index = 0; index < minimumVersions.length; index++) {
            if (result.getFirstColumn(index) < minimumVersions[index]) {
                run.findings()
                        .add(
                                Findings.Kind.STALE_READ,
                                sql + " returned version " + result.getFirstColumn(index) + " in row " + index
                                        + ", expected at least " + minimumVersions[index]);
                return;
            }
        }
    }
}
