# Peak load after the three redesigns

## Problem

Batches through routers, a cheaper statement path and a cheaper apply were to give five 8-core machines 45,000 transactions a second, and 30,000 with a zone down.
**They give 32,000 to 34,500 in a short run, 23,400 to 26,400 for ten minutes, and 21,200 with a zone down.** [The performance page](../docs/performance.md) has the method and the summary.
The nodes and routers ran `d60a0913` unless noted, on six sets of machines.

## What the redesigns gained

| Alternating on one set of machines, through routers | `e44d2d8e`, which has the router and locks in the log | With the statement path, apply and hashed locks |
|---|---|---|
| Transactions/s | 27,300 / 24,700 / 26,200 | 34,500 / 32,000 / 34,000 |
| Nodes' CPU, µs a transaction | 884 / 986 / 933 | 688 / 758 / 691 |

That is 1.30 times. The parts by themselves are in the entries on [the statement path](statement-path.md), [the transaction table](transaction-table.md), [apply](apply-redesign.md) and
[locks](locks-in-the-log.md). With direct connections the gain only pays for locks and replay: 1.03, 0.98 and 0.95 times release 0.1.0.

## What binds

| Cores of a node at 24,000/s, held to 8 GiB | |
|---|--:|
| SQL event loops | 1.8 to 2.5 |
| Workers, for reads that miss the caches | 0.24 to 0.33 |
| Apply and its write thread | 0.38 to 0.51 |
| Drain and compaction | 0.40 to 0.62 |
| Group and log | 0.36 to 0.53 |
| Collector and compiler | about 0.3 |
| The network tunnel and the kernel | about 1.8 |
| Idle | 1.5 to 1.6 |

The event loops' profile is flat. Its largest entries are the first loads of a session's objects (8%) and the write buffer's trie (5%). Longer runs are slower because they load more events:
up to 600 are on sale at once, whose seats exceed the range cache. A third of the reads that reach RocksDB are a refund's scan for its tickets.

## Every blip

Blip p99 / p99 of the first second / slowest request, in ms, over all clients. In five blips of the columns for 1.9 s and 8 s on five nodes, one machine took another node for the sequencer than the other four.

