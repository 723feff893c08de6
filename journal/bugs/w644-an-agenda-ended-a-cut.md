# W644: an agenda ended a cut, although the area could not name the latest version

**Found by** an independent test of the fix of W621, as a lead. It repeated in the simulator, and has not been shown on a real cluster.

**How it showed.** A cut-off area began to hear the coordinator's leader again just before its plan in force departed, but still reached no
majority. Its operator was still told that it was cut off. The next version lacked `followed`.

**Cause.** The first agenda after a gap cleared the time since the last answer, so that a question lost in the gap would not prolong the cut.
The leader then took the area for returned, and withdrew the plan.

**Fix.** That agenda only has the leader ask again at once (`contact.hearAgenda`). The answer ends the cut.

**Test.** `TestAnAgendaDoesNotEndACutWhileTheAreaCannotNameTheLatestVersion`.

**Cost.** One more read of the latest version after such a gap.
