package io.blipdb.sql.session;

import com.google.common.annotations.VisibleForTesting;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LeaseClock;
import io.blipdb.replication.PlatformThreads;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.CredentialVault;
import io.blipdb.sql.account.DigestCache;
import io.blipdb.sql.audit.AuditCategory;
import io.blipdb.sql.audit.AuditLog;
import io.blipdb.sql.binlog.ApplierSession;
import io.blipdb.sql.binlog.BinaryLog;
import io.blipdb.sql.binlog.BinaryLogProvider;
import io.blipdb.sql.binlog.DisabledBinaryLog;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.ddl.CatalogService;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.spill.SpillDirectory;
import io.blipdb.sql.executor.spill.SpillFile;
import io.blipdb.sql.executor.write.AutoIncrementAllocator;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.session.SessionRegistry.KillRequest;
import io.blipdb.sql.session.digest.DigestTable;
import io.blipdb.sql.session.lock.NamedLockService;
import io.blipdb.sql.session.plan.PlanCache;
import io.blipdb.sql.session.plan.StatementPlanner;
import io.blipdb.sql.session.plan.TemplatePlan;
import io.blipdb.sql.session.state.LockOwnerIds;
import io.blipdb.sql.session.variable.GlobalVariables;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL layer of one node: everything that its sessions share. Thread-safe. */
public final class SqlEngine implements AutoCloseable {

    private final TransactionManager transactionManager;
    private final Supplier<Map<String, String>> nodeStatus;
    private final LocalCatalog localCatalog;
    private final ViewLease viewLease;
    private final CatalogService catalogService;
    private final PlanCache planCache;
    private final AutoIncrementAllocator autoIncrementAllocator;
    private final NamedLockService namedLocks;
    private final NamedLockService tableLocks;
    private final WorkerPool workers;
    private final SpillDirectory spillDirectory;
    private final DigestCache digests = new DigestCache();
    private final CredentialVault credentialVault;
    private final LoginFailureCounter loginFailures;
    private final DigestTable statementDigests = new DigestTable();
    private final SessionRegistry sessions;
    private final PeerSessions peerSessions;
    private final ClusterActivity activity;
    private final String nodeName;
    private final @Nullable ConnectionIdFile connectionIdFile;
    private final @Nullable AuditLog auditLog;
    private final CatalogTransactions catalogTransactions;
    private final BinaryLog binaryLog;
    private final BinaryLogProvider binaryLogProvider;
    private final GlobalVariables clusterVariables;
    private final SystemVariables globalVariables;
    private final LongAdder[] counters =
            Stream.generate(LongAdder::new).limit(StatusCounter.values().length).toArray(LongAdder[]::new);
    private final long startNanos = System.nanoTime();
    private Predicate<Fallback> forcedFallbacks = _ -> false;

    /** {@code nodeStatus} supplies further status variables, and must not wait for the group. */
    public SqlEngine(
            TransactionManager transactionManager, SqlEngineOptions options, Supplier<Map<String, String>> nodeStatus) {
        this(transactionManager, options, nodeStatus, new DisabledBinaryLog());
    }

