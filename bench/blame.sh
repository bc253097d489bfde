#!/bin/bash
# blame.sh CORES RATE SECONDS KNOBS ROWS runs one cluster, and prints the rows that match.
d=$(mktemp -d); b=${BIN:-$(dirname "$0")/../bin}
EBB_TRIAL_DIR=$d EBB_TRIAL=$4 taskset -c "$1" "$b/bench" -ebb "$b/ebb$([[ $4 = plain-gc ]] && echo -plain)" -systems ebb -runs 1 -scale 0.1 -step "$(($3 / 2))s" -rate "$2" -heap "${HEAP:-12}" 3x2/billing/steady > "$d/log" 2>&1
echo "== $2 $4 $(grep -m1 -o 'server CPU, µs an operation: .*' "$d/log" | cut -d: -f2) $(grep -m1 -o 'used: .*' "$d/log")
$(grep -E "^@($5)" "$d/log" | cut -c2- || tail -3 "$d/log")"
rm -r "$d"
