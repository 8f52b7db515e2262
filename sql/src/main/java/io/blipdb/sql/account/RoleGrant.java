package io.blipdb.sql.account;

/**
 * A role that an account holds.
 *
 * @param adminOption whether the account may grant and revoke the role
 * @param activeByDefault whether the role is active in a session that has not executed SET ROLE
 */
public record RoleGrant(AccountName role, boolean adminOption, boolean activeByDefault) {}
