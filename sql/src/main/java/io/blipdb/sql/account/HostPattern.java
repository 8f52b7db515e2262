package io.blipdb.sql.account;

import static java.util.Objects.requireNonNullElse;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import java.net.InetAddress;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Matches client addresses against the host part of an account name: {@code localhost}, an address with or without
 * wildcards, or an IPv4 network. Names are never resolved, so that a login does not depend on DNS.
 */
final class HostPattern {
    /** The most specific of several matching patterns is the greatest. */
    static final Comparator<String> SPECIFICITY = Comparator.comparing(HostPattern::getForm)
            .thenComparingLong(pattern -> Integer.toUnsignedLong(requireNonNullElse(parseMask(pattern), 0)))
            .thenComparing(WildcardPattern.SPECIFICITY);

    /** In MySQL's order of increasing precedence. */
    private enum Form {
        EMPTY,
        WILDCARD,
        NETMASK,
        PREFIX_LENGTH,
        LITERAL
    }

    private HostPattern() {}

    static boolean matchesAddress(String pattern, InetAddress address) {
        if (pattern.equals("localhost")) {
            return address.isLoopbackAddress();
        }
        if (pattern.contains("/")) {
            return matchesNetwork(pattern, address);
        }
        return pattern.isEmpty() || WildcardPattern.matchesText(pattern, InetAddresses.toAddrString(address));
    }

    private static Form getForm(String pattern) {
        if (pattern.isEmpty()) {
            return Form.EMPTY;
        }
        int slashIndex = pattern.indexOf('/');
        if (slashIndex >= 0) {
            return pattern.indexOf('.', slashIndex) >= 0 ? Form.NETMASK : Form.PREFIX_LENGTH;
        }
        return pattern.contains("%") || pattern.contains("_") ? Form.WILDCARD : Form.LITERAL;
    }

    private static boolean matchesNetwork(String pattern, InetAddress address) {
        Integer networkBits = parseIpv4Address(pattern.substring(0, pattern.indexOf('/')));
        Integer addressBits = parseIpv4Address(InetAddresses.toAddrString(address));
        Integer mask = parseMask(pattern);
        return networkBits != null && addressBits != null && mask != null && (addressBits & mask) == networkBits;
    }

    /** Returns null unless {@code pattern} ends with a slash and a netmask or a prefix length. */
    private static @Nullable Integer parseMask(String pattern) {
        int slashIndex = pattern.indexOf('/');
        String suffix = slashIndex < 0 ? "" : pattern.substring(slashIndex + 1);
        Integer prefixLength = Ints.tryParse(suffix);
        if (prefixLength != null && prefixLength >= 0 && prefixLength <= Integer.SIZE) {
            return (int) (-1L << (Integer.SIZE - prefixLength));
        }
        return parseIpv4Address(suffix);
    }

    private static @Nullable Integer parseIpv4Address(String text) {
        if (text.contains(":") || !InetAddresses.isInetAddress(text)) {
            return null;
        }
        return InetAddresses.coerceToInteger(InetAddresses.forString(text));
    }
}
