package io.blipdb.binlog.follower;

import io.blipdb.binlog.follower.FollowerRecords.Control;
import io.blipdb.binlog.follower.FollowerRecords.Progress;
import io.blipdb.binlog.follower.FollowerRecords.Run;
import io.blipdb.binlog.source.BinlogReader;
import io.blipdb.binlog.source.SourcePosition;
import io.blipdb.binlog.source.SourceSettings;
import io.blipdb.binlog.source.SourceTls;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.ReplicaStatement;
import io.blipdb.sql.parser.tree.ReplicaStatement.SourceOption;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Executes a {@link ReplicaStatement}. It changes only the replicated records, which each {@link Follower} polls. */
public final class ReplicaCommand implements ExecutableStatement {
    private static final int DEFAULT_PORT = 3306;
    private static final int MAX_PORT = 65_535;
    private static final long MAX_OFFSET = 0xFFFF_FFFFL;

    /** Operators choose small server ids, and a source disconnects the older of two replicas with the same id. */
    private static final long MIN_SERVER_ID = 1 << 30;

    private final ReplicaStatement statement;
    private final TransactionManager manager;
    private final PasswordCipher cipher;

    public ReplicaCommand(ReplicaStatement statement, PlanningContext planning, PasswordCipher cipher) {
        planning.requirePrivilege(RequiredPrivilege.ofGlobal(Privilege.SUPER));
        this.statement = statement;
        this.cipher = cipher;
        this.manager = planning.getTransactionManager();
    }

    @Override
    public Kind getKind() {
        return Kind.LOCAL;
    }

    @Override
    public boolean commitsFirst() {
        return true;
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        context.requireWorkerThread();
        AccountIdentity account = context.getSessionMetadata().getAccount().getIdentity();
        manager.executeBlocking(transaction -> {
            var records = new FollowerRecords(transaction);
            Control control = records.findControl();
            switch (statement) {
                case ReplicaStatement.ChangeSource change -> changeSource(change.options(), control, records);
                case ReplicaStatement.StartReplica _ -> startReplica(account, control, records);
                case ReplicaStatement.StopReplica _ -> {
                    if (control != null && control.run() != null) {
                        records.putControl(control.withRun(null));
                    }
                }
                case ReplicaStatement.ResetReplica _ -> {
                    requireStopped(control);
                    records.deleteAll();
                }
            }
            return true;
        });
    }

    private void startReplica(AccountIdentity account, @Nullable Control control, FollowerRecords records) {
        SourcePosition position = records.getProgress().position();
        if (control == null
                || control.source().host().isEmpty()
                || control.source().user().isEmpty()) {
            throw new SqlException(ErrorCode.BAD_REPLICA, "SOURCE_HOST and SOURCE_USER");
        }
        if (!position.usesGtids() && position.file().isEmpty()) {
            throw new SqlException(ErrorCode.BAD_REPLICA, "SOURCE_LOG_FILE or SOURCE_AUTO_POSITION");
        }
        if (control.run() == null) {
            var _ = cipher.decryptPassword(control.source().encryptedPassword());
            records.putControl(control.withRun(new Run(account, 0, 0)));
            records.deleteHeartbeat();
        }
    }

    private void changeSource(Map<SourceOption, String> options, @Nullable Control control, FollowerRecords records) {
        requireStopped(control);
        SourceSettings old = control != null
                ? control.source()
                : new SourceSettings(
                        "",
                        DEFAULT_PORT,
                        "",
                        "",
                        SourceTls.DEFAULT,
                        ThreadLocalRandom.current().nextLong(MIN_SERVER_ID, 2 * MIN_SERVER_ID));
        String host = options.getOrDefault(SourceOption.HOST, old.host());
        int port = (int) getNumber(options, SourceOption.PORT, old.port(), 1, MAX_PORT);
        boolean isSameServer = host.equals(old.host()) && port == old.port();
        SourceTls tls = changeTls(options, old.tls());
        String password = options.get(SourceOption.PASSWORD);
        if (password == null && !old.encryptedPassword().isEmpty() && !(isSameServer && tls.equals(old.tls()))) {
            // Otherwise an account could have the stored password sent to a server of its own.
            throw createArgumentError("a change of the host, the port or a TLS option needs SOURCE_PASSWORD");
        }
        var source = new SourceSettings(
                host,
                port,
                options.getOrDefault(SourceOption.USER, old.user()),
                password == null ? old.encryptedPassword() : cipher.encryptPassword(password),
                tls,
                old.serverId());
        records.putControl(new Control(source, null, 0, ""));

        Progress progress = records.getProgress();
        SourcePosition position = changePosition(options, progress.position(), isSameServer);
        boolean isSamePoint = (position.usesGtids() && progress.position().usesGtids())
                ? position.gtidSet().equals(progress.position().gtidSet())
                : position.equals(progress.position());
        records.putProgress(new Progress(position, isSamePoint ? progress.definition() : null));
        if (!isSamePoint || !isSameServer) {
            records.deleteFirstConnection();
        }
    }

