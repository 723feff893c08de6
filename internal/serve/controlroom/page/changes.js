// Where the latest version no longer matches the clock, the outages or the files. Both pages say so for as long as it is true.

import { call } from "./api.js";
import { ageMs, isStale, now, stamp } from "./clock.js";
import { firstLivePeriod, periodAt, sharedIn, TOLERANCE_MW } from "./detail.js";
import { remembering } from "./elements.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { startOf, stretches } from "./periods.js";
import { nextRunAdvice } from "./readiness.js";
import { state, update } from "./state.js";
import { beside, few, sentence, when, whole } from "./words.js";

/** Several polls have failed by then. */
const UNCHECKED_MS = 20_000;

/** Replies are ordered by their requests, and not by version, which a restore takes back. */
let [asked, shown] = [0, 0];

export async function readChanges() {
  const turn = ++asked;
  const changes = await call("GetChanges");
  if (turn < shown) return;
  shown = turn;
  update({ changes, changesAt: stamp() });
}

/** What is known of one version's changes. */
export const changesOf = (version) =>
  (Number(state.changes?.version ?? 0) === Number(version) && state.changes) || {};

/** A notice is {look, word, headline, more}. */
export const noticeView = ({ look, word, headline, more }) =>
  html`<div class="alarm notice ${look}" role="alert"><b class="word">${word}</b>
    <div><strong>${headline}</strong> ${more ?? nothing}</div></div>`;

export const hasEnded = (schedule) => periodAt(schedule, now()) >= schedule.periods;

export function uncovered(schedule, version) {
  const ended = hasEnded(schedule);
  if (!schedule.periods || !(ended || periodAt(schedule, now()) < 0)) return null;
  return {
    look: ended ? "standing" : "past",
    word: "NO PLAN",
    headline: `Version ${version} does not cover the present hour.`,
    more: ended
      ? `It ended on ${when(startOf(schedule, schedule.periods))}.`
      : `It begins on ${when(schedule.startMs)}.`,
  };
}

/** Silence must not pass for a match. */
export const isOverdue = (readAt) => ageMs(readAt) > UNCHECKED_MS && !isStale(state.overviewAt);

export const unchecked = () =>
  isOverdue(state.changesAt) && {
    look: "past",
    word: "UNCHECKED",
    headline: "The page cannot tell whether the outages or the files have changed.",
  };

/** Only such a use raises an alarm that asks for a run. Any other must not take the place of OUTDATED. */
export const needsRun = (schedule, { periods }) => periods.at(-1) >= schedule.fromPeriod;

/**
 * Ties or units that a version uses although it must not. Each of `uses` is {name, periods, mw}, where the periods
 * have yet to end. A run does not change those that it keeps, so if there are no others, nobody can act on it.
 */
export function misuse(schedule, version, word, verb, uses) {
  if (!uses.length) return null;
  const [first, ...others] = uses.toSorted((a, b) => a.periods[0] - b.periods[0]);
  const kept = !uses.some((use) => needsRun(schedule, use));
  const extent = ({ periods, mw }) =>
    `up to ${whole(Math.max(...periods.map((t) => Math.abs(mw(t)))))} MW in ${stretches(schedule, periods)}`;
  const names = others.map((use) => `${use.name} (${extent(use)})`);
  return {
    look: kept ? "past" : "standing",
    word,
    headline: `Version ${version} ${verb(first.name)}.`,
    more: `It has ${extent(first)}.
      ${beside("The same goes for ", few(names, 3), ".")}
      ${kept ? "Its run kept that period, which had begun." : "Only a new run changes that."}`,
  };
}

export const livePeriods = (schedule) =>
  [...Array(schedule.periods).keys()].slice(firstLivePeriod(schedule, now()));

const changedTies = (latest) => changesOf(latest.run?.version).ties;
const todays = (tie, changed) => changed?.find(({ name }) => name === tie.name) ?? tie;

/** {breach, limitMw} if the latest version's flow on a tie breaks today's limits in a period that has yet to end. */
export function breach(latest, tie, period, changed = changedTies(latest)) {
  const { limitMw, reverseLimitMw } = todays(tie, changed);
  const [mw, forwardMw, reverseMw] = [tie.flowMw[period], limitMw[period], reverseLimitMw[period]];
  const breaks = Math.max(mw - forwardMw, -mw - reverseMw) > TOLERANCE_MW;
  if (!breaks || period < firstLivePeriod(latest, now())) return null;
  const out = forwardMw === 0 && reverseMw === 0;
  return { breach: out ? "out" : "over", limitMw: mw < 0 ? reverseMw : forwardMw };
}

