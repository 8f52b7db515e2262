package io.blipdb.sql.type;

import com.google.common.base.CharMatcher;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Bytes;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text and binary forms of IP addresses. Nothing here resolves a name. */
public final class IpAddresses {
    public static final int IPV4_BYTES = 4;
    public static final int IPV6_BYTES = 16;
    private static final byte[] IPV4_MAPPED_PREFIX = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1};

    private static final Pattern PADDING_OF_DECIMAL_PART = Pattern.compile("\\b(?=\\d{2,3}(\\.|$))0{1,2}(?=\\d)");
    private static final Pattern ZERO_GROUP = Pattern.compile("(^|:)0(:|$)");

    /** Exceeds the length of any address. A word boundary takes quadratic time in a run of combining marks. */
    private static final int MAX_TEXT_LENGTH = 255;

    private IpAddresses() {}

    public static byte[] getMappedPrefix() {
        return IPV4_MAPPED_PREFIX.clone();
    }

    /** Returns no bytes if {@code text} is not an address literal. */
    public static byte[] parseAddress(String paddedText) {
        if (paddedText.length() > MAX_TEXT_LENGTH) {
            return new byte[0];
        }
        String text = PADDING_OF_DECIMAL_PART.matcher(paddedText).replaceAll("");
        if (text.contains("%") || !InetAddresses.isInetAddress(text)) {
            return new byte[0];
        }
        byte[] address = InetAddresses.forString(text).getAddress();
        return address.length == IPV4_BYTES && text.contains(":") ? Bytes.concat(IPV4_MAPPED_PREFIX, address) : address;
    }

    public static @Nullable String formatAddress(byte[] bytes) {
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
