# A restart of all nodes under load

## Problem

After a power loss of five 8-core nodes at 18,000 transactions a second, the cluster served again after 9 s, and reached that rate after 39.

The question for separate machines: which phase takes those seconds when five nodes, their network and their clients are all real, and do the compiler options that help one local node help there?
