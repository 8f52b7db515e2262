package io.blipdb.sql.function.string;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.SqlType;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Conversions between the text and binary forms of IP addresses. None resolves a name. */
public final class AddressFunctions {
    private static final int IPV4_BYTES = 4;
    private static final int IPV6_BYTES = 16;
    private static final byte[] IPV4_MAPPED_PREFIX = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1};

    private static final Pattern PADDING_OF_DECIMAL_PART = Pattern.compile("\\b(?=\\d{2,3}(\\.|$))0{1,2}(?=\\d)");
    private static final Pattern ZERO_GROUP = Pattern.compile("(^|:)0(:|$)");

    private AddressFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "inet_aton",
                1,
                call -> Derivation.of(SqlType.BIGINT_UNSIGNED)
                        .apply(call.asText(0), (text, _) -> parseDottedNumber(text)));
        registry.define("is_ipv4_mapped", 1, call -> bindPrefixTest(call, IPV4_MAPPED_PREFIX));
        registry.define("is_ipv4_compat", 1, call -> bindPrefixTest(call, new byte[IPV4_MAPPED_PREFIX.length]));
        registry.define(
                "inet_ntoa",
                1,
                call -> call.deriveText(15)
                        .apply(
                                call.asLong(0),
                                (number, _) -> number >>> Integer.SIZE == 0
                                        ? formatAddress(Ints.toByteArray(number.intValue()))
                                        : null));
        registry.define(
                "inet6_aton",
                1,
                call -> EncodingFunctions.deriveBytes(IPV6_BYTES).apply(call.asText(0), (text, _) -> {
                    byte[] address = parseAddress(text);
                    return address.length == 0 ? null : address;
                }));
        registry.define(
                "inet6_ntoa",
                1,
                call -> call.deriveText(39)
                        .apply(
                                Operand.asValue(call.get(0)),
                                (value, _) -> value instanceof byte[] address ? formatAddress(address) : null));
        registry.define("is_ipv4", 1, call -> bindVersionTest(call, IPV4_BYTES));
        registry.define("is_ipv6", 1, call -> bindVersionTest(call, IPV6_BYTES));
    }

    private static Expression bindVersionTest(Call call, int lengthBytes) {
        return Derivation.of(SqlType.PREDICATE)
                .apply(call.asText(0), (text, _) -> Logic.toValue(parseAddress(text).length == lengthBytes));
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

    /** Returns no bytes if {@code text} is not an address literal. */
    private static byte[] parseAddress(String paddedText) {
        String text = PADDING_OF_DECIMAL_PART.matcher(paddedText).replaceAll("");
        if (text.contains("%") || !InetAddresses.isInetAddress(text)) {
            return new byte[0];
        }
        byte[] address = InetAddresses.forString(text).getAddress();
        return address.length == IPV4_BYTES && text.contains(":") ? Bytes.concat(IPV4_MAPPED_PREFIX, address) : address;
    }

    private static @Nullable String formatAddress(byte[] bytes) {
        try {
            InetAddress address = InetAddress.getByAddress(bytes);
            String text = InetAddresses.toAddrString(address);
            if (address.getAddress().length < bytes.length) {
                return "::ffff:" + text;
            }
            if (text.startsWith("::") && CharMatcher.is(':').countIn(text) == 3) {
                return "::" + formatAddress(Arrays.copyOfRange(bytes, IPV6_BYTES - IPV4_BYTES, IPV6_BYTES));
            }
            // Unlike RFC 5952, MySQL abbreviates even a single zero group.
            return text.contains("::") ? text : ZERO_GROUP.matcher(text).replaceFirst("::");
        } catch (UnknownHostException _) {
            return null; // The length is neither 4 nor 16.
        }
    }
}
