package io.blipdb.sql.parser.tree;

/** {@code 'user'@'host'}; the host is {@code %} if omitted. Where a name can be null, null is CURRENT_USER. */
public record UserName(String user, String host) {}
