#!/bin/bash
cp ../start/ebb.t ebb.base
CORES=0-9 bash ab.sh "-turns 9 3x2/billing/steady" t:commit+lanes+aio t:commit+lanes+raw+spare t:commit+lanes t:commit t base > a.out &
CORES=10-19 bash ab.sh "-turns 9 3x2/billing/steady" t:heap t:nocode t:fresh t:commit+lanes+raw t:same t > b.out &
CORES=20-31 bash ab.sh "-turns 8 -rate 22000 3x2/billing/steady" t:heap t:nocode t:fresh t:spare t base > c.out
wait; cat a.out b.out c.out