    public SqlEngine(
            TransactionManager transactionManager,
            SqlEngineOptions options,
            Supplier<Map<String, String>> nodeStatus,
            BinaryLogProvider binaryLogProvider) {
        this.transactionManager = transactionManager;
        this.nodeStatus = nodeStatus;
        CatalogCache catalogCache =
                new CatalogCache(transactionManager, Credential.ofConfiguredPassword(options.rootPassword()));
        catalogTransactions = new CatalogTransactions(transactionManager, catalogCache);
        this.binaryLogProvider = binaryLogProvider;
        binaryLog = binaryLogProvider.openLog(catalogTransactions);
        clusterVariables = new GlobalVariables(catalogTransactions, binaryLog);
        globalVariables = clusterVariables.getValues();
        localCatalog = new LocalCatalog(transactionManager, catalogCache, clusterVariables);
        viewLease = new ViewLease(transactionManager, localCatalog, LeaseClock.SYSTEM);
        sessions = new SessionRegistry(transactionManager.getLocalMemberId());
        peerSessions = new PeerSessions(sessions, transactionManager.getPeerMessenger(), transactionManager::isPrimary);
        activity = new ClusterActivity(sessions, statementDigests, transactionManager.getActivityMessenger());
        nodeName = options.nodeName();
        auditLog = options.audit() == null ? null : new AuditLog(options.audit(), nodeName);
        Path stateDirectory = options.stateDirectory();
        connectionIdFile = stateDirectory == null
                ? null
                : new ConnectionIdFile(
                        stateDirectory.resolve("connection-ids"), sessions.getIds(), sessions::listOpenIds);
        credentialVault = new CredentialVault(options.credentialCipher());
        catalogService = new CatalogService(
                transactionManager, catalogCache, credentialVault, this::getStatementCount, stateDirectory);
        workers = new WorkerPool(options.workerThreadCount());
        loginFailures = new LoginFailureCounter(transactionManager, workers::execute);
        planCache = new PlanCache(new StatementPlanner(
                transactionManager, catalogService, workers::executeOnPlatformThread, binaryLogProvider));
        autoIncrementAllocator = new AutoIncrementAllocator(transactionManager, workers::executeInBackground);
        namedLocks = new NamedLockService(
                transactionManager,
                Keys.getKeyspaceStart(CatalogKeys.NAMED_LOCK_KEYSPACE_ID),
                catalogService::hasRunningChange,
                sessions::isKilled);
        tableLocks = new NamedLockService(
                transactionManager, CatalogKeys.encodeTableLockPrefix(), (_, _) -> false, sessions::isKilled);
        spillDirectory = new SpillDirectory(options.spillDirectory(), transactionManager::getTemporaryFileSpaceBytes);
        globalVariables.setValue(SystemVariable.HOSTNAME, options.nodeName());
        globalVariables.setValue(SystemVariable.WSREP_NODE_NAME, options.nodeName());
        globalVariables.setValue(
                SystemVariable.LONG_QUERY_TIME, options.slowQueryThreshold().toMillis() / 1000.0);
    }

    /** Creates a session that is neither logged in nor registered. Call it on the event loop of {@code client}. */
    public Session openSession(Client client) {
        getCounter(StatusCounter.CONNECTIONS).increment();
        return openSession(client, sessions.allocateId());
    }

    /**
     * Creates the session of a connection that got {@code id} from any node. {@link SessionMigration#importSettings} follows.
     */
    public Session openSession(Client client, long id) {
        return new Session(id, this, client);
    }

    /**
     * Ends a connection that its router has closed and fenced on another node. Its row locks are released, which fails a
     * commit in flight. Its named locks end with its session on that node, or when that node leaves the view. Call it
     * after a read barrier.
     */
    public void endRoutedConnection(long id, Executor eventLoop) {
        var _ = peerSessions.killSession(KillRequest.createNotice(id));
        LockOwnerIds.releaseConnectionLocks(transactionManager, id, eventLoop);
    }

    /** Publishes {@code session} to KILL and the process list, whose threads call its client from then on. */
    public void registerSession(Session session) {
        sessions.register(session);
    }

    /** Starts the periodic work that sends messages, and the budgets, that follow real time. A simulation does not call it. */
    public void startBackgroundTasks() {
        workers.setCpuClock(PlatformThreads.CPU_CLOCK);
        viewLease.startRenewals();
        catalogService.startCredentialSealing();
    }