| Fault, target | 5 nodes, 12,000/s, 3 s | 5, 20,000/s, 1 s | 1.9 s | 3 s | 8 s | 9, 20,000/s, 3 s | 8 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| pause, sequencer | 244 / 422 / 676 | 350 / 498 / 922 | 307 / 344 / 705 | 954 / 885 / 1417 | 512 / 516 / 995 | 297 / 414 / 754 | 170 / 248 / 528 |
| pause, member | 119 / 106 / 246 | 360 / 455 / 872 | 228 / 270 / 465 | 264 / 317 / 508 | 354 / 391 / 975 | 186 / 202 / 459 | 117 / 135 / 274 |
| cpu starvation, sequencer | 178 / 281 / 442 | 281 / 422 / 684 | 340 / 516 / 782 | 391 / 516 / 803 | 324 / 442 / 762 | 181 / 270 / 473 | 140 / 257 / 459 |
| cpu starvation, member | 121 / 253 / 385 | 399 / 379 / 889 | 393 / 514 / 954 | 389 / 528 / 1004 | 332 / 385 / 860 | 143 / 199 / 428 | 109 / 171 / 387 |
| node isolation, sequencer | 138 / 176 / 307 | 289 / 418 / 655 | 395 / 440 / 954 | 354 / 440 / 872 | 393 / 434 / 881 | 172 / 228 / 473 | 117 / 142 / 319 |
| node isolation, member | 121 / 121 / 226 | 309 / 422 / 688 | 209 / 210 / 502 | 262 / 281 / 594 | 301 / 239 / 672 | 145 / 193 / 336 | 123 / 130 / 326 |
| host isolation, sequencer | 129 / 168 / 293 | 317 / 416 / 754 | 240 / 297 / 553 | 399 / 399 / 815 | 403 / 373 / 897 | 137 / 162 / 309 | 129 / 161 / 371 |
| host isolation, member | 116 / 98 / 214 | 268 / 291 / 606 | 240 / 237 / 477 | 246 / 237 / 578 | 754 / 565 / 1450 | 159 / 154 / 365 | 131 / 131 / 319 |
| zone isolation, sequencer | 163 / 219 / 334 | 270 / 334 / 659 | 1122 / 647 / 1982 | 971 / 565 / 1417 | 322 / 389 / 696 | 220 / 336 / 606 | 250 / 352 / 582 |
| zone isolation, member | 150 / 146 / 295 | 991 / 930 / 1622 | 840 / 518 / 1409 | 922 / 467 / 1458 | 3031 / 987 / 3637 | 264 / 408 / 741 | 285 / 340 / 799 |
| outbound cut, sequencer | 119 / 133 / 247 | 215 / 264 / 504 | 721 / 737 / 1262 | 440 / 483 / 1466 | 1843 / 1901 / 2294 | 130 / 165 / 356 | 143 / 200 / 340 |
| outbound cut, member | 110 / 100 / 261 | 209 / 225 / 477 | 489 / 537 / 1016 | 401 / 492 / 897 | 289 / 432 / 725 | 139 / 135 / 328 | 158 / 140 / 471 |
| inbound cut, sequencer | 127 / 152 / 287 | 283 / 358 / 586 | 516 / 477 / 963 | 963 / 516 / 1556 | 233 / 245 / 569 | 157 / 200 / 391 | 202 / 174 / 524 |
| inbound cut, member | 104 / 114 / 238 | 281 / 334 / 594 | 569 / 330 / 1253 | 389 / 352 / 856 | 328 / 303 / 819 | 151 / 127 / 385 | 208 / 449 / 729 |
| one way cut, sequencer | 102 / 112 / 201 | 387 / 416 / 831 | 287 / 354 / 844 | 436 / 281 / 1020 | 532 / 346 / 1221 | 170 / 172 / 369 | 148 / 154 / 371 |
| one way cut, member | 111 / 92 / 230 | 274 / 324 / 590 | 428 / 307 / 967 | 383 / 387 / 799 | 252 / 266 / 610 | 180 / 240 / 397 | 165 / 140 / 406 |
| star, sequencer | 110 / 119 / 202 | 369 / 586 / 885 | 387 / 293 / 831 | 305 / 369 / 643 | 303 / 264 / 778 | 549 / 614 / 901 | 187 / 196 / 412 |
| star, member | 120 / 153 / 252 | 279 / 291 / 582 | 549 / 672 / 1253 | 330 / 381 / 700 | 418 / 272 / 1032 | 208 / 270 / 479 | 766 / 371 / 1171 |
| chain, sequencer | 108 / 135 / 220 | 350 / 457 / 999 | 332 / 371 / 692 | 303 / 367 / 578 | 336 / 301 / 729 | 453 / 569 / 922 | 326 / 438 / 713 |
| chain, member | 114 / 132 / 236 | 430 / 387 / 1028 | 444 / 492 / 1016 | 324 / 418 / 750 | 242 / 311 / 545 | 225 / 416 / 672 | 237 / 291 / 561 |
| bridge, sequencer | 110 / 120 / 332 | 332 / 354 / 733 | 262 / 215 / 659 | 276 / 252 / 631 | 268 / 203 / 549 | 272 / 399 / 1024 | 171 / 173 / 391 |
| bridge, member | 108 / 134 / 281 | 344 / 334 / 741 | 342 / 283 / 807 | 307 / 309 / 754 | 313 / 328 / 717 | 266 / 365 / 664 | 354 / 228 / 905 |
| lossy links, sequencer | 90 / 88 / 177 | 309 / 573 / 868 | 255 / 270 / 528 | 243 / 196 / 516 | 247 / 255 / 590 | 178 / 147 / 410 | 174 / 158 / 492 |
| lossy links, member | 89 / 81 / 164 | 225 / 205 / 453 | 218 / 234 / 498 | 259 / 249 / 522 | 272 / 328 / 692 | 167 / 199 / 362 | 182 / 154 / 420 |
| lossy node, sequencer | 91 / 83 / 272 | 272 / 334 / 700 | 215 / 219 / 549 | 272 / 289 / 725 | 260 / 266 / 672 | 168 / 183 / 356 | 162 / 188 / 459 |
| lossy node, member | 144 / 95 / 287 | 242 / 240 / 557 | 196 / 223 / 475 | 219 / 208 / 455 | 322 / 217 / 856 | 167 / 166 / 416 | 143 / 142 / 309 |
| flapping links, sequencer | 129 / 132 / 264 | 226 / 281 / 477 | 319 / 254 / 766 | 367 / 217 / 791 | 360 / 487 / 868 | 157 / 183 / 369 | 176 / 239 / 475 |
| flapping links, member | 130 / 124 / 255 | 208 / 212 / 502 | 358 / 395 / 803 | 438 / 352 / 1098 | 408 / 467 / 958 | 182 / 183 / 541 | 220 / 190 / 729 |
| flapping node, sequencer | 195 / 179 / 537 | 352 / 412 / 774 | 367 / 487 / 733 | 293 / 389 / 635 | 428 / 602 / 950 | 186 / 291 / 528 | 212 / 307 / 639 |
| flapping node, member | 121 / 141 / 297 | 252 / 255 / 496 | 303 / 381 / 688 | 393 / 473 / 774 | 455 / 352 / 1147 | 144 / 157 / 352 | 289 / 311 / 672 |
| all links cut, sequencer | 3195 / 3375 / 3539 | 1368 / 1466 / 1778 | 2261 / 2408 / 2998 | 3408 / 3555 / 4948 | 12517 / 8585 / 13238 | 3260 / 3473 / 3670 | 11403 / 8454 / 12190 |
| all links cut, member | 3195 / 3359 / 3965 | 1311 / 1442 / 1909 | 2884 / 2966 / 3457 | 4358 / 4522 / 4915 | 11403 / 11665 / 12124 | 3260 / 3473 / 3703 | 10420 / 10748 / 11010 |

