#!/bin/bash
# Runs three lanes of variants side by side, and prints CPU and a get's median.
cd "$(dirname "$0")/bench"; n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) > /tmp/turn
one() { lane=$(( ($1 + n) % 3 )); label=$2; bin=$3; shift 3
  EBB_TRIAL=$label taskset -c $((lane*10))-$((lane*10+9)) ../benchbin -ebb $bin -systems ebb -scale 0.1 -runs 1 -step 2s "$@" 2>&1 |
   awk -F'|' -v l=$label '/^\|.*server CPU/{split($2,a,"/"); printf "\n%s %s%s", l, a[2], $3} /^\|.*server allocations/{printf "al%s",$3} /^\|.*: get p50/{printf "p50%s",$3} /failed|[1-9][0-9]* wrong/{printf "\n%s",substr($0,1,90)}'; }
all() { one "$@" 3x2/billing,http-billing,batch-billing,typescript-billing,etcd-plain,https-billing/steady; one "$@" -rate 1000 3x2/http-100k-binary,http-100k-json/steady; }
all 0 old ../../start/ebb > /tmp/a & all 1 new ../ebb > /tmp/b &
(for v in noshortcut nolocal nodated noroutes nokey; do one 2 $v ../ebb 3x2/http-billing/steady; done; one 2 etcdpoll ../ebb 3x2/etcd-plain/steady) > /tmp/c
wait; cat /tmp/[abc]
