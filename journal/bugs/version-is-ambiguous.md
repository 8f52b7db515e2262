# `blipdb --version` printed 0.1.0 for two releases

**Found by** a review of the project's records. An operator could not tell c513ed0 from 56a8900f.

**Cause:** the version in the build was never raised.

**Fix:** this release is 0.3.0, and the manual calls 56a8900f 0.2.0. The build now removes the launcher's jar of an earlier version, which would otherwise stay on the class path of a checkout.

**Test:** `VersionTest` compares the output with the changelog's first heading. **Cost:** none.
