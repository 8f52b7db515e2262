package io.blipdb.binlog.changestream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.reflect.Reflection;
import io.blipdb.replication.CommittedWrites;
import io.blipdb.sql.catalog.CatalogKeys;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a failure that every node has ends the log. */
class OpenLogTest {
    @TempDir
    private Path directory;

    @Test
    void localFailureStopsTheNodeAndLeavesTheLogIntact() {
        try (OpenLog log = openLog()) {
            CommittedWrites writes = createStatementCommit(() -> {
                throw new IllegalStateException("The writeset was released");
            });

            assertThatIllegalStateException().isThrownBy(() -> log.addCommit(writes));

            assertThat(log.findFailure()).isNull();
        }
    }

    @Test
    void dataThatCannotBeEncodedEndsTheLog() {
        try (OpenLog log = openLog()) {
            log.addCommit(createStatementCommit(() -> new byte[] {-1}));

            assertThat(log.findFailure()).isEqualTo("The commit at seqno 2 cannot be encoded");
        }
    }

    private OpenLog openLog() {
        byte[] identityKey = CatalogKeys.encodeGlobalVariableKey(CatalogKeys.LOG_IDENTITY_VARIABLE);
        byte[] identity = new UUID(1, 2).toString().getBytes(UTF_8);
        return new OpenLog(directory, 1, (_, consumer) -> consumer.accept(identityKey, identity), new byte[0]);
    }

    private static CommittedWrites createStatementCommit(Supplier<byte[]> valueSupplier) {
        return Reflection.newProxy(CommittedWrites.class, (_, method, _) -> switch (method.getName()) {
            case "getSeqno" -> 2L;
            case "getCount" -> 1;
            case "getKey" -> CatalogKeys.encodeLoggedStatementKey();
            case "getValue" -> valueSupplier.get();
            case "getAnnotations" -> List.of();
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }
}
