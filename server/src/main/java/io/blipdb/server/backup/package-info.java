/** Encrypted, incremental backups in S3. Only {@code blipdb backup} has this package's libraries on its class path. */
package io.blipdb.server.backup;
