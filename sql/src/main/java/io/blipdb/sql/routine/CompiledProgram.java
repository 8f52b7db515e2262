package io.blipdb.sql.routine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hashing;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.ProgramOrigin;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.Trigger;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.parser.tree.ProgramBody;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.ProgramVariable;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.convert.ColumnAssigner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A stored program with the types of its variables. Immutable; sessions share it. */
public final class CompiledProgram {
    private static final AtomicLong NEXT_ID = new AtomicLong();

    /** By the identity of a {@link Routine} or {@link Trigger}, which all catalogs with the same stored record share. */
    private static final Cache<Record, CompiledProgram> CACHE = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .executor(Runnable::run)
            .build();

    private final ProgramKind kind;
    private final QualifiedName name;
    private final ProgramBody body;
    private final ProgramOrigin origin;
    private final boolean usesInvoker;
    private final List<RequiredPrivilege> ownPrivileges;
    private final List<SqlType> variableTypes;
    private final List<ColumnAssigner> assigners;
    private final List<String> planKeys;
    private final String keyPrefix;
    private final int parameterCount;
    private final String fingerprint;

    /** {@code implicitTypes} supplies the types of the variables that declare none. */
    private CompiledProgram(
            ProgramKind kind,
            QualifiedName name,
            ProgramBody body,
            String sourceText,
            ProgramOrigin origin,
            boolean usesInvoker,
            List<RequiredPrivilege> ownPrivileges,
            Function<ProgramVariable, SqlType> implicitTypes) {
        this.kind = kind;
        this.name = name;
        this.body = body;
        this.origin = origin;
        this.usesInvoker = usesInvoker;
        this.ownPrivileges = ownPrivileges;
        variableTypes = body.variables().stream()
                .map(variable -> variable.role() == ProgramVariable.Role.CASE_OPERAND
                        ? SqlType.NULL
                        : variable.type() == null
                                ? implicitTypes.apply(variable)
                                : DataTypes.resolve(variable.type(), origin.databaseCollation(), variable.name()))
                .toList();
        assigners = IntStream.range(0, variableTypes.size())
                .mapToObj(slot -> new ColumnAssigner(
                        body.variables().get(slot).role() == ProgramVariable.Role.RESULT
                                ? name.name() + "()"
                                : body.variables().get(slot).name(),
                        variableTypes.get(slot)))
                .toList();
        // No SQL text starts with NUL.
        keyPrefix = "\0" + NEXT_ID.incrementAndGet() + ".";
        planKeys = body.statements().stream()
                .map(statement -> keyPrefix + statement.index() + " " + statement.text())
                .toList();
        parameterCount = (int)
                body.variables().stream().filter(ProgramVariable::isParameter).count();
        List<Object> definition = List.of(
                name,
                usesInvoker,
                origin.definer(),
                origin.sqlMode(),
                origin.connectionCollation(),
                origin.databaseCollation(),
                sourceText);
        fingerprint = Hashing.sha256().hashUnencodedChars(definition.toString()).toString();
    }

    public static CompiledProgram ofRoutine(Routine routine) {
        return getCached(
                routine,
                () -> new CompiledProgram(
                        routine.kind(),
                        routine.name(),
                        SqlParser.parseProgram(
                                routine.kind(),
                                null,
                                routine.parameterText(),
                                routine.bodyText(),
                                getParserOptions(routine.origin())),
                        "(" + routine.parameterText() + ") " + routine.bodyText(),
                        routine.origin(),
                        routine.invokerSecurity(),
                        List.of(new RequiredPrivilege(Privilege.EXECUTE, routine.getPrivilegeScope())),
                        _ -> requireNonNull(routine.returnType())));
    }

    /** Throws error 1054 if {@code trigger} names a column that {@code table} lacks. */
    public static CompiledProgram ofTrigger(Trigger trigger, Table table) {
        return getCached(trigger, () -> {
            ProgramBody body = SqlParser.parseProgram(
                    ProgramKind.TRIGGER, trigger.event(), "", trigger.bodyText(), getParserOptions(trigger.origin()));
            return new CompiledProgram(
                    ProgramKind.TRIGGER,
                    new QualifiedName(table.getDatabaseName(), trigger.name()),
                    body,
                    trigger.bodyText(),
                    trigger.origin(),
                    false,
                    listTriggerPrivileges(body, table),
                    variable -> table.getColumns()
                            .get(getColumnPosition(variable, table))
                            .type());
        });
    }

