package io.blipdb.sql.session;

import io.blipdb.sql.account.SecretCipher;
import io.blipdb.sql.audit.AuditSinks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link SqlEngine}.
 *
 * @param rootPassword the password of {@code root@%} until an account statement changes that account
 * @param workerThreadCount how many long or disk-bound statements run at once; waiting ones do not count
 * @param slowQueryThreshold the initial {@code long_query_time}
 * @param spillDirectory an existing directory for the rows of statements that do not fit in memory
 * @param credentialCipher seals the credentials of accounts
 * @param stateDirectory keeps what the next process needs: the connection ids in use, and the running schema changes
 * @param audit null for no audit log
 */
public record SqlEngineOptions(
        String nodeName,
        String rootPassword,
        int workerThreadCount,
        Duration slowQueryThreshold,
        Path spillDirectory,
        SecretCipher credentialCipher,
        @Nullable Path stateDirectory,
        @Nullable AuditSinks audit) {
    private static final String PROCESS_KEY = UUID.randomUUID().toString();

    /** For an engine whose cluster and data do not outlast this process. */
    public SqlEngineOptions(
            String nodeName,
            String rootPassword,
            int workerThreadCount,
            Duration slowQueryThreshold,
            Path spillDirectory) {
        this(
                nodeName,
                rootPassword,
                workerThreadCount,
                slowQueryThreshold,
                spillDirectory,
                new SecretCipher(PROCESS_KEY),
                null,
                null);
    }

    @Override
    public String toString() {
        return "SqlEngineOptions[nodeName=%s, workerThreadCount=%d, slowQueryThreshold=%s]"
                .formatted(nodeName, workerThreadCount, slowQueryThreshold);
    }
}
