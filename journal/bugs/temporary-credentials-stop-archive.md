# Temporary credentials stop the archive

**Found by** an independent review (`temporary_credentials_stop_archive`). A session token lasts 36 hours at most. After that the archive fails, and in the end writes get error 1114.

**Cause.** The credentials came only from the environment, which a process cannot renew.

**Fix.** They may come from `AWS_SHARED_CREDENTIALS_FILE`, which each request reads. The SDK's profile provider was not used, since a profile can make it run a program or contact a metadata service. A token in a node's environment still works, with a warning: refusing it would stop nodes at an upgrade.

**Test.** `S3ObjectStoreTest.eachRequestUsesTheCurrentCredentialsOfTheFile`.