    /** Setting SOURCE_SSL to its other value also resets the options that depend on it. */
    private static SourceTls changeTls(Map<SourceOption, String> options, SourceTls old) {
        boolean isRequired = getFlag(options, SourceOption.SSL, old.isRequired());
        SourceTls defaults = isRequired == old.isRequired() ? old : new SourceTls(isRequired, "", isRequired);
        String authorityFile = options.getOrDefault(SourceOption.SSL_CA, defaults.authorityFile());
        boolean verifiesHostName = getFlag(options, SourceOption.SSL_VERIFY_SERVER_CERT, defaults.verifiesHostName());
        if (!isRequired && (verifiesHostName || !authorityFile.isEmpty())) {
            throw createArgumentError("SOURCE_SSL_CA and SOURCE_SSL_VERIFY_SERVER_CERT = 1 need SOURCE_SSL = 1");
        }
        if (!authorityFile.isEmpty() && !authorityFile.startsWith("/")) {
            throw createArgumentError("SOURCE_SSL_CA must be an absolute path");
        }
        return new SourceTls(isRequired, authorityFile, verifiesHostName);
    }

    /** File positions mean nothing on another server, and no GTIDs are tracked while they are in use. */
    private static SourcePosition changePosition(
            Map<SourceOption, String> options, SourcePosition old, boolean isSameServer) {
        boolean hasFile = options.containsKey(SourceOption.LOG_FILE);
        boolean hasOffset = options.containsKey(SourceOption.LOG_POS);
        String gtidSet = options.get(SourceOption.GTID_SET);
        boolean usesGtids =
                getFlag(options, SourceOption.AUTO_POSITION, gtidSet != null || (old.usesGtids() && !hasFile));
        if (usesGtids ? (hasFile || hasOffset) : gtidSet != null) {
            throw createArgumentError("a file position and GTIDs exclude each other");
        }
        if (usesGtids && !old.usesGtids() && gtidSet == null) {
            throw createArgumentError(
                    "SOURCE_AUTO_POSITION needs SOURCE_GTID_SET, the transactions that the data includes");
        }
        boolean keepsFile = isSameServer && !hasFile && gtidSet == null;
        return new SourcePosition(
                options.getOrDefault(SourceOption.LOG_FILE, keepsFile ? old.file() : ""),
                getNumber(
                        options,
                        SourceOption.LOG_POS,
                        keepsFile ? old.offset() : SourcePosition.FIRST_OFFSET,
                        SourcePosition.FIRST_OFFSET,
                        MAX_OFFSET),
                usesGtids,
                gtidSet != null ? BinlogReader.normalizeGtidSet(gtidSet) : usesGtids ? old.gtidSet() : "");
    }

    private static void requireStopped(@Nullable Control control) {
        if (control != null && control.run() != null) {
            throw new SqlException(ErrorCode.REPLICA_MUST_STOP);
        }
    }

    private static boolean getFlag(Map<SourceOption, String> options, SourceOption option, boolean defaultValue) {
        return getNumber(options, option, defaultValue ? 1 : 0, 0, 1) == 1;
    }

    private static long getNumber(
            Map<SourceOption, String> options, SourceOption option, long defaultValue, long minimum, long maximum) {
        String text = options.get(option);
        long value = text == null ? defaultValue : Long.parseLong(text);
        if (value < minimum || value > maximum) {
            throw createArgumentError("SOURCE_%s must be from %d to %d".formatted(option, minimum, maximum));
        }
        return value;
    }

    private static SqlException createArgumentError(String problem) {
        return new SqlException(ErrorCode.WRONG_ARGUMENTS, "CHANGE REPLICATION SOURCE: " + problem);
    }
}
