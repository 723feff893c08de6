# H576: void numbers hid the versions before them

**State:** fixed.

**Found by** an independent check of clients' requests under load.

**How it showed.** After a restore that gave up 100 numbers or more, `export --day` said that no version had the earlier days, although they were intact.

**Cause.** The coordinator read one page of numbers and then dropped the void ones. Its callers, the page's *History* among them, take an empty page for the end.

**Fix.** It reads on until the page is full or it has reached version 1, as a gateway does.

**Cost.** A page that spans void numbers reads them all, 100 at a time. The time was not measured.

**Test.** `TestVoidNumbersDoNotEndTheListOfVersions` failed first.
