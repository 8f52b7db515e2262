package io.blipdb.sql.session.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.binlog.BinaryLogProvider;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.ddl.CatalogService;
import io.blipdb.sql.ddl.table.ParsePhaseChecks;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.write.RowEventStatement;
import io.blipdb.sql.expression.PlanningMemory;
import io.blipdb.sql.metadata.ShowPlanner;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.ProgramBody;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.ReplicaStatement;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.planner.QueryPlanner;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.write.WritePlanner;
import io.blipdb.sql.session.command.CallCommand;
import io.blipdb.sql.session.command.SessionCommandPlanner;
import io.blipdb.sql.session.command.SystemSchemaRestore;
import io.blipdb.sql.session.command.TemporaryTablePlanner;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Passes each kind of statement to its planner. */
public final class StatementPlanner {
    /** Access paths and join orders depend on table sizes, which change without a new catalog version. */
    private static final long MAX_PLAN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final TransactionManager transactionManager;
    private final CatalogService catalogService;
    private final Executor platformExecutor;
    private final BinaryLogProvider binaryLogProvider;

    public StatementPlanner(
            TransactionManager transactionManager,
            CatalogService catalogService,
            Executor platformExecutor,
            BinaryLogProvider binaryLogProvider) {
        this.binaryLogProvider = binaryLogProvider;
        this.platformExecutor = platformExecutor;
        this.transactionManager = transactionManager;
        this.catalogService = catalogService;
    }

    /**
     * Planning samples the store, and a node may be non-primary because of a hung disk. It must still refuse at once.
     */
    boolean canRefreshPlans() {
        return transactionManager.isPrimary();
    }

    Plan planStatement(
            Supplier<Statement> parser,
            long tokenCount,
            List<String> ignoredHints,
            PlanningSettings settings,
            List<SqlType> parameterTypes,
            PlanRequest request) {
        var limits = new PlanningLimits(request);
        return callOnPlatformThread(() -> {
            var memory = new PlanningMemory(MemoryAccount.STATEMENT_POOL, tokenCount);
            return memory.executePlanning(() -> StepCounter.callWithChecks(limits::checkLimits, () -> {
                Statement syntax = parser.get();
                limits.applyQueryTimeout(syntax);
                return createPlan(syntax, ignoredHints, settings, parameterTypes, request, memory);
            }));
        });
    }

    /** {@link PlanningMemory} needs the thread's allocation counter, which only a platform thread has. */
    private Plan callOnPlatformThread(Supplier<Plan> planFactory) {
        if (Thread.currentThread().isVirtual()) {
            var planning = new FutureTask<>(planFactory::get);
            platformExecutor.execute(planning);
            try {
                return Uninterruptibles.getUninterruptibly(planning);
            } catch (ExecutionException failure) {
                Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
                throw new IllegalStateException(failure);
            }
        }
        return planFactory.get();
    }

    private Plan createPlan(
            Statement syntax,
            List<String> ignoredHints,
            PlanningSettings settings,
            List<SqlType> parameterTypes,
            PlanRequest request,
            PlanningMemory memory) {
        SessionPlanningContext context =
                new SessionPlanningContext(transactionManager, settings, parameterTypes, request);
        new ParsePhaseChecks(settings.sqlMode().isStrict(), !ignoresDefinition(syntax, context)).checkStatement(syntax);
        ExecutableStatement executable;
        try {
            executable = ProgramUsingStatement.of(
                    createExecutableOrDenyAccess(syntax, context, request),
                    syntax,
                    context.findProgramEffects(),
                    context.getTableUses());
        } catch (SqlException error) {
            throw ImplicitCommitException.classifyError(error, syntax);
        }
        boolean isDefinition = executable.getKind() == ExecutableStatement.Kind.DEFINITION;
        boolean isReusable = !isDefinition && !context.dependsOnVariables();
        return new Plan(
                syntax,
                settings.parserOptions(),
                executable,
                executable.getKind(),
                executable.commitsFirst(),
                new ResultDescription(executable.getResultColumns()),
                context.getParameterDerivation().getTypes(),
                context.getRequiredPrivileges(),
                context.getViewPrivileges(),
                context.getDescriptorKeys(),
                context.hasLockingRead(),
                context.hasImmediateRead(),
                context.needsLatestCommits(syntax),
                context.getTableUses(),
                settings.sqlMode().isStrict()
                        && (isDefinition
                                || syntax instanceof SchemaStatement
                                || syntax instanceof WriteStatement
                                || syntax instanceof Statement.ApplyRows
                                || (syntax instanceof Statement.ProgramQuery query && query.isStrict())),
                PlanningLimits.getTimeoutHintMillis(syntax),
                ignoredHints,
                request.catalog().getVersion(),
                request.nowNanos() + (isReusable ? chooseLifetimeNanos() : 0),
                new WorkHistory(),
                new PlanReservation(MemoryAccount.STATEMENT_POOL, memory.estimatePlanBytes()),
                syntax instanceof Query || syntax instanceof WriteStatement || syntax instanceof Statement.ProgramQuery
                        ? context.getDependencies()
                        : null);
    }

