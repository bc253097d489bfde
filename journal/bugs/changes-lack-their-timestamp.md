# A rewind's changes had the wrong timestamps

**Found by** building a billing service on Ebb.

**How it showed.** In `rewinds ID --changes --json`, `after.at` was 0 or old. A cache that keeps the newer of two versions would ignore every line.

**Cause.** The ranges answer a committed rewind as they do a preview, with the old version that the value comes from.

**Fix.** The client gives each rewound key the version that the rewind made, with its timestamp and tag. A preview has no commit timestamp, and still shows the old version.

**Tests.** `TestChangesHaveTheRewindsTimestamp`. The simulator and the black-box test now compare that whole version with the model's.
