# S2553: A refusal told other operators why an area had declined

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** Any operator read which tie another had narrowed, or that it refused what-ifs.

**Cause.** Operators were given the dispatcher's text with known phrases cut out, so every new phrase was public.

**Fix.** Whoever refuses a run writes the operators' texts from the facts that they may know, and these are stored with
it (`Told`). `ledger.RefusalFor` never reads the dispatcher's text. Without a stored text, as for an earlier release's
runs, it builds one from the kind and the areas. Another area's `bad_input` and `files_unconfirmed` read as `declined`,
in a gateway's bulletin too. The same holds for `stuck`. Three more leaks closed with it: a foreign flow in an internal
error, one in a missed slot's reason, and another area's full store in `GetHealth`.

**Test.** `TestOtherAreasAreToldTheSameWhateverAnAreaDeclinesFor` and
`TestAnAreaIsGivenOnlyTheTextsThatWereWrittenForIt`.

**Cost.** An operator reads only a general reason for runs that were refused before the upgrade.
