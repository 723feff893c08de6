# S2557: A reader could end every dispatcher's login

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** A reader's 100 logins, all expired, pushed out a dispatcher's.

**Cause.** The last 100 were kept for each party, whoever held them.

**Fix.** The limit is each holder's, and expired logins go first. A party may have 1,000 in force. Beyond that a holder
loses its own oldest, or is refused if it has none. Ending a login of whoever has the most was rejected, since a reader
could then still end a dispatcher's.

**Test.** `TestAReaderEndsNoDispatchersLogin`.

**Cost.** Making a login reads the party's others. Ten holders with 100 logins each can keep an eleventh from logging
in.
