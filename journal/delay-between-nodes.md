# Delay between nodes

## Problem

Zones are 1 to 2 ms apart, and every figure from one machine was taken on loopback. That hid 7.9 quorum rounds in an on-sale transaction.

## Options

| Option | Result |
|---|---|
| netem | The kernel of the test machines answers "Specified qdisc kind is unknown". |
| A delay inside the peer transport | It needs no root, but it would be test code in the product, and Galera and Group Replication would not have it. |
| A TCP proxy for each pair | It acknowledges at once and hides packet loss from the sender. Every system would also need other advertised addresses. |
| TUN devices, copied by a thread for each node | Chosen. Each node's route to its peers leads to a device, and one shared device feeds the namespace that drops packets, so the fault matrix works as before. |

The devices carry unsegmented TCP packets of up to 64 KiB, so bulk transfers cost few calls. The threads run in the command's JVM, on the clients' cores.

## Accuracy

With `--round-trip 1.5`, 500 refused connections between two nodes took at least 1.63 ms, and 2.12 in the median. Three nodes and the command shared two cores of a busy machine, and the
99th percentile was 18 ms. The threads have had the highest priority since.
