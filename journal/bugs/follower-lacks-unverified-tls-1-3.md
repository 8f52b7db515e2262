# A source that offers only TLS 1.3 could not be followed without verification

**Found by** a review of the libraries.

**Symptom.** With `SOURCE_SSL = 0`, or without host name check and authority, the handshake with a MySQL 8.4 at `tls_version = 'TLSv1.3'` failed.

**Cause.** Those settings used the binary log library's own socket factory, which asks for TLS 1.2.

**Fix.** `SourceTls` creates the socket for every setting, with the JVM's protocols.

**Test.** `SourceReplicationTest.sourceThatOffersOnlyTls13IsFollowedWithoutVerification`.

**Cost.** None.
