package io.blipdb.sql.parser.tree;

import java.util.List;

/** Some of an account's roles: those in {@code names}, or with {@code complement} all others. */
public record RoleSelection(List<UserName> names, boolean complement) {}
