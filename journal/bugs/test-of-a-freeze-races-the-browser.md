# A test of the console had five seconds to load four pages

**Found by** running `test/console` over and over on three crowded cores.

**How it showed.** In one run of five, the test that freezes a deploy found no link to "Freeze them…".

**Cause.** A preview offers that only within 5 s of a chosen write, and the browser had to get there in that time. A pause of 5.5 s shows it.

**Fix.** The product was right. The deploy now goes on writing until a preview has come soon enough, and each of those transactions is counted.

**A wrong guess.** The test of a time that is too early seemed to have only 3 s to type back the time that it is offered. It passes with a pause of 9 s, and is unchanged.
