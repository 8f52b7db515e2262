package io.blipdb.server.command;

import io.blipdb.server.config.SecretFiles;

/** A new password for root. */
record RootPassword(String value, boolean isGenerated) {
    static final String VARIABLE_NAME = "BLIPDB_ROOT_PASSWORD";

    static RootPassword readOrGenerate() {
        String value = System.getenv(VARIABLE_NAME);
        if (value != null && value.isEmpty()) {
            throw new IllegalArgumentException(VARIABLE_NAME + " is empty; unset it to generate a password");
        }
        return value == null ? new RootPassword(SecretFiles.generateSecret(), true) : new RootPassword(value, false);
    }

    void printIfGenerated() {
        if (isGenerated) {
            System.out.println("Generated root password: " + value);
        }
    }
}
