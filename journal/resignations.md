# When a sequencer keeps its role

## Problem

On separate machines a chain cut had three elections in 3 s. The guess was that elections themselves were the cost, so that the sequencer should resign less readily in general. **That was wrong for a chain.**

`LoadedGroup` reproduces the repeated elections once a relay is on a slow host. The end of a chain resigns to the center, the center is then starved and resigns to a neighbor, and the neighbor has worse links and returns the role.

## Options

Cuts of 3 s at 20,000 writesets a second, with 20 seeds. A slow host stalls half of the time, for 12 ms on average; the others have four stalls of 10 ms a second. Cells have the elections of all seeds, and the mean and the worst
p99 in ms on the steady hosts.

| Rule | Chain from the sequencer, two slow hosts | Chain around it, one slow host | Star around a follower, two slow hosts |
|---|---|---|---|
| Before | 25: 243; 558 | 25: 173; 284 | 32: 538; 1,701 |
| Never resign because of links | 4: 285; 683 | 3: 197; 449 | 1: 246; 475 |
| Not because of links to a member that stalls | 13: 262; 678 | 6: 187; 449 | 2: 245; 475 |
| Wait 1 s after a handover, and resign because of health only to a member with the best links | 22: 241; 441 | 24: 173; 284 | |
| **Chosen** | 24: 245; 558 | | 2: 249; 475 |

The second row is also without resignations to members with worse links. In a chain, moving to the center is worth its election, even if the center is slow, and most second elections are the return from a slow center after the heal.
In a star the hub relays everything either way. A slow hub that also became the sequencer was overloaded, and the election alone took 110 to 220 ms. With steady hosts, a star had a p99 of 76 ms with the election and 72 without, in 8 seeds.

Two rules were kept:

- A leaf does not resign to a stalling hub, unless it is slow itself. With links of 30 MB/s and no slow host, that also takes the star from 21 elections and 186; 470 to 4 and 145; 516.
- Health is no reason to resign to a member with worse links, which would return the role. With a slower host in the chain, at 15 and 25 ms, it took the elections from 26 to 25 and from 18 to 16, and no seed had three any more.
  **The p99 did not change**: 234 and 355 ms before, 226 and 366 after.

Staying whenever the successor stalls was rejected: on hosts that all stall a little, a sequencer would remain behind lossy links. The chain's figures are from before the first rule got its conditions on stalls.
None of this has run on separate machines.