Seven disk stalls of 1 to 8 s at 20,000/s gave 379, 181, 170, 178, 197, 270 and 285 ms; the run ended within the window of the eighth.
A blip can start before the previous one's backlog has drained, as after the 8 s isolation of a zone.

## Heavy statements

Beside 200 reports the on-sale's p99 was 3.7 s, where one large machine had shown 0.4. The guess was that slots for half of the cores leave too little. At 12,000/s, one run each:

| Slots | Reports finished in 15 s | On-sale beside them: p50, p99 in ms | Elections | Beside slow readers: p99 |
|---|--:|--:|--:|--:|
| 4, the default | 1,067 | 4,489; 7,963 | 6 | 514 |
| 2 | 757 | 250; 2,818 | 5 | 268 |
| 1 | 564 | 131; 2,425 | 3 | 618 |

Fewer slots help the median, but even one leaves seconds and elections, so whole processes stall. The next suspect is the collector, while the heap grows. The default is unchanged.

## What went wrong

- One ten-minute run had 1,259 failed requests, with [error 1041](query-memory.md#a-shared-plan-was-charged-to-every-statement) in every example that was kept. A third run, with the fix, had none, but neither had the second without it.
- The open loop at 30,000/s ended with minutes of backlog, so the clients gave up and closed their connections with some hundred commits in flight each. Two clients' verification then reported
  three bookings whose refund was visible in part of their rows. The verifier reads each table in a separate statement, and all three were in its first four pages of about 130. So those refunds very probably
  committed between its reads. The data was not kept, and that was not confirmed. The verifier should read one snapshot.
- The first series on nine nodes was discarded. Each machine asked all nodes for the sequencer, which outlasted the second before the blip, and five of them then met the fault and stopped.
- Two series lost their histograms to the next run's start, and were repeated. `bench` now writes them before it verifies.
