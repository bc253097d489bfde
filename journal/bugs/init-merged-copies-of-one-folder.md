# `init` took two copies of one folder for one node

**Found by** an independent test of the core, from reading. It was then shown in the simulator.

**How it showed.** A node's folder was copied after its first start and before `init`, as by a machine image. `init` succeeded with one node fewer than it was given.

**Cause.** Founders are told apart by their folders' tokens, since several seeds may lead to one node.

**Fix.** One token under two advertised addresses is refused, and the message names both.

**Test.** `TestInitRefusesCopiesOfOneFolder`.
