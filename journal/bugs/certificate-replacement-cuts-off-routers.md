# Replacing the authority cuts off the routers

**Found by** an independent test of the operator's tools, which followed the manual. After `certificate reissue` no router trusted a node.

**Cause.** The commands wrote the routers' `ca.pem`, but neither they nor the manual said to install it.

**Fix.** Each of the three steps names the routers' files, and their restart before the next step.

**Test.** `CertificateRotationTest` checks the instructions of each step.

**Cost.** Routers restart in each step. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
