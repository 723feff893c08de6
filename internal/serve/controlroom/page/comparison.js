// Why two schedules may differ, besides the question that was asked of them.

import { matchingPeriod, periodAt } from "./detail.js";
import { stretches } from "./periods.js";

const nameOf = ({ run }) => (run.version ? `version ${run.version}` : "the what-if");
const submittedMs = ({ run }) => Date.parse(run.submitted) || 0;

const isWhatIf = ({ run }) => Number(!run.version);

/**
 * What the later of the two runs did otherwise than the earlier, in a sentence, or nothing. A what-if counts as later
 * than any version, since a timetable often publishes one while it runs.
 */
export function differences(shown, other) {
  const [earlier, later] = [shown, other].toSorted(
    (a, b) => isWhatIf(a) - isWhatIf(b) || submittedMs(a) - submittedMs(b),
  );
  if (!earlier.run.request) return ""; // A restore has lost what it was asked.
  const both = !earlier.run.version && !later.run.version;
  const [was, is] = both ? ["the earlier what-if", "the later one"] : [earlier, later].map(nameOf);
  const [dropped, added] = [earlier, later].map(({ run }) => run.request.scenario);
  const again = replanned(earlier, later);
  const deeds = [
    dropped && dropped !== added && `drops the scenario ${dropped}`,
    added && dropped !== added && later.run.version && `has the scenario ${added}`,
    again.length && `plans ${stretches(later, again)} again, which had passed or begun`,
    earlier.run.gridRevision !== later.run.gridRevision &&
      `was made ${submittedMs(later) < submittedMs(earlier) ? "before" : "after"} a change to the grid or the ties’ outages`,
  ].filter(Boolean);
  if (!deeds.length) return "";
  return `Unlike ${was}, ${is} ${new Intl.ListFormat("en-GB").format(deeds)}.`;
}

/** The periods of both that the later run planned although they had begun. Without times, those that the earlier kept. */
function replanned(earlier, later) {
  const open =
    later.startMs === null ? earlier.fromPeriod : periodAt(later, submittedMs(later)) + 1;
  const shared = (t) => {
    const theirs = matchingPeriod(later, earlier, t);
    return theirs >= 0 && theirs < earlier.periods;
  };
  return [...Array(later.periods).keys()].filter(
    (t) => later.fromPeriod <= t && t < open && shared(t),
  );
}
