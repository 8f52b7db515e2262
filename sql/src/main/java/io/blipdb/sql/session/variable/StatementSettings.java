package io.blipdb.sql.session.variable;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.blipdb.sql.type.CharacterSet;
import java.time.Duration;
import java.time.ZoneId;

/**
 * The session variables that every statement reads, in the form in which it uses them. Sessions with equal values share
 * one instance, which therefore stays in the CPU's cache.
 *
 * @param maxExecutionMillis 0 for no limit
 * @param maxJoinSize {@link Long#MAX_VALUE} if {@code sql_big_selects} is on
 * @param fixedTimeSeconds the value of SET TIMESTAMP, or 0
 */
public record StatementSettings(
        CharacterSet clientCharacterSet,
        CharacterSet resultCharacterSet,
        ZoneId timeZone,
        SqlMode sqlMode,
        TransactionCharacteristics characteristics,
        Duration lockWaitTimeout,
        long slowStatementNanos,
        long maxExecutionMillis,
        long selectLimit,
        long maxJoinSize,
        long autoIncrementStep,
        long autoIncrementOffset,
        double fixedTimeSeconds) {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final Interner<StatementSettings> INTERNER = Interners.newWeakInterner();

    static StatementSettings of(SystemVariables variables) {
        return INTERNER.intern(new StatementSettings(
                variables.getCharacterSet(SystemVariable.CHARACTER_SET_CLIENT),
                variables.getCharacterSet(SystemVariable.CHARACTER_SET_RESULTS),
                ((TimeZoneSetting) requireNonNull(variables.getValue(SystemVariable.TIME_ZONE))).zone(),
                variables.getSqlMode(),
                new TransactionCharacteristics(
                        TransactionCharacteristics.parseIsolationLevel(
                                variables.getText(SystemVariable.TRANSACTION_ISOLATION)),
                        variables.isEnabled(SystemVariable.TRANSACTION_READ_ONLY)),
                Duration.ofSeconds(variables.getInteger(SystemVariable.INNODB_LOCK_WAIT_TIMEOUT)),
                (long) (variables.getSeconds(SystemVariable.LONG_QUERY_TIME) * NANOS_PER_SECOND),
                variables.getInteger(SystemVariable.MAX_EXECUTION_TIME),
                variables.getInteger(SystemVariable.SQL_SELECT_LIMIT),
                variables.isEnabled(SystemVariable.SQL_BIG_SELECTS)
                        ? Long.MAX_VALUE
                        : variables.getInteger(SystemVariable.MAX_JOIN_SIZE),
                variables.getInteger(SystemVariable.AUTO_INCREMENT_INCREMENT),
                variables.getInteger(SystemVariable.AUTO_INCREMENT_OFFSET),
                variables.getSeconds(SystemVariable.TIMESTAMP)));
    }
}
