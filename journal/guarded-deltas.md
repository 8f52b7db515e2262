# Guarded deltas

## Problem

A row lock admits one buyer of a general-admission counter per commit round.

## Measurement

`./blipdb bench hot-event --patterns GENERAL_ADMISSION --duration 5 --warmup 4`: five nodes and 160 connections on one
32-core AMD EPYC with a load average near 30. The runs alternate; detection was disabled by a temporary patch. All
verified their stock, with no aborts.

| | Commits/s | p99, ms |
|---|---|---|
| Row lock | 249, 193, 363 | 721, 1,168, 532 |
| Guarded delta | 12,413, 17,444, 19,327 | 37, 22, 20 |

## Decisions

The alternatives below were rejected by reasoning, not built.

- **Linear steps on stored integers, not shipped expressions.** Every node must reach the same verdict in every later
  release, which would freeze the whole function library. Sums of stored cells between two bounds cover `remaining >= ?`,
  `sold + ? <= capacity`, CHECK constraints and the column's range. The origin evaluates everything else.
- **Every SQL error is a guard.** `stock - 3 < 10` is true arithmetically for an unsigned 2, but is error 1690. Each
  intermediate result therefore gets a range guard. A rejected delta runs the ordinary UPDATE, which raises the error.
- **A false guard takes no lock.** Falling back at once would queue every buyer of a sold-out event on the row lock.
  A plain certified read answers "no row matched".
- **SERIALIZABLE only.** At READ COMMITTED, applications increment a parent row as a mutex, then count and insert. Their
  reads are not certified, so commuting increments would oversell. [update-locks.md](update-locks.md) lifts this for hot counters.
- **No equality guards.** With `version = ?` one writer wins anyway. On the lock's queue the others see zero rows; as
  deltas they would get 1213.

## Cost

A transaction that increments a counter and then reads it takes its lock late. With 12 connections on three nodes, 24 of
791 and 24 of 691 attempts failed with 1213. No value was handed out twice.