    /** Returns the factory of the sessions that apply the events of an external source. Close them before the engine. */
    public Function<AccountIdentity, ApplierSession> createApplierSessionFactory() {
        // Its thread ends when it is idle, so it needs no shutdown.
        var eventLoop = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("source-session").daemon().factory());
        eventLoop.setKeepAliveTime(1, TimeUnit.MINUTES);
        eventLoop.allowCoreThreadTimeOut(true);
        return account -> new InternalSession(this, eventLoop, account);
    }

    public SystemVariables getGlobalVariables() {
        return globalVariables;
    }

    /** Returns the rows of SHOW STATUS without waiting for the group. */
    public Map<String, String> getStatusVariables() {
        Map<String, String> status = new TreeMap<>(nodeStatus.get());
        status.putAll(binaryLog.listStatusVariables());
        if (auditLog != null) {
            status.putAll(auditLog.listStatusVariables());
        }
        for (StatusCounter counter : StatusCounter.values()) {
            status.put(counter.getVariableName(), getCounter(counter).toString());
        }
        status.put("Threads_connected", Integer.toString(sessions.getAll().size()));
        status.put(
                "Threads_running",
                Long.toString(
                        sessions.getAll().stream().filter(Session::isExecuting).count()));
        status.put("Uptime", Long.toString(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos)));
        return status;
    }

    /** Guesses from earlier statements whether {@code text} is a plain query of tables. */
    public boolean isKnownQuery(RequestText text) {
        return TemplatePlan.hasSnapshotQuery(planCache.getShapes().guessTemplate(text));
    }

    /** Returns the number of statements that clients have sent. */
    public long getStatementCount() {
        return getCounter(StatusCounter.STATEMENTS).sum();
    }

    /** Returns the {@code Transaction.getLockId} of each transaction in the cluster that another one waits for. */
    public Set<Long> listBlockingLockIds() {
        return transactionManager.listLockWaits(Integer.MAX_VALUE).stream()
                .map(wait -> wait.blocker().transactionId())
                .collect(Collectors.toSet());
    }

    /** Returns how long row locks outlast the silence of their holder's router. */
    public Duration getEvictionTimeout() {
        return transactionManager.getEvictionTimeout();
    }

    /** Waits until no statement runs on a worker thread, or until {@code timeout} has passed. */
    public void awaitIdleWorkers(Duration timeout) {
        workers.awaitIdle(timeout);
    }

    /** Waits for other nodes to take over the named locks of routed sessions, which end when this node leaves the view. */
    public void awaitLockTakeovers() {
        namedLocks.awaitTakeovers();
    }

    /** Returns whether a worker has something to do other than waiting for a future. A simulation holds its clock then. */
    public boolean hasRunningWorker() {
        return workers.hasRunningTask();
    }

    /** Executes {@link CatalogService#resetRootAccount} once its audit record is synced. */
    public void resetRootAccount(String password) {
        if (auditLog != null) {
            BlockingTransactions.awaitCompletion(
                    auditLog.appendDurably(AuditCategory.CHANGES, auditLog.createRecord("reset_root_password")));
        }
        catalogService.resetRootAccount(password);
    }

    public CatalogService getCatalogService() {
        return catalogService;
    }

    /** Stops the engine's threads. Close the sessions first and the transaction manager afterwards. */
    @Override
    public void close() {
        viewLease.close();
        binaryLog.close();
        catalogService.close();
        peerSessions.close();
        if (connectionIdFile != null) {
            connectionIdFile.close();
        }
        namedLocks.close();
        tableLocks.close();
        digests.close();
        workers.close();
        if (auditLog != null) {
            auditLog.close();
        }
    }

    /** Makes long statements leave enough cores to the calling thread, which serves connections. */
    public void registerEventLoop() {
        workers.addEventLoopThread(Thread.currentThread());
    }

    public void executeOnWorker(Runnable task) {
        getCounter(StatusCounter.WORKER_TASKS).increment();
        workers.execute(task);
    }

    /** Makes statements take each fallback for which the thread-safe {@code isForced} holds. Call it before the first session. */
    @VisibleForTesting
    public void forceFallbacks(Predicate<Fallback> isForced) {
        forcedFallbacks = isForced;
    }

    /** Treats a statement as frequent from its second execution on. */
    @VisibleForTesting
    public void admitEveryShape() {
        planCache.getShapes().admitEveryShape();
    }

    Predicate<Fallback> getForcedFallbacks() {
        return forcedFallbacks;
    }

    public SpillFile createSpillFile() {
        getCounter(StatusCounter.SPILL_FILES).increment();
        return spillDirectory.createFile();
    }

    LongAdder getCounter(StatusCounter counter) {
        return counters[counter.ordinal()];
    }

    TransactionManager getTransactionManager() {
        return transactionManager;
    }

    ViewLease getViewLease() {
        return viewLease;
    }

    CredentialVault getCredentialVault() {
        return credentialVault;
    }

    @Nullable
    AuditLog findAuditLog() {
        return auditLog;
    }

    LoginFailureCounter getLoginFailures() {
        return loginFailures;
    }

    DigestCache getDigests() {
        return digests;
    }

    DigestTable getStatementDigests() {
        return statementDigests;
    }

    LocalCatalog getLocalCatalog() {
        return localCatalog;
    }

    PlanCache getPlanCache() {
        return planCache;
    }

    AutoIncrementAllocator getAutoIncrementAllocator() {
        return autoIncrementAllocator;
    }

    NamedLockService getNamedLocks() {
        return namedLocks;
    }

    NamedLockService getTableLocks() {
        return tableLocks;
    }

    ClusterActivity getActivity() {
        return activity;
    }

    String getNodeName() {
        return nodeName;
    }

    PeerSessions getPeerSessions() {
        return peerSessions;
    }

    CatalogTransactions getCatalogTransactions() {
        return catalogTransactions;
    }

    BinaryLogProvider getBinaryLogProvider() {
        return binaryLogProvider;
    }

    BinaryLog getBinaryLog() {
        return binaryLog;
    }

    GlobalVariables getClusterVariables() {
        return clusterVariables;
    }

    SessionRegistry getSessions() {
        return sessions;
    }

    WorkerPool getWorkers() {
        return workers;
    }
}
