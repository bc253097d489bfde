#!/bin/bash
# ab.sh "flags and point" BUILD[:trial]...   the last is the reference
S=$PWD; a=$1; shift; l=; mkdir -p $S/v$$
for v in "$@"; do b=${v%%:*}; t=${v#*:}; [ $t = $v ] && t=; printf '#!/bin/sh\nEBB_TRIAL=%s exec %s "$@"\n' "$t" $S/ebb.$b > $S/v$$/$v; chmod +x $S/v$$/$v; l=$l,$S/v$$/$v; done
taskset -c ${CORES:-20-31} $S/benchbin -systems baseline -baseline $l -runs 1 -scale 0.1 -step 800ms -turns 12 $a 2>$S/ab.$$.log | cut -d'|' -f2-$(($#+2)) | sed 's/[0-9]*x[0-9]*\/[a-z-]*\/steady: //' | grep -v 'list\|creation\|^---' | grep -v ^Median | tr -d " " | cut -c1-150 | grep -e Measure -e CPU -e last -e kernel -e getp -e putp50
grep -v 'per CPU-second\|steady: \| 0 wrong\|run [0-9]' $S/ab.$$.log | head
