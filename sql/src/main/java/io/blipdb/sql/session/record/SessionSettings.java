package io.blipdb.sql.session.record;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.codec.TaggedValues;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the state of a session that outlives transactions and seldom changes.
 *
 * @param selectedRoles the roles that SET ROLE has activated, or null for the default roles
 * @param variables see {@link SystemVariables#copySettings}
 * @param namedLocks how often the session holds each lock of GET_LOCK
 * @param version the session's settings version at the time of the copy; it is not exported
 * @param sizeBytes the size of the user variables and named statements; it is not exported
 */
public record SessionSettings(
        AccountIdentity account,
        @Nullable List<AccountName> selectedRoles,
        Collation loginCollation,
        boolean allowsMultiStatements,
        boolean listsSequences,
        boolean isPasswordExpired,
        @Nullable String database,
        Map<SystemVariable, @Nullable Object> variables,
        Map<String, TypedValue> userVariables,
        Map<String, PreparedStatement.Definition> namedStatements,
        Map<String, Integer> namedLocks,
        long version,
        long sizeBytes) {
    /** A session whose user variables and named statements need more is neither replayed nor moved. */
    public static final long MAX_SIZE_BYTES = 1 << 20;

    @SuppressWarnings("ArrayRecordComponent")
    private record EncodedValue(SqlType type, byte[] value) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Encoded(
            AccountIdentity account,
            @Nullable List<AccountName> selectedRoles,
            Collation loginCollation,
            boolean allowsMultiStatements,
            @Nullable Boolean listsSequences,
            @Nullable Boolean isPasswordExpired,
            @Nullable String database,
            byte[] variables,
            Map<String, EncodedValue> userVariables,
            Map<String, PreparedStatement.Definition> namedStatements,
            Map<String, Integer> namedLocks) {}

    public byte[] encode() {
        return CatalogCodec.encodeRecord(new Encoded(
                account,
                selectedRoles,
                loginCollation,
                allowsMultiStatements,
                listsSequences,
                isPasswordExpired,
                database,
                SystemVariables.encodeSettings(variables),
                Maps.transformValues(userVariables, SessionSettings::encodeValue),
                namedStatements,
                namedLocks));
    }

    public static SessionSettings decode(byte[] bytes) {
        Encoded encoded = CatalogCodec.decodeRecord(bytes, Encoded.class);
        return new SessionSettings(
                encoded.account(),
                encoded.selectedRoles(),
                encoded.loginCollation(),
                encoded.allowsMultiStatements(),
                requireNonNullElse(encoded.listsSequences(), false),
                requireNonNullElse(encoded.isPasswordExpired(), false),
                encoded.database(),
                SystemVariables.decodeSettings(encoded.variables()),
                Map.copyOf(Maps.transformValues(encoded.userVariables(), SessionSettings::decodeValue)),
                encoded.namedStatements(),
                encoded.namedLocks(),
                0,
                0);
    }

    private static EncodedValue encodeValue(TypedValue value) {
        return new EncodedValue(value.type(), TaggedValues.encodeValues(new @Nullable Object[] {value.value()}));
    }

    private static TypedValue decodeValue(EncodedValue encoded) {
        return new TypedValue(encoded.type(), TaggedValues.decodeValues(ByteBuffer.wrap(encoded.value()))[0]);
    }
}
