// What an area's operator must not miss about its plan.

import { changesOf, livePeriods, misuse, unchecked, uncovered } from "./changes.js";
import { horizonOf, runsWhileOut, shortageText } from "./plan.js";
import { state } from "./state.js";
import { beside, count, few, sentence, when } from "./words.js";

/** The gravest first. */
export function planNotices() {
  const { plan, schedule, holder } = state;
  if (!schedule) return [];
  const { version = 0, held = [], absentAreas = [] } = schedule;
  const {
    filesChanged,
    incomparable,
    unitOutages = [],
    refusedRuns,
    coordinatorUnconfirmed,
  } = changesOf(version);
  const outage = plan && misusedUnits(plan, version, unitOutages);
  const shed = plan && shortageText(plan, plan.shedMw, livePeriods(plan));
  const overload = plan && shortageText(plan, plan.overloadMw, livePeriods(plan));
  const notices = [
    uncovered(plan || horizonOf(schedule), version),
    outage,
    shed && { look: "standing", word: "SHED", headline: `This plan sheds load in ${shed}.` },
    overload && {
      look: "standing",
      word: "OVERLOAD",
      headline: `This plan overloads lines, as it is or after a contingency, in ${overload}.`,
    },
    refusedRuns && refusal(refusedRuns, version),
    state.status?.filesUnconfirmed && {
      look: "standing",
      word: "RESTORED",
      headline:
        "Your gateway was restored from a backup, and refuses every run that would publish.",
      more: "Enter any outages since the backup again, and then load or confirm your files.",
    },
    coordinatorUnconfirmed && {
      look: "standing",
      word: "RESTORED",
      headline:
        "The coordinator was restored from a backup, and refuses every run that would publish.",
      more: "A dispatcher must load or confirm its files.",
    },
    state.cutOff && cutOff(version),
    absentAreas.includes(holder.area) && {
      look: "past",
      word: "ABSENT",
      headline: "Your area was out of reach, so this version has the flows of your standing vote.",
    },
    held.includes(holder.area) && {
      look: "past",
      word: "HELD",
      headline: "Your solver did not answer, so this version keeps your earlier plan and flows.",
    },
    filesChanged &&
      !state.cutOff && {
        look: "past",
        word: "OUTDATED",
        headline: `Version ${version} was planned before the last change to your files or outages.`,
        more: "The next run takes it into account.",
      },
    incomparable ? uncompared(version, incomparable, plan ? [] : unitOutages) : unchecked(),
  ].filter(Boolean);
  return notices.toSorted((a, b) => (b.look === "standing") - (a.look === "standing"));
}

/** Without the plan, any unit that is out may be one that it runs. */
function uncompared(version, reason, outages) {
  const units = [...new Set(outages.map(({ unit }) => unit))];
  return {
    look: units.length ? "standing" : "past",
    word: "UNCHECKED",
    headline: `The page cannot tell whether version ${version} allows for your files and outages.`,
    more: `${sentence(reason)}. ${beside("It may still run ", few(units, 3), " during an outage.")}`,
  };
}

function cutOff(version) {
  const { revoked, replanning } = state.status?.standingVotes?.[0] ?? {};
  const advice = replanning
    ? "Keep its flows. The plan does not yet allow for the last change to your files."
    : `Keep following this plan. Its prices, changes and gain are those of version ${version} as it was published.`;
  return {
    look: revoked ? "standing" : "past",
    word: "CUT OFF",
    headline: `Runs may be going on without your area, at the flows of version ${version}.`,
    more: revoked
      ? "Your area has revoked its standing vote, but the coordinator may not have heard. Telephone a dispatcher."
      : advice,
  };
}

function misusedUnits(plan, version, outages) {
  const live = livePeriods(plan);
  const uses = [...plan.units, ...plan.components]
    .filter(({ name }) => outages.some(({ unit }) => unit === name))
    .map((unit) => ({
      name: unit.name,
      periods: live.filter((t) => runsWhileOut(unit, t, outages)),
      mw: (t) => unit.mw[t],
    }))
    .filter(({ periods }) => periods.length);
  return misuse(
    plan,
    version,
    "OUTAGE",
    (unit) => `still runs ${unit}, which is out of service`,
    uses,
  );
}

/** A gateway is not told why a run ended, but knows if it was the cause. */
function refusal(runs, version) {
  const [{ run, received, declined, noSchedule }] = runs;
  const failure = state.failure?.run === run && state.failure.text;
  const own =
    (declined && `Your gateway declined it: ${declined}.`) ||
    (failure && `Your area reported: ${failure}`) ||
    (noSchedule && "Your area had no schedule at any flows.");
  const which = runs.length > 1 ? `the last ${count(runs.length, "run")} were` : "the last run was";
  return {
    look: "standing",
    word: "REFUSED",
    headline: `${sentence(which)} refused or cancelled, so ${version ? `version ${version} is still the latest` : "there is no plan yet"}.`,
    more: `${runs.length > 1 ? "The last" : "It"} began on ${when(received)}. ${own || "The control-room page says why."}`,
  };
}
