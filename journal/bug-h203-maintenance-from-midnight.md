# H203: maintenance from the tail's first period ends a vote

**Found by** an independent record of clients' requests.

**How it showed.** A loaded unit with a shut-down limit was booked out from the midnight at which the horizon ends. The area revoked its vote, and its next vote had no tail, although another unit could carry everything.

**Cause.** The horizon's plan does not see the outage, and the tail may change only its own periods.

**Still open.** No fix has been built. The horizon's last periods would have to change too. In a vote they are the version's own, which is agreed and priced by then. So the area would need a standing plan that differs from its published one from the start. The gateway now logs why each tail fails, which may show whether KH5 has this cause.

**Tests.** `test_a_unit_ramps_down_for_maintenance_that_begins_with_the_tail` is expected to fail.