/** A large grid has many limits, and the page is drawn every second. */
const breachesOf = remembering((latest, limits) =>
  (limits ?? []).map((limit) => {
    const horizon = Array.from({ length: latest.periods }, (_, t) => sharedIn(latest, limit, t));
    const periods = [...horizon.keys()].filter(
      (t) => horizon[t].mw - horizon[t].limitMw > TOLERANCE_MW,
    );
    return { name: limit.name, limit, periods, mw: (t) => horizon[t].mw };
  }),
);

/** Today's shared limits that the latest version breaks in periods that have yet to end, as `misuse` takes them. */
export function breachedLimits(latest) {
  const first = firstLivePeriod(latest, now());
  return breachesOf(latest, changesOf(latest.run.version).limits)
    .map((use) => ({ ...use, periods: use.periods.filter((t) => t >= first) }))
    .filter(({ periods }) => periods.length);
}

/** Whether a tie is new, or has other limits in one of these periods. */
function hasOtherLimits(latest, today, periods) {
  const was = latest.ties.find(({ name }) => name === today.name);
  const differs = (t) =>
    was.limitMw[t] !== today.limitMw[t] || was.reverseLimitMw[t] !== today.reverseLimitMw[t];
  return !was || periods.some(differs);
}

/**
 * How a schedule fits today's limits of the ties that have changed. `out` and `over` are as `misuse` takes them, and
 * `others` names those with a change that matters, and that no alarm reports. `otherwise` names those that have
 * changed in more than their limits.
 */
export function tieFindings(latest, changed = [], otherwise = []) {
  const live = livePeriods(latest);
  const kept = live.filter((t) => t < latest.fromPeriod); // The run itself allowed for its limits in the others.
  const uses = (kind) =>
    latest.ties
      .map((tie) => ({
        name: tie.name,
        periods: (todays(tie, changed) === tie ? kept : live).filter(
          (t) => breach(latest, tie, t, changed)?.breach === kind,
        ),
        mw: (t) => tie.flowMw[t],
      }))
      .filter(({ periods }) => periods.length);
  const [out, over] = [uses("out"), uses("over")];
  const open = live.filter((t) => t >= latest.fromPeriod);
  const isUnreported = (tie) => {
    const own = [...out, ...over].filter(({ name }) => name === tie.name);
    if (own.some((use) => needsRun(latest, use))) return false;
    return otherwise.includes(tie.name) || hasOtherLimits(latest, tie, own.length ? open : live);
  };
  const others = changed.filter((tie) => live.length && isUnreported(tie)).map(({ name }) => name);
  return { out, over, others };
}

export const usesTieThatIsOut = (latest, version, uses) =>
  misuse(latest, version, "OUTAGE", (tie) => `still uses ${tie}, which is out of service`, uses);

export const isOverLimit = (latest, version, uses) =>
  misuse(latest, version, "LIMIT", (name) => `is over the present limit of ${name}`, uses);

/** The control room's notices about the latest version. */
export function gridNotices(latest) {
  const version = latest?.run?.version;
  if (!version) return [];
  const { ties, tiesChangedOtherwise } = changesOf(version);
  const { out, over, others } = tieFindings(latest, ties, tiesChangedOtherwise);
  const { limits = [], incomparable } = livePeriods(latest).length ? changesOf(version) : {};
  const breached = breachedLimits(latest);
  const changed = limits
    .map(({ name }) => name)
    .filter((name) => !breached.some((use) => use.name === name && needsRun(latest, use)));
  changed.unshift(...others);
  return [
    uncovered(latest, version),
    usesTieThatIsOut(latest, version, out),
    isOverLimit(latest, version, [...over, ...breached]),
    (changed.length || incomparable) && outdated(version, few(changed, 3), incomparable),
    unchecked(),
  ].filter(Boolean);
}

/** After a restore, it may be the files that are out of date, and not the version. */
function outdated(version, ties, incomparable) {
  const what = ties || "the public files";
  const [headline, advice] = state.overview?.filesUnconfirmed
    ? [
        `The backup differs from version ${version} in ${what}.`,
        "It may lack an outage or a change, which the next run would then ignore.",
      ]
    : [`Version ${version} was planned before a change to ${what}.`, nextRunAdvice()];
  const more = incomparable ? `${sentence(incomparable)}.` : advice;
  return { look: "past", word: "OUTDATED", headline, more };
}
