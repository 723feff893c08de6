# W13a: an old version was served after damage between inspection and opening

**State:** fixed.

**How it showed.** A bit of the key `latest` flipped while its replica waited to rejoin. The replica then answered that there was no version.

**Cause.** etcd builds its index of keys from the file as it opens it, and every later read is checked against that index. Nothing checked the index.

**Fix.** A database is [rebuilt and inspected](bug-l5-damage-spread.md) just before it is opened, with a manifest of all its records. Once etcd has loaded it,
and before it starts, the index and the last applied entry are compared with that manifest. So it is with a leader's snapshot.

**Tests.** `TestAKeyThatFlipsWhileItsMemberWaitsIsNeverServed` and `TestAKeyThatFlipsBetweenInspectionAndOpeningIsFound` fail without the fix.

**Cost.** One pass over the keys in memory at each start.
