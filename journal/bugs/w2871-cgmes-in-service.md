# W2871: CGMES equipment that is not `inService` stayed connected

**State:** fixed.

**Found by** the import's own check, on public files.

**How it showed.** In ENTSO-E's ReliCap grid, Svedala had six generators, five transformers, two lines and 46 closed
switches in the study that its steady state has out of service. One of the generators gave 350 MW.

**Cause.** pypowsybl reads only the terminals' and the switches' states. It also overlooks the status of a RAW record
that ends at a substation's node.

**Fix.** Whatever the file has out of service is switched off in the library's network, or removed and named if no
switch can do that. Since [W2951](w2951-a-tie-that-is-not-in-service.md) a CGMES branch's terminals are opened in the files instead.

A unit that is not `inService` is always left out, since a disconnected one could start.

That first had ENTSO-E's Svedala conformity model refused, whose exporter marks every line so, while its results have
flows on them. Where no branch is `inService`, the flag is ignored and the file is named.

**Test.** `test_cgmes_equipment_that_is_not_in_service_is_out` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
