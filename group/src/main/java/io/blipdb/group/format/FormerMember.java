package io.blipdb.group.format;

/**
 * A member id that was issued and is no longer configured.
 *
 * @param name {@link #UNKNOWN_NAME} if the member was removed below cluster version 4 and no record of it remains
 */
public record FormerMember(int id, String name) {
    public static final String UNKNOWN_NAME = "";
}
