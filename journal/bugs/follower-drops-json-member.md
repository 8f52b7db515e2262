# A followed JSON document lost or changed an unsigned number

**Found by.** An independent test of the binary log, and a review of the libraries.

**How it showed.** `JSON_OBJECT('id', CAST(4000000000 AS UNSIGNED))` arrived negative from MySQL, and the member vanished from an object above 64 KiB. Nothing reported it.

**Cause.** The client library's `JsonBinary` extends the sign of a UINT32, and has no case for one that is inlined in a large container.

**Fix.** `BinaryJson` decodes the format itself. It now also keeps a TIME, a TIMESTAMP and the signedness of a number. `-0.0`, which a document here cannot hold, stops replication.

The other places that trusted the library were checked too. It skipped checksums, and failed on the optional metadata of ENUM columns in several character sets, which passed for a network fault and was retried forever. `EventDecoder` now reads an event whole, verifies its CRC32 and then decodes it, and `TableMaps` reads signedness and character sets, which `SourceColumn` compares. Text that is invalid in its character set, such as a surrogate, became U+FFFD and now stops replication.

**Tests.** `SourceDialectTest`: the cases on JSON, surrogates and members, `damagedEventStopsReplication` and `otherSignednessOrCharacterSetStopsReplication`; `SourceEqualityTest`.

**Cost.** One more copy and a CRC32 for each event, not measured. An event above 16 MiB counts three times against the client memory instead of twice.
