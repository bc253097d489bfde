# A node whose disk hung stayed ready, and no alert fired

**Found by** an independent model's test of the operator's tools.

**How it showed.** Status called the node down, and its replicas were rebuilt. `/readyz` still said 200, `ebb_ready` was 1, and every rule was false.

**Cause.** Readiness asked only whether the node reached others. One that plays dead still does, for its check of the users. No rule read the nodes that status calls down.

**Fix.** A node is not ready while it stands aside, for whatever reason. `EbbNeedsAnOperator` also fires on `node_down`.

**Tests.** `TestNodeThatStandsAsideIsNotReady`, and a case in `deploy/alerts_test.yml`.
