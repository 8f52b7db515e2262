package io.blipdb.sql.function.string;

import static io.blipdb.sql.type.IpAddresses.IPV4_BYTES;
import static io.blipdb.sql.type.IpAddresses.IPV6_BYTES;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.IpAddresses;
import io.blipdb.sql.type.SqlType;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Conversions between the text and binary forms of IP addresses. None resolves a name. */
public final class AddressFunctions {
    private AddressFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "inet_aton",
                1,
                call -> Derivation.of(SqlType.BIGINT_UNSIGNED)
                        .apply(call.asText(0), (text, _) -> parseDottedNumber(text)));
        registry.define("is_ipv4_mapped", 1, call -> bindPrefixTest(call, IpAddresses.getMappedPrefix()));
        registry.define(
                "is_ipv4_compat", 1, call -> bindPrefixTest(call, new byte[IpAddresses.getMappedPrefix().length]));
        registry.define(
                "inet_ntoa",
                1,
                call -> call.deriveText(15)
                        .apply(
                                call.asLong(0),
                                (number, _) -> number >>> Integer.SIZE == 0
                                        ? IpAddresses.formatAddress(Ints.toByteArray(number.intValue()))
                                        : null));
        registry.define(
                "inet6_aton",
                1,
                call -> EncodingFunctions.deriveBytes(IPV6_BYTES).apply(call.asText(0), (text, _) -> {
                    byte[] address = IpAddresses.parseAddress(text);
                    return address.length == 0 ? null : address;
                }));
        registry.define(
                "inet6_ntoa",
                1,
                call -> call.deriveText(39)
                        .apply(
                                Operand.asValue(call.get(0)),
                                (value, _) ->
                                        value instanceof byte[] address ? IpAddresses.formatAddress(address) : null));
        registry.define("is_ipv4", 1, call -> bindVersionTest(call, IPV4_BYTES));
        registry.define("is_ipv6", 1, call -> bindVersionTest(call, IPV6_BYTES));
    }

    private static Expression bindVersionTest(Call call, int lengthBytes) {
        return Derivation.of(SqlType.PREDICATE)
                .apply(
                        call.asText(0),
                        (text, _) -> Logic.toValue(IpAddresses.parseAddress(text).length == lengthBytes));
    }

    private static Expression bindPrefixTest(Call call, byte[] prefix) {
        return Derivation.of(SqlType.PREDICATE)
                .apply(
                        Operand.asValue(call.get(0)),
                        (value, _) -> Logic.toValue(value instanceof byte[] address
                                && address.length == IPV6_BYTES
                                && Bytes.indexOf(address, prefix) == 0
                                && new BigInteger(1, address).bitLength() > 1));
    }

    /** Accepts leading zeros, and short forms such as 127.1, whose last part is the last byte. */
    private static @Nullable Long parseDottedNumber(String text) {
        List<String> parts = Splitter.on('.').limit(IPV4_BYTES).splitToList(text);
        long address = 0;
        for (int index = 0; index < parts.size(); index++) {
            Long part = Longs.tryParse("0" + parts.get(index));
            if (part == null || part > 0xFF) {
                return null;
            }
            address |= index == parts.size() - 1 ? part : part << (Byte.SIZE * (IPV4_BYTES - 1 - index));
        }
        return parts.getLast().isEmpty() ? null : address;
    }
}
