# Write statements read first and write afterwards

## Problem

An UPDATE, DELETE or INSERT ... SELECT must not see its own changes through a join, a subquery or the index that it
changes. Streaming needs an analysis of when that is safe; buffering needs memory. The transaction holds every written
row in memory anyway, so all of them buffer. That also gives INSERT ... SELECT its row count in advance, and with it
consecutive ids. Streaming was not built.

## Time beside MySQL

One node against MySQL 8.4.2 without a binary log, both durable, from one PyMySQL connection. Tables have 100,000 rows
and a secondary index. Single-row statements have skewed keys and go 100 to a transaction and packet. Median and range of
three alternating runs, commit included, on a 32-core AMD EPYC with a load average near 30.

| Statement | MySQL 8.4, ms | BlipDB, ms | Ratio |
|---|---|---|---|
| INSERT, 20 x 5,000 rows | 1278 (1263 to 1473) | 1321 (1063 to 1550) | 1.0 |
| LOAD DATA, 100,000 rows | 838 (807 to 1066) | 1292 (1235 to 1677) | 1.5 |
| INSERT ... SELECT, 100,000 | 991 (679 to 1022) | 1178 (1108 to 1419) | 1.2 |
| The same with a foreign key | 952 (810 to 1081) | 1831 (1518 to 1844) | 1.9 |
| INSERT, 5,000 single rows | 206 (200 to 232) | 264 (208 to 293) | 1.3 |
| UPDATE, 5,000 single rows | 277 (173 to 296) | 288 (208 to 297) | 1.0 |
| UPDATE of an index, 5,000 single rows | 285 (217 to 392) | 340 (283 to 386) | 1.2 |
| Guarded delta, 5,000 single rows | 270 (237 to 283) | 328 (269 to 358) | 1.2 |
| Upsert, 5,000 single rows | 261 (237 to 273) | 311 (263 to 316) | 1.2 |
| REPLACE, 5,000 single rows | 340 (206 to 351) | 366 (304 to 389) | 1.1 |
| DELETE, 5,000 single rows | 237 (194 to 265) | 314 (281 to 316) | 1.3 |
| UPDATE, 100,000 | 242 (157 to 252) | 758 (473 to 845) | 3.1 |
| UPDATE of an index, 100,000 | 907 (692 to 1150) | 1513 (1051 to 1631) | 1.7 |
| UPDATE with a join, 100,000 | 332 (283 to 496) | 1436 (934 to 1593) | 4.3 |
| DELETE with cascade, 50,000 | 902 (792 to 928) | 2071 (1678 to 2357) | 2.3 |
| DELETE, 100,000 | 519 (479 to 558) | 1221 (674 to 1341) | 2.4 |

Four bulk classes missed the target of 2x. Timed apart, the commit is about 0.3 s of each bulk UPDATE; without it the
plain one takes 0.4 s and the join 1.0 s. In a profile of those two, row encoding and decoding are 2% of the CPU time;
most goes to the write buffer, the writeset and RocksDB. The join makes a point read per row, and the cascade opens an
iterator per parent row. Batching those reads is untried.

## Closing the gap

After the storage work, only the plain bulk UPDATE still missed: 520 ms against 180. The guess above was wrong: reads were
not the cause. A profile showed `HashMap$TreeNode.find` under the write buffer. Row keys were hashed with CRC32C, which is
linear, as is HashMap's `h ^ h >>> 16`. Together they put 100,000 consecutive ids into 8,192 of 262,144 buckets. One
multiplication gives 83,238. Then the writeset builder looked up each recorded access to see whether a write covers it;
it now tries the next write in order first.

Median and range in ms of five alternating runs on 100,000 rows, on the same loaded machine. Main moved between the two
comparisons, so only the columns of a pair are comparable. The ranges overlap.

| Statement | CRC alone | Multiplied | Hash lookups | Next write first |
|---|---|---|---|---|
| UPDATE | 515 (312 to 708) | 430 (289 to 565) | 318 (289 to 400) | 275 (244 to 295) |
| UPDATE with a join | 962 (517 to 1125) | 758 (423 to 892) | 534 (405 to 584) | 430 (374 to 470) |
| DELETE | 769 (579 to 999) | 638 (537 to 780) | 515 (511 to 618) | 490 (417 to 573) |

The first measurement again, with both changes, on a node that the runs above had warmed up:

| Statement | MySQL 8.4, ms | BlipDB, ms | Ratio |
|---|---|---|---|
| INSERT, 20 x 5,000 rows | 1265 (1227 to 1331) | 1124 (1019 to 1190) | 0.89 |
| LOAD DATA, 100,000 rows | 941 (915 to 974) | 982 (971 to 1226) | 1.04 |
| INSERT ... SELECT, 100,000 | 952 (927 to 1030) | 701 (653 to 740) | 0.74 |
| The same with a foreign key | 1020 (1011 to 1024) | 945 (751 to 1034) | 0.93 |
| INSERT, 5,000 single rows | 231 (187 to 246) | 193 (188 to 305) | 0.84 |
| UPDATE, 5,000 single rows | 297 (186 to 312) | 221 (181 to 282) | 0.74 |
| UPDATE of an index, 5,000 single rows | 355 (343 to 376) | 203 (201 to 244) | 0.57 |
| Guarded delta, 5,000 single rows | 276 (254 to 328) | 210 (179 to 419) | 0.76 |
| Upsert, 5,000 single rows | 248 (247 to 263) | 184 (183 to 304) | 0.74 |
| REPLACE, 5,000 single rows | 347 (281 to 375) | 229 (220 to 251) | 0.66 |
| DELETE, 5,000 single rows | 235 (220 to 256) | 212 (179 to 225) | 0.90 |
| UPDATE, 100,000 | 227 (223 to 228) | 234 (213 to 285) | 1.03 |
| UPDATE of an index, 100,000 | 978 (970 to 1060) | 808 (754 to 934) | 0.83 |
| UPDATE with a join, 100,000 | 518 (478 to 564) | 328 (316 to 573) | 0.63 |
| DELETE with cascade, 50,000 | 986 (621 to 1010) | 1225 (1065 to 1626) | 1.24 |
| DELETE, 100,000 | 607 (595 to 632) | 575 (515 to 708) | 0.95 |
