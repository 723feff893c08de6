# S652: the coordinator can tell when an area loads a forecast

**Found by** an independent test of the fix of W621, which caused it. **State:** open.

**How it showed.** The coordinator's metrics counted no inquiry in the 20 s before an area with a standing vote loaded a forecast, and 38 in the 20 s after. No number of the forecast crosses.

**Cause.** The gateway asks for the latest version every second, but only while it has a plan that no version has.

**Fix.** None was built. To ask always would hide the moment, at the cost of a read a second from every such area, and it changes when an area counts as cut off.
The fix of W621 stays, since that bug committed a battery twice. The manual had said that the control room cannot tell, so **that promise is weaker** until this is fixed.

**Test.** `TestTheCoordinatorCannotTellWhenAnAreaLoadsAForecast` is expected to fail.
