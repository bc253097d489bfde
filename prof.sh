#!/bin/bash
cd "$(dirname "$0")/bench"; n=$(cat /tmp/pturn 2>/dev/null || echo 0); echo $((n+1)) > /tmp/pturn; mkdir -p /tmp/p
mix=(http-billing http-billing etcd-plain); f=(-cum -cum -cum); focus=('Shortcut|shortCall|polledhttp|net/http' . .)
[ $n = 1 ] || ../benchbin -ebb ../ebb -systems ebb -scale 0.1 -runs 1 -step 4s -profiles /tmp/p 3x2/${mix[$n]}/steady >/dev/null 2>&1
go tool pprof -top -cum -focus "${focus[$n]}" -show 'ebb/|net/http|grpc|runtime\.(mallocgc|schedule|newstack|gcBg|futex)$' -nodecount=85 /tmp/p/*${mix[$n]}*.profile 2>/dev/null | awk '$5~/%/{n=split($6,a,"."); printf "%s %s,", substr(a[n]~/^func/?a[n-1] a[n]:substr(a[n-1],length(a[n-1])-6) a[n],1,19), $5+0}' | tr -d '()*' | head -c 1950
