package io.blipdb.sql.account;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * Matches client addresses against the host part of an account name: {@code localhost}, an address with or without
 * wildcards, or an IPv4 network. Names are never resolved, so that a login does not depend on DNS.
 */
final class HostPattern {
    private HostPattern() {}

    static boolean matchesAddress(String pattern, InetAddress address) {
        if (pattern.equals("localhost")) {
            return address.isLoopbackAddress();
        }
        int slashIndex = pattern.indexOf('/');
        if (slashIndex >= 0) {
            return matchesNetwork(pattern.substring(0, slashIndex), pattern.substring(slashIndex + 1), address);
        }
        return pattern.isEmpty() || WildcardPattern.matchesText(pattern, InetAddresses.toAddrString(address));
    }

    /** Returns a rank by which the most specific of several matching patterns is the greatest. */
    static int getSpecificity(String pattern) {
        if (pattern.isEmpty() || pattern.contains("%") || pattern.contains("_")) {
            return pattern.replace("%", "").length();
        }
        return pattern.contains("/") ? Integer.MAX_VALUE - 1 : Integer.MAX_VALUE;
    }

    private static boolean matchesNetwork(String network, String maskOrPrefixLength, InetAddress address) {
        Integer networkBits = parseIpv4Address(network);
        Integer addressBits = parseIpv4Address(InetAddresses.toAddrString(address));
        Integer mask = parseIpv4Address(maskOrPrefixLength);
        Integer prefixLength = Ints.tryParse(maskOrPrefixLength);
        if (prefixLength != null && prefixLength >= 0 && prefixLength <= Integer.SIZE) {
            mask = (int) (-1L << (Integer.SIZE - prefixLength));
        }
        return networkBits != null && addressBits != null && mask != null && (addressBits & mask) == networkBits;
    }

    private static @Nullable Integer parseIpv4Address(String text) {
        if (text.contains(":") || !InetAddresses.isInetAddress(text)) {
            return null;
        }
        return InetAddresses.coerceToInteger(InetAddresses.forString(text));
    }
}