    /** Returns whether {@code syntax} may succeed without a use of its columns and options. */
    private static boolean ignoresDefinition(Statement syntax, PlanningContext context) {
        if (SystemSchemaRestore.replacesStatement(syntax, context.getDefaultDatabase())) {
            return true;
        }
        if (!(syntax instanceof SchemaStatement.CreateTable create)
                || create.ifExists() != SchemaStatement.ExistingTableAction.KEEP) {
            return false;
        }
        String database = create.name().database() != null ? create.name().database() : context.getDefaultDatabase();
        if (database == null) {
            return false;
        }
        var name = new QualifiedName(database, create.name().name());
        return context.getCatalog().findTable(name) != null
                || context.getCatalog().findView(name) != null;
    }

    private ExecutableStatement createExecutableOrDenyAccess(
            Statement syntax, SessionPlanningContext context, PlanRequest request) {
        try {
            if (syntax instanceof Statement.Explain explain && explain.statement() instanceof WriteStatement write) {
                // Only the query of a write is explained, and the write must not leave its locks or programs in the
                // plan.
                SessionPlanningContext writeContext = context.createEmptyCopy();
                var _ = createExecutableOrDenyAccess(write, writeContext, request);
                writeContext.getRequiredPrivileges().forEach(context::requirePrivilege);
            }
            return createExecutable(syntax, context);
        } catch (SqlException error) {
            // An account without access must not learn which tables and columns exist.
            AccessControl.checkPrivileges(request.account(), context.getRequiredPrivileges());
            for (QualifiedName name : context.listNamedObjects()) {
                AccessControl.checkAnyPrivilege(request.account(), getPrivilege(syntax), name.database(), name.name());
            }
            throw error;
        }
    }

    /** Returns the privilege that error 1142 names if {@code syntax} could not be planned. */
    private static Privilege getPrivilege(Statement syntax) {
        return switch (syntax) {
            case WriteStatement.Insert _, WriteStatement.LoadData _ -> Privilege.INSERT;
            case WriteStatement.Update _ -> Privilege.UPDATE;
            case WriteStatement.Delete _ -> Privilege.DELETE;
            default -> Privilege.SELECT;
        };
    }

    /** An application's plans are created together. If they expired together, planning them would delay all clients. */
    private static long chooseLifetimeNanos() {
        return ThreadLocalRandom.current().nextLong(MAX_PLAN_LIFETIME_NANOS / 2, MAX_PLAN_LIFETIME_NANOS);
    }

    private ExecutableStatement createExecutable(Statement syntax, SessionPlanningContext context) {
        if (SystemSchemaRestore.replacesStatement(syntax, context.getDefaultDatabase())) {
            return SystemSchemaRestore.COMMAND;
        }
        return switch (syntax) {
            case Query query -> QueryPlanner.planSelect(query, context);
            case Statement.SelectInto selectInto -> QueryPlanner.planSelectInto(selectInto, context);
            case Statement.Explain explain -> QueryPlanner.planExplain(explain, context);
            case Statement.ExplainAnalyze(Query query) -> QueryPlanner.planAnalysis(query, context);
            case WriteStatement write -> WritePlanner.plan(write, context);
            case SchemaStatement schema -> new TemporaryTablePlanner(context, catalogService).planStatement(schema);
            case AccountStatement account -> catalogService.plan(account, context);
            case ReplicaStatement replica -> binaryLogProvider.planReplicaStatement(replica, context);
            case Statement.ApplyRows apply -> new RowEventStatement(apply.events(), context);
            case Statement.Call call -> CallCommand.planCall(call, context);
            case Statement.Compound(ProgramBody body) -> CallCommand.planCompound(body, context.getSettings(), context);
            case Statement.ResumeCall resumption -> CallCommand.planResumption(resumption);
            case Statement.ProgramQuery query ->
                query.setsFoundRows()
                        ? QueryPlanner.planCountedQuery(query.query(), context)
                        : QueryPlanner.planQuery(query.query(), context);
            case ShowStatement show -> ShowPlanner.plan(show, context);
            case SessionStatement command -> SessionCommandPlanner.planCommand(command, context);
        };
    }
}
