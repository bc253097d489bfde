# `GET /v1/transactions?to=now` was always refused

**Found by** an independent test of the HTTP API.

**How it showed.** The error said that a timestamp was negative.

**Cause.** The value that stands for "now" was copied into the filter, which takes only real timestamps.

**Fix.** The first page of such a listing has no bound in its filter. It costs nothing.

**Test.** `TestEveryIntervalMayEndNow`, which also covers the other listings of an interval.
