// What an area's operator must not miss about its plan.

import { unitLimits } from "./area-feed.js";
import { bulletinOf, refusedSince } from "./bulletin.js";
import {
  changesOf,
  isOverdue,
  isOverLimit,
  livePeriods,
  misuse,
  needsRun,
  tieFindings,
  unchecked,
  uncovered,
  usesTieThatIsOut,
} from "./changes.js";
import { TOLERANCE_MW } from "./detail.js";
import { horizonOf, isOut, runsWhileOut, shortageText, takesInflow, usedMw } from "./plan.js";
import { nextRunAdvice } from "./readiness.js";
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
    plannedUnitOutages,
    coordinatorUnconfirmed,
  } = changesOf(version);
  const bulletin = bulletinOf(version);
  const flows = ownFlows(schedule, plan);
  const ties = tieFindings(flows, bulletin.changedTies, bulletin.tiesChangedOtherwise);
  const shared = sharedFindings(flows, bulletin.changedLimits);
  const refusedRuns = refusedSince(version);
  const changed = [
    filesChanged && !state.cutOff && "your files or outages",
    few([...ties.others, ...shared.others], 3) || (bulletin.incomparable && "the public files"),
  ].filter(Boolean);
  const outage = plan && misusedUnits(plan, version, unitOutages, plannedUnitOutages);
  const shed = plan && shortageText(plan, plan.shedMw, livePeriods(plan));
  const overload = plan && shortageText(plan, plan.overloadMw, livePeriods(plan));
  const notices = [
    uncovered(plan || horizonOf(schedule), version),
    outage,
    usesTieThatIsOut(flows, version, ties.out),
    isOverLimit(plan || flows, version, [
      ...ties.over,
      ...shared.over,
      ...(plan ? overloadedUnits(plan, unitOutages) : []),
    ]),
    shed && { look: "standing", word: "SHED", headline: `This plan sheds load in ${shed}.` },
    overload && {
      look: "standing",
      word: "OVERLOAD",
      headline: `This plan overloads lines, as it is or after a contingency, in ${overload}.`,
    },
    refusedRuns.length && refusal(refusedRuns, version),
    state.status?.filesUnconfirmed && {
      look: "standing",
      word: "RESTORED",
      headline:
        "Your gateway was restored from a backup, and refuses every run that would publish.",
      more: "Enter any outages and revisions since the backup again, and then load or confirm your files.",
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
    changed.length && {
      look: "past",
      word: "OUTDATED",
      headline: `Version ${version} was planned before the last change to ${changed.join(", and to ")}.`,
      more: nextRunAdvice(),
    },
    incomparable
      ? uncompared(version, incomparable, plan ? [] : unitOutages)
      : unchecked() || uncheckedUnits(),
    !state.cutOff && uncheckedTies(),
  ].filter(Boolean);
  return notices.toSorted((a, b) => (b.look === "standing") - (a.look === "standing"));
}

/** The published flows, which are known even if the plan is lost, as `tieFindings` takes them. */
const ownFlows = (schedule, plan) => ({
  ...horizonOf(schedule),
  fromPeriod: plan?.fromPeriod ?? 0,
  ties: (schedule.flows ?? []).map(({ tie, mw }) => ({
    limitMw: [],
    reverseLimitMw: [],
    ...plan?.briefedTies.find(({ name }) => name === tie),
    name: tie,
    flowMw: mw,
  })),
});

/** As `tieFindings`, for the shared limits. */
function sharedFindings(flows, changed = []) {
  const live = livePeriods(flows);
  const uses = changed.map(({ limit, mw, limitMw }) => ({
    name: limit,
    periods: live.filter((t) => mw && mw[t] - (limitMw[t] ?? limitMw[0]) > TOLERANCE_MW),
    mw: (t) => mw[t],
  }));
  const others = uses.filter((use) => live.length && !needsRun(flows, use));
  return {
    over: uses.filter(({ periods }) => periods.length),
    others: others.map(({ name }) => name),
  };
}

/** A unit's reserve counts against its limit too. One that is out has an alarm of its own. */
function overloadedUnits(plan, outages) {
  const { units, others } = unitLimits().found ?? {};
  const live = livePeriods(plan);
  return [...plan.units, ...plan.components]
    .map((unit) => {
      const [takesMw, givesMw] = units?.[`${unit.kind}/${unit.name}`] ?? others?.[unit.kind] ?? [];
      const heldMw = (t) => unit.mw[t] + (unit.reserve_mw?.[t] ?? 0);
      const givesMore = (t) => heldMw(t) - givesMw[t] > TOLERANCE_MW;
      const isOver = (t) => givesMore(t) || -unit.mw[t] - takesMw[t] > TOLERANCE_MW;
      const counts = (t) => givesMw[t] !== null && isOver(t) && !isOut(unit, t, outages);
      const mw = (t) => (givesMore(t) ? heldMw(t) : unit.mw[t]);
      return { name: unit.name, periods: givesMw ? live.filter(counts) : [], mw };
    })
    .filter(({ periods }) => periods.length);
}

function uncheckedUnits() {
  const { found, failure, askedAt } = unitLimits();
  return (
    (failure || (askedAt && !found && isOverdue(askedAt))) && {
      look: "past",
      word: "UNCHECKED",
      headline: "The page cannot tell whether the plan keeps your units’ present limits.",
      more: failure ? `${sentence(failure)}.` : "No worker has read the new files yet.",
    }
  );
}

const uncheckedTies = () =>
  isOverdue(state.bulletinAt) && {
    look: "past",
    word: "UNCHECKED",
    headline: "The page cannot tell whether your ties have changed, or a run has been refused.",
    more: "The coordinator does not answer your gateway.",
  };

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
  const { revoked, replanning, awaitsAdoption } = state.status?.standingVotes?.[0] ?? {};
  const advice = replanning
    ? "Keep its flows. The plan does not yet allow for the last change to your files."
    : awaitsAdoption
      ? "Your area has a plan for its newest files. Run tieline adopt before you follow it."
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

function misusedUnits(plan, version, outages, planned) {
  const live = livePeriods(plan);
  const uses = [...plan.units, ...plan.components]
    .filter(({ name }) => outages.some(({ unit }) => unit === name))
    .map((unit) => ({
      name: unit.name,
      periods: live.filter(
        (t) => runsWhileOut(unit, t, outages) && !takesInflow(plan, unit, t, planned),
      ),
      mw: (t) => usedMw(unit, t),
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

/** If the area was the cause, its gateway knows more than the coordinator. */
function refusal(runs, version) {
  const [{ run, received, declined, noSchedule, reason }] = runs;
  const failure = state.failure?.run === run && state.failure.text;
  const own =
    (declined && `Your gateway declined it: ${declined}.`) ||
    (failure && `Your area reported: ${failure}`) ||
    (noSchedule && "Your area had no schedule at any flows.");
  const which = runs.length > 1 ? `the last ${count(runs.length, "run")} were` : "the last run was";
  return {
    look: "standing",
    word: "REFUSED",
    headline: `${sentence(which)} refused, so ${version ? `version ${version} is still the latest` : "there is no plan yet"}.`,
    more: `${runs.length > 1 ? "The last" : "It"} began on ${when(received)}. ${own || `${beside("", reason, ". ")}The control-room page says more.`}`,
  };
}
