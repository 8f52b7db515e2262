/** Accounts, their credentials and privileges, and the checks against them. */
package io.blipdb.sql.account;
