# Small HTTP bodies took a node to four times its memory

**Found by** an independent test of input limits, as a user with no rights.

**How it showed.** Sixteen bodies of 1.2 MB, each with 399,000 empty conditions, took a node of 256 MiB to about 1,000 MiB before they were refused.

**Cause.** A body was charged for its bytes, and two bytes decode to a struct of over 200. The limit on operations was checked afterwards.

**Fix.** The pass over a body's tokens refuses a list that is longer than its operation allows, and counts what the rest will decode to. The request waits for that much memory before it is decoded.

**Cost.** A small body with over 64 objects now gets that pass too. Fewer bodies of many parts are decoded at once.

**Test.** `TestBodyIsBoundedAndChargedByWhatItDecodesTo`.
