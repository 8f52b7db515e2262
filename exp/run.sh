#!/bin/bash
X=$(dirname $(readlink -f $0)); export X B=$PWD/blipdb T=${TMPDIR:-/tmp}/trace
h() { echo -n "$1 "; shift; $B bench hot-event "$@" 2>&1 | sed -E 's/^[A-Z_]+ +//; s/ +(p50|max|smallest node|sold) +[0-9.,%]+( ms)?//g; s/by second://; s/verified/ok/; s/, /,/g; s/aborts/ab/; s/probe p99/pr/' | tr -s ' \n' ' ' | cut -c1-${W:-330}; }
mode() { echo $1 > $T.mode; python3 -c "import time; print(time.monotonic_ns(), '$2')" >> $T.marks; }
case $1 in
three)
  h w --patterns COUNTER_THEN_INSERT,SEATS_THEN_INSERT --stock 150000 --connections 64 --warmup 0 --duration 7 >/dev/null
  h w --patterns LOAD_THEN_COUNTER --connections 21 --warmup 0 --duration 3 >/dev/null
  h pat --patterns LOCK_COUNT_INSERT,COUNTER_THEN_RELOAD,LOAD_THEN_COUNTER --connections 21 --warmup 1 --duration 3 | sed 's/\[[^]]*\]//g'
  h rr --patterns LOAD_THEN_COUNTER --isolation REPEATABLE_READ --connections 21 --warmup 1 --duration 3
  h open --patterns COUNTER_THEN_INSERT,COUNTER_THEN_INSERT --connections 834 --warmup 0 --duration 2
  if [ -d exp ]; then
    h seats --patterns SEATS_THEN_INSERT --stock 100000 --connections 21 --warmup 1 --duration 3
    h seats2500 --patterns SEATS_THEN_INSERT --stock 200000 --connections 834 --warmup 1 --duration 3
    h t --patterns LOAD_THEN_COUNTER --connections 21 --warmup 0 --duration 30 >/dev/null & bench=$!; sleep 4.5
    for i in 1 2 3; do
      mode 64 base; sleep 1.5; mode 65 weak; sleep 1.5; mode 66 grp; sleep 1.5; mode 79 spin; sleep 1.5; mode 64 idle
      p=; for c in $(seq 0 $((${NC:-32}-1))); do taskset -c $((c+${C0:-0})) chrt -i 0 timeout 1.5 sh -c 'while :; do :; done' & p="$p $!"; done; wait $p
    done; mode 0 end; wait $bench; python3 $X/tl.py $T
  fi;;
five)
  h w --patterns COUNTER_THEN_INSERT --connections 32 --warmup 0 --duration 8 >/dev/null
  n=$(cat $T.count 2>/dev/null || echo 0); echo $((n+1)) > $T.count
  P=("LOCK_COUNT_INSERT" "COUNTER_THEN_RELOAD" "LOAD_THEN_COUNTER" "LOAD_THEN_COUNTER --isolation REPEATABLE_READ" "COUNTER_THEN_RELOAD" "LOCK_COUNT_INSERT")
  for k in $((2*n)) $((2*n+1)); do
    h pause$k --warmup 0 --duration 24 --connections 13 --patterns ${P[k]} & sleep 4.7
    for p in $(pgrep -P $PPID -f 'Main node'); do kill -STOP $p; sleep 3; kill -CONT $p; sleep 1; done; wait
  done;;
*)
  rm -rf $T $T.marks; mkdir -p $T; echo 0 > $T.mode; O="--routers 1 --round-trip 1 --output-dir $T.out"
  TRACE_DIR=$T $B emulate --nodes 3 $O -- $X/run.sh three 2>&1
  [ -d exp ] && [ -z "$NC" ] && $B emulate --nodes 5 $O -- $X/run.sh five 2>&1
  if [ ! -d exp ]; then M=/tmp/mysql/bin; rm -rf /tmp/md; $M/mysqld --no-defaults --initialize-insecure --user=root --datadir=/tmp/md 2>/dev/null
    $M/mysqld --no-defaults --user=root --datadir=/tmp/md --socket=/tmp/md.sock --port=3399 --mysqlx=0 2>/dev/null & m=$!; sleep 4; $M/mysql -uroot -S /tmp/md.sock -e "create user b identified by 'b'; grant all on *.* to b"; $M/mysql -ub -pb -S /tmp/md.sock -e 'do 1' 2>/dev/null
    h mysql --endpoints 127.0.0.1:3399 --user b --password b --patterns LOAD_THEN_COUNTER,LOCK_COUNT_INSERT,COUNTER_THEN_RELOAD,LOAD_THEN_COUNTER --connections 63 --warmup 1 --duration 3; kill $m; wait; fi; true;;
esac
