package io.blipdb.sql.function;

import com.google.common.base.Ascii;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.ConstantFolding;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.StrictEvaluationContext;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A function call that is being bound: its lower-case name and its bound arguments.
 *
 * @param definer the account whose privileges the call has, or null for the session's
 */
public record Call(
        String name,
        List<Expression> arguments,
        Collation connectionCollation,
        boolean hasSession,
        @Nullable AccountName definer) {
    /** The longest string that a function builds, which is the default of {@code max_allowed_packet}. */
    private static final int MAX_RESULT_LENGTH = 64 << 20;

    private static final int MIN_PACKET_LIMIT = 1024;

    public int size() {
        return arguments.size();
    }

    public Expression get(int index) {
        return arguments.get(index);
    }

    public SqlType getType(int index) {
        return get(index).type();
    }

    public long getDisplayLength(int index) {
        return getType(index).getDisplayLength();
    }

    /** Returns the value of a constant integer, or {@code fallback} if the argument is anything else. */
    public long getConstantOr(int index, long fallback) {
        return ConstantFolding.foldIfConstant(Coercions.coerceFamily(get(index), SqlType.BIGINT))
                                instanceof Constant(Long value, SqlType type)
                        && (value >= 0 || !type.unsigned())
                ? value
                : fallback;
    }

    /** Returns this call with {@code value} as the argument at {@code index} if the statement omitted it. */
    public Call withDefault(int index, Object value) {
        if (index < size()) {
            return this;
        }
        Expression constant = new Constant(value, Values.inferType(value, connectionCollation));
        return new Call(
                name,
                Stream.concat(arguments.stream(), Stream.of(constant)).toList(),
                connectionCollation,
                hasSession,
                definer);
    }

    /** Reads the session variable {@code variableName}, or {@code defaultValue} if no session evaluates the call. */
    public Operand<Object> getSetting(String variableName, Object defaultValue) {
        // A setting does not make an expression of a table definition nondeterministic, as STATEMENT would.
        return Operand.asValue(Derivation.of(Values.inferType(defaultValue, connectionCollation))
                .withVariability(hasSession ? Variability.STATEMENT : Variability.PARAMETER)
                .withNullable(false)
                .build(
                        List.of(),
                        (_, context) -> context instanceof StrictEvaluationContext
                                ? defaultValue
                                : context.getSession()
                                        .getSystemVariable(VariableScope.SESSION, variableName)
                                        .value()));
    }

    /** Returns the collation to which the arguments at {@code indexes} are converted. */
    public Collation resolveCollation(int... indexes) {
        return Coercions.resolveCollation(
                Arrays.stream(indexes).mapToObj(this::get).toList(), name, connectionCollation);
    }

    public Collation resolveCollationFrom(int firstIndex) {
        return Coercions.resolveResultCollation(arguments.subList(firstIndex, size()), connectionCollation);
    }

    public Operand<Long> asLong(int index) {
        return Operand.asLong(get(index));
    }

    public Operand<Double> asDouble(int index) {
        return Operand.asDouble(get(index));
    }

    public Operand<BigDecimal> asDecimal(int index) {
        return Operand.asDecimal(get(index));
    }

    public Operand<byte[]> asBytes(int index) {
        return Operand.asBytes(get(index));
    }

    /** Converts an argument that is read as text even if it is a binary string, such as a format or a name. */
    public Operand<String> asText(int index) {
        return asString(index, Collation.DEFAULT);
    }

    public Operand<String> asString(int index, Collation collation) {
        return Operand.asString(get(index), collation);
    }

    /** Like {@link #asString} for an argument whose characters become part of the result. */
    public Operand<String> asResultString(int index, Collation collation) {
        return Operand.asString(
                Coercions.coerceResult(get(index), SqlType.LONGTEXT.withCollation(collation)), collation);
    }

    public List<Operand<String>> asStringsFrom(int firstIndex, Collation collation) {
        return convertFrom(firstIndex, index -> asResultString(index, collation));
    }

    public Operand<LocalDateTime> asDateTime(int index) {
        return Operand.asDateTime(get(index));
    }

    public Operand<Duration> asTime(int index) {
        return Operand.asTime(get(index));
    }

    /** Converts each argument from {@code firstIndex} on. */
    public <T> List<Operand<T>> convertFrom(int firstIndex, IntFunction<Operand<T>> converter) {
        return IntStream.range(firstIndex, size()).mapToObj(converter).toList();
    }

    /** Starts a result that is text of up to {@code length} characters in the connection's collation. */
    public Derivation deriveText(long length) {
        return Derivation.of(SqlType.ofString(
                        length, connectionCollation == Collation.BINARY ? Collation.DEFAULT : connectionCollation))
                .withCoercibility(Coercibility.LITERAL);
    }

    public void checkArgumentCount(boolean isValid) {
        if (!isValid) {
            throw new SqlException(ErrorCode.WRONG_PARAMCOUNT_TO_NATIVE_FCT, name);
        }
    }

    /** Like {@link #checkResultLength}, for the functions that MySQL limits to {@code max_allowed_packet}. */
    public boolean checkPacketLimit(long sizeBytes, EvaluationContext context) {
        long limit = sizeBytes > MIN_PACKET_LIMIT ? getPacketLimit(context) : MIN_PACKET_LIMIT;
        if (sizeBytes > limit) {
            context.reportInvalidData(ErrorCode.WARN_ALLOWED_PACKET_OVERFLOWED, name, limit);
            return false;
        }
        return checkResultLength(sizeBytes, context);
    }

    private long getPacketLimit(EvaluationContext context) {
        return hasSession
                        && context.getSession()
                                        .getSystemVariable(VariableScope.SESSION, "max_allowed_packet")
                                        .value()
                                instanceof Long limit
                ? limit
                : MAX_RESULT_LENGTH;
    }

    /** Returns whether a result of {@code length} may be built; reports it otherwise, and the result is then NULL. */
    public boolean checkResultLength(long length, EvaluationContext context) {
        if (length > MAX_RESULT_LENGTH) {
            if (length <= getPacketLimit(context)) {
                throw SqlException.unsupported("a result of " + Ascii.toUpperCase(name) + " above 64 MiB");
            }
            context.reportInvalidData(ErrorCode.WARN_ALLOWED_PACKET_OVERFLOWED, name, MAX_RESULT_LENGTH);
            return false;
        }
        context.reserveValueMemory(this, length);
        return true;
    }
}
