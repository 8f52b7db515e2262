package io.blipdb.sql.function;

import com.google.common.base.Strings;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Evaluator;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.SequenceAccess;
import io.blipdb.sql.expression.SessionAccess;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Functions that read or change the state of the session. */
public final class SessionFunctions {
    private static final SqlType NAME_TYPE = SqlType.ofVarchar(288, Collation.UTF8MB3_GENERAL_CI);
    private static final int MAX_LOCK_NAME_LENGTH = 64;

    private SessionFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        defineProperty(
                registry,
                "database, schema",
                NAME_TYPE,
                (_, context) -> context.getSession().getDatabase());
        defineProperty(
                registry,
                "user, session_user, system_user",
                NAME_TYPE,
                (_, context) -> context.getSession().getUser());
        defineProperty(
                registry,
                "current_user",
                NAME_TYPE,
                (_, context) -> context.getSession().getCurrentUser());
        defineProperty(
                registry,
                "current_role",
                NAME_TYPE,
                (_, context) -> context.getSession().getCurrentRoles());
        defineProperty(
                registry,
                "version",
                NAME_TYPE,
                (_, context) -> context.getSession()
                        .getSystemVariable(VariableScope.GLOBAL, "version")
                        .value());
        defineProperty(
                registry,
                "connection_id",
                SqlType.BIGINT_UNSIGNED,
                (_, context) -> context.getSession().getConnectionId());
        defineProperty(
                registry,
                "row_count",
                SqlType.BIGINT,
                (_, context) -> context.getSession().getRowCount());
        defineProperty(registry, "found_rows", SqlType.BIGINT, (_, context) -> getFoundRows(context.getSession()));
        registry.define("last_insert_id", 0, 1, SessionFunctions::bindLastInsertId);
        registry.define("sleep", 1, SessionFunctions::bindSleep);
        registerNamedLocks(registry);
        registerSequences(registry);
    }

    /** Returns CURRENT_USER() within a view that has the privileges of {@code definer}. */
    public static Expression createCurrentUser(AccountName definer) {
        String name = definer.user() + "@" + definer.host();
        return createProperty(NAME_TYPE, (_, _) -> name);
    }

    private static void registerNamedLocks(FunctionRegistry registry) {
        registry.define(
                "get_lock",
                2,
                call -> deriveVolatile()
                        .apply(
                                asLockName(call),
                                call.asDouble(1),
                                (name, seconds, context) -> Logic.toValue(
                                        context.getSession().acquireNamedLock(name, toDuration(seconds)))));
        registry.define(
                "release_lock",
                1,
                call -> deriveVolatile()
                        .apply(asLockName(call), (name, context) -> releaseLock(name, context.getSession())));
        registry.define(
                "release_all_locks",
                0,
                _ -> deriveVolatile()
                        .build(List.of(), (_, context) -> context.getSession().releaseAllNamedLocks()));
        registry.define(
                "is_used_lock",
                1,
                call -> deriveVolatile()
                        .apply(
                                asLockName(call),
                                (name, context) -> context.getSession().findNamedLockOwner(name)));
        registry.define(
                "is_free_lock",
                1,
                call -> deriveVolatile()
                        .apply(
                                asLockName(call),
                                (name, context) ->
                                        Logic.toValue(context.getSession().findNamedLockOwner(name) == null)));
    }

    private static void registerSequences(FunctionRegistry registry) {
        registry.define(
                "nextval",
                2,
                call -> deriveVolatile().apply(asSequence(call), (sequence, _) -> sequence.allocateValue()));
        registry.define(
                "lastval",
                2,
                call -> deriveVolatile().apply(asSequence(call), (sequence, _) -> sequence.getLastValue()));
        registry.define("setval", 3, 5, shortCall -> {
            Call call = shortCall.withDefault(3, 1L).withDefault(4, 0L);
            return deriveVolatile()
                    .apply(
                            asSequence(call),
                            Operand.ofAll(call.convertFrom(2, call::asLong)),
                            (sequence, arguments, _) ->
                                    sequence.advanceTo(arguments.get(0), arguments.get(1) != 0, arguments.get(2))
                                            ? arguments.get(0)
                                            : null);
        });
    }

    /** The parser passes the database, or an empty string, and the name as the first two arguments. */
    private static Operand<SequenceAccess> asSequence(Call call) {
        return call.asText(0)
                .combineWith(call.asText(1), (database, name) -> new TableName(Strings.emptyToNull(database), name))
                .map((name, context) -> context.getSession().getSequence(name, call.definer()));
    }

    private static void defineProperty(FunctionRegistry registry, String names, SqlType type, Evaluator reader) {
        registry.define(names, 0, _ -> createProperty(type, reader));
    }

    private static Expression createProperty(SqlType type, Evaluator reader) {
        return Derivation.of(type)
                .withVariability(Variability.STATEMENT)
                .withCoercibility(Coercibility.SYSTEM_CONSTANT)
                .withNullable(type.isString())
                .build(List.of(), reader);
    }

    private static Expression bindLastInsertId(Call call) {
        if (call.size() == 0) {
            return createProperty(
                    SqlType.BIGINT_UNSIGNED,
                    (_, context) -> context.getSession().getLastInsertId());
        }
        return Derivation.of(SqlType.BIGINT_UNSIGNED)
                .withVariability(Variability.VOLATILE)
                .apply(Operand.asBits(call.get(0)), (value, context) -> {
                    context.getSession().setLastInsertId(value);
                    return value;
                });
    }

    private static long getFoundRows(SessionAccess session) {
        if (session.getFoundRows() == SessionAccess.UNKNOWN_ROW_COUNT) {
            throw SqlException.unsupported(
                    "FOUND_ROWS() after an offset beyond the last row without SQL_CALC_FOUND_ROWS, or after a write with a subquery or without a match");
        }
        return session.getFoundRows();
    }

    private static Expression bindSleep(Call call) {
        return deriveVolatile().apply(call.asDouble(0), (seconds, context) -> {
            if (seconds < 0) {
                throw new SqlException(ErrorCode.WRONG_ARGUMENTS, "sleep.");
            }
            return Logic.toValue(!context.getSession().sleep(toDuration(seconds)));
        });
    }

    private static @Nullable Long releaseLock(String name, SessionAccess session) {
        if (session.releaseNamedLock(name)) {
            return Logic.TRUE;
        }
        return session.findNamedLockOwner(name) == null ? null : Logic.FALSE;
    }

    /** Lock names are case-insensitive. */
    private static Operand<String> asLockName(Call call) {
        return call.asText(0).map((name, _) -> {
            if (name.isEmpty() || name.length() > MAX_LOCK_NAME_LENGTH) {
                throw new SqlException(ErrorCode.USER_LOCK_WRONG_NAME, name);
            }
            return name.toLowerCase(Locale.ROOT);
        });
    }

    private static Duration toDuration(double seconds) {
        return Duration.ofNanos((long) (seconds * 1e9));
    }

    private static Derivation deriveVolatile() {
        return Derivation.of(SqlType.BIGINT).withVariability(Variability.VOLATILE);
    }
}
