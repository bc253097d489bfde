# Two dead connections in a row ended a feed

**Found by** an independent test of the clients.

**How it showed.** A Python feed whose connection was silently dead waited a third of its timeout. If the next was dead too, it waited all the rest, and raised an error. TypeScript had the same code.

**Cause.** A dead connection looks like a slow node, and only the first try was short.

**Fix.** The first third of the timeout now goes to tries of a sixth each. The last try keeps two thirds, since short tries alone would never start a feed whose node is only slow. Three dead connections in a row still use the timeout up.

**Cost.** A feed that is silent for a sixth of the timeout connects again, where it took a third.

**Test.** "Feed meets dead connections", in `test/clients`.
