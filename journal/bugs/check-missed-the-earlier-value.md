# A check took a changed row for a new one

**Found by** `TestChecksInStorms`, minutes after two changes had met on main. It was never released.

**How it showed.** Good transactions were listed as unbalanced, and a write to a row that was broken already counted as a break.

**Cause.** A check borrowed the feed's walk without setting `previous`, and read the earlier values anyway. The other change let a walk without that option skip the older tables.

**Fix.** The check asks for earlier values when it reads them. A check of rows now uses the cheaper walk on purpose, until it meets a row that fails.

**Tests.** `TestChecksInStorms`.
