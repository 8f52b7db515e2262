package io.blipdb.sql.account;

/** Denotes one account for its lifetime. An account that is dropped and created again has another {@code id}. */
public record AccountIdentity(AccountName name, int id) {}
