# One budget for the heap

## Problem

Each limit had been chosen alone, as a fraction of the heap or a constant. Their worst cases, for a heap H and three members:

| Use | Limit |
|---|---|
| Memory of clients | H / 2 |
| Three copies of one writeset | H / 3 |
| The store | H / 4 |
| Connections, at 32 KiB each | H / 4 |
| Catalog, encoded and decoded | 3 H / 16 |
| Plans | H / 14 |
| Seven buffers of the group | 256 MiB |
| Certification window, lock table and static data | 136 MiB |

That is 1.6 H plus 392 MiB, so twice a heap of 1 GiB. A node with 600 MiB had ended when its client memory was full and a large writeset arrived
([heavy-clients.md](heavy-clients.md)).

## Options

| Option | Verdict |
|---|---|
| Charge writesets and the group's buffers to the clients' pool | A member cannot refuse an ordered writeset, and cannot take memory back from a client, so the worst case stays. |
| Scale all fractions by one factor | The constants alone exceed a small heap, and a large heap would lose cache for buffers that cannot grow. |
| Subtract what is fixed, give capped shares to what has a largest useful size, and the rest to the store and the clients | Chosen. A heap of 14 GiB keeps the full size of writesets and buffers, and 85% of the store's share. |

Small heaps pay: with 1 GiB, a transaction has 43 MiB instead of 114, clients 204 MiB instead of 512, and there are 2,049 connections instead of 8,192.
The static data is 70 MB on an idle node (`GC.class_histogram`). The 32 KiB of a connection and the factor of three for the catalog are estimates.

The heap assumed for a member that nobody has heard rose from 256 to 768 MiB, which keeps that limit at about 30 MiB. Such a member serves no client
while it catches up.

## Check

`HeapBudgetTest` adds the limits up. `MixedHeapLoadTest` runs large rows, bulk updates, sorts, row lists, prepared statements and user variables
at once on each of three nodes; `-DheapLoad.heapMib` and `-DheapLoad.seconds` change its size.

With 400 MiB heaps and 12 s of load, no node ended and no commit was lost; 400 of 582 heavy statements were refused.

## What remains

- Before cluster version 3 there are no turns, so large writesets of several origins can be in flight together.
- The transaction that a node reads from a source's binary log has its own limit, a 64th of the heap before it is decoded.
