# W2462: an empty pond opened the next day with water

**Found by** an independent test of the clients and connectors.

**How it showed.** With `"at": "beginning"`, a pond that had been empty all day opened with 300 MWh from the new forecast.

**Cause.** Closing levels that were all zero were taken for a plan without any, and worked out from yesterday's flows and today's inflow. A last level that is the number 0 went the same way.

**Fix.** A plan marks the periods in which it has all of a store's levels. In an older one zeros count too, unless its own beginnings contradict them.

**Test.** `test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps`, whose lake may open and end empty.