    /** Returns a program that runs as its caller, whose session {@code origin} describes. */
    public static CompiledProgram ofAnonymous(ProgramBody body, ProgramOrigin origin) {
        return new CompiledProgram(
                ProgramKind.PROCEDURE,
                new QualifiedName(Database.INFORMATION_SCHEMA, ""),
                body,
                "",
                origin,
                true,
                List.of(),
                _ -> SqlType.NULL);
    }

    /** Returns the position of the column that the OLD or NEW {@code variable} stands for. */
    public static int getColumnPosition(ProgramVariable variable, Table table) {
        int position = table.findColumnPosition(variable.name());
        if (position < 0 || table.getColumns().get(position).isHidden()) {
            throw new SqlException(ErrorCode.BAD_FIELD_ERROR, variable.name(), variable.role());
        }
        return position;
    }

    public ProgramKind getKind() {
        return kind;
    }

    public QualifiedName getName() {
        return name;
    }

    public ProgramBody getBody() {
        return body;
    }

    public ProgramOrigin getOrigin() {
        return origin;
    }

    /** Returns the account that the program runs as, or null if that is its caller's. */
    public @Nullable AccountName findDefiner() {
        return usesInvoker ? null : origin.definer();
    }

    /** Returns what the account that the program runs as needs, besides the privileges of its statements. */
    public List<RequiredPrivilege> getOwnPrivileges() {
        return ownPrivileges;
    }

    public List<SqlType> getVariableTypes() {
        return variableTypes;
    }

    public ColumnAssigner getAssigner(int slot) {
        return assigners.get(slot);
    }

    /** Returns false for the columns of OLD, and for those of NEW in an AFTER trigger. */
    public boolean isAssignable(int slot) {
        ProgramVariable.Role role = body.variables().get(slot).role();
        return role != ProgramVariable.Role.OLD
                && (role != ProgramVariable.Role.NEW
                        || requireNonNull(body.event()).isBefore());
    }

    public int getParameterCount() {
        return parameterCount;
    }

    /** Returns text that identifies {@code statement} in a cache of plans. */
    public String getPlanKey(EmbeddedStatement statement) {
        return planKeys.get(statement.index());
    }

    /** Returns a hash that differs between two definitions of a routine unless they behave alike. */
    public String getFingerprint() {
        return fingerprint;
    }

    /** Returns a prefix that no other program's plan keys have. */
    public String getPlanKeyPrefix() {
        return keyPrefix;
    }

    public void checkArgumentCount(int argumentCount) {
        if (argumentCount != parameterCount) {
            throw new SqlException(ErrorCode.SP_WRONG_NO_OF_ARGS, kind, name, parameterCount, argumentCount);
        }
    }

    /** Loading takes no lock, so that an event loop never waits for another thread. */
    private static CompiledProgram getCached(Record definition, Supplier<CompiledProgram> compiler) {
        CompiledProgram cached = CACHE.getIfPresent(definition);
        if (cached != null) {
            return cached;
        }
        CompiledProgram compiled = compiler.get();
        return requireNonNullElse(CACHE.asMap().putIfAbsent(definition, compiled), compiled);
    }

    private static ParserOptions getParserOptions(ProgramOrigin origin) {
        return ParserOptions.ofSqlMode(origin.sqlMode());
    }

    private static List<RequiredPrivilege> listTriggerPrivileges(ProgramBody body, Table table) {
        List<RequiredPrivilege> privileges = new ArrayList<>();
        privileges.add(RequiredPrivilege.ofTable(Privilege.TRIGGER, table.getDatabaseName(), table.getName()));
        List<String> readColumns = new ArrayList<>();
        for (int slot = 0; slot < body.variables().size(); slot++) {
            ProgramVariable variable = body.variables().get(slot);
            if (body.assignedSlots().contains(slot)) {
                privileges.add(RequiredPrivilege.ofTable(Privilege.UPDATE, table.getDatabaseName(), table.getName()));
            }
            if (body.readSlots().contains(slot)) {
                readColumns.add(variable.name());
            }
        }
        if (!readColumns.isEmpty()) {
            privileges.add(RequiredPrivilege.ofColumnRead(table.getDatabaseName(), table.getName(), readColumns));
        }
        return privileges.stream().distinct().toList();
    }
}
