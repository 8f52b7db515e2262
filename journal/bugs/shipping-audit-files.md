# Shipping the audit files could overwrite records or fail a statement

The manual permits moving any file. Two things went wrong if one did.

- A file's number was one above the highest in the directory. After all files had been moved and the node had restarted, it was 1 again, and the next `mv` replaced the first file. The number is now at least the time.
- A rotation read the size of each listed file, and synced every file of the directory. A file that was moved in between gave audited statements error 1026. A shipper that reacts to a closed file acts at just that moment.

Tests: `RotatingFilesTest.nameOfAShippedFileIsNotUsedAgainAfterARestart` and `fileThatVanishesDuringARotationFailsNoWrite`.
