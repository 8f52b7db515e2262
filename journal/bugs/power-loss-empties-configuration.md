# A power loss emptied generated files, and a URL was taken for a path

**Cause.** Each generator wrote its files in its own way. Four were never synced, and no directory was, so even a synced file could lose its name.
`backup create s3://backups/monday` succeeded because that text is a valid relative path.

**Fix.** `DurableFiles` writes a temporary file, syncs it, renames it and syncs the directory. It also syncs each directory that it creates, and each deletion: a revoked founding permit must not return.
`LocalPaths` parses every path of a command line or configuration file, and refuses `-` and a first segment that ends in `:/`.

**Rejected.** A list of URL schemes is never complete. Refusing every colon in the first segment, as RFC 3986 does, would refuse `backup-2027-01-08T14:05:00Z`.

**Tests.** `ConfigDurabilityTest` drops the unsynced writes after each command. `ArchitectureTest` allows the server no other way to write a file. `PathArgumentTest` and `ConfigTest` cover the paths.
