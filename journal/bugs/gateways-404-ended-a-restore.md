# A gateway's 404 ended a restore

**Found by** an independent test of how Ebb uses its libraries.

**How it showed.** For five seconds a gateway before the S3 server answered `404 page not found`. The restore dropped its work, and called a sound file missing.

**Cause.** The S3 library makes up the code `NoSuchKey` or `NoSuchBucket` for any 404 that lacks S3's XML, and Ebb takes both as final.

**Fix.** The transport turns such a 404 into an error that may pass, before the library sees it. Ebb sends no `HEAD`, whose real 404 has no body either.

**Cost.** An endpoint that is no S3 server at all is now tried again for a while, and not refused at once.

**Test.** `TestAGateways404MayPass`.
