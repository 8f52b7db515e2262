# Compressing the packets between members

## Problem

On [five 8-core machines](where-the-time-goes.md) the network cost a node 1.3 cores. A node without clients received 37 MB/s, so the group's traffic is about 75 of a busy node's 93 MB/s.
That node spent 0.3 cores outside its threads, or 8 ns a byte. [LZ4 had lost once](payload-dissemination.md), when the sequencer compressed the whole stream. Now each origin compresses only its own share,
and every byte that it saves would have been sent and received four times.

## Options

The fragments of one origin from a real on-sale log, in blocks of 4 to 16 KiB, on one busy core. Times are ns for each original byte.

| Codec | Size | Compress | Decompress |
|---|--:|--:|--:|
| LZ4 through JNI (chosen), 8 KiB | 67% | 1.7 to 2.0 | 0.3 |
| The same, 1,400 bytes; 64 KiB | 83%; 62% | 1.7 | 0.3 to 0.4 |
| LZ4 in safe Java, 8 KiB | 67% | 4.7 to 5.5 | 1.9 |
| Zstandard at level 1, 4 and 16 KiB, by its own tool | 59%; 50% | 6.8; 4.6 | 2.3; 1.5 |

With four receivers LZ4 costs 3 ns for a third of the bytes. Zstandard saves 12 points more for 10 ns more, which is about what those bytes cost on the slowest network that we have.

It works on each connection, below the routes, and not on frames. The handshake then says whether the peer understands it, so no cluster version is involved, and the models of slow links, whose
payloads are zeros, keep their load. A relay compresses again. The streams of replicas and standbys are not compressed.

## Result

Five nodes of 4 cores on one machine, 2 ms apart through TUN devices, with compression switched every few seconds in each of three runs. Bytes include those of the clients.

| | Without | With |
|---|--:|--:|
| Saturated: bytes for a transaction on each node | 3,416 / 3,419 / 3,409 | 2,735 / 2,728 / 2,731 |
| Transactions/s | 20,353 / 20,983 / 21,792 | 19,835 / 21,076 / 22,744 |
| Group thread, cores | 0.28 | 0.29 |
| At 11,000/s: bytes | 3,619 / 3,630 / 3,636 | 3,127 / 3,157 / 3,159 |

On separate machines a node without clients received 960 bytes for a transaction, against 1,420 with the earlier build. Switched within one run at 18,000/s, a node's bytes fell by 18%.

**The guess that this would free 0.2 cores was wrong, or too small to see**: the machines used 4.36 cores with it and 4.35 without. The network's cost follows packets. It stays because it costs nothing measurable,
and bytes between zones are what a relay, a catch-up and a cloud's bill are limited by. Its effect on those was not measured.
