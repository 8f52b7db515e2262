package io.blipdb.sql.session;

import io.blipdb.sql.account.Credential;

/** A client's response to an authentication challenge. */
public interface PasswordProof {
    /** Returns the name of the authentication plugin that computed the response. */
    String getPluginName();

    /** Returns whether the client presented no password. */
    boolean isEmpty();

    /** Returns whether the client knows the non-empty password of {@code credential}. */
    boolean matchesCredential(Credential credential);
}
