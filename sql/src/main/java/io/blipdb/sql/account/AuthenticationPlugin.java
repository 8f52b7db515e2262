package io.blipdb.sql.account;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.Locale;

/** The supported password exchanges. */
public enum AuthenticationPlugin {
    CACHING_SHA2_PASSWORD,
    MYSQL_NATIVE_PASSWORD;

    /** Returns the name that SQL and the protocol use. */
    public String getPluginName() {
        return name().toLowerCase(Locale.ROOT);
    }

    @SuppressWarnings("deprecation") // The mysql_native_password exchange is defined on SHA-1.
    public HashFunction getHashFunction() {
        return this == CACHING_SHA2_PASSWORD ? Hashing.sha256() : Hashing.sha1();
    }
}
