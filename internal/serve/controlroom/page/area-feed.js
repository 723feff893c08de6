// Keeps the state of an area's own page up to date.

import { callExplanations, callGateway } from "./api.js";
import { readBulletin, readReached, refusedSince } from "./bulletin.js";
import { changesOf, readChanges } from "./changes.js";
import { ageMs, stamp } from "./clock.js";
import { matchingPeriod } from "./detail.js";
import { firstContact, readHealth } from "./health.js";
import { shownPeriod } from "./periods.js";
import { readPlan } from "./plan.js";
import { failed, poll } from "./shell.js";
import { state, update } from "./state.js";

/** The gateway reads the area's whole file for each answer. */
const CHANGES_POLL_MS = 3000;
/** These polls make no call unless something is missing. */
const CHOICE_POLL_MS = 250;
const QUESTION_POLL_MS = 500;
/** A gateway that cannot name the latest version for so long is asked for the plan in force. */
const CUT_OFF_MS = 3000;
/** While the area is cut off, it may plan again without a new version. */
const REREAD_MS = 5000;
const ANSWERS_KEPT = 6;
/** The way back to a kept period's version may be long, and the other questions must be repeated meanwhile. */
const HOPS_AT_ONCE = 8;

export async function startFeed() {
  poll(readHealth);
  await firstContact;
  poll(readLatest);
  poll(readInForce);
  poll(readChanges, CHANGES_POLL_MS);
  poll(readBulletin);
  poll(() => readReached(shownPlan()?.version));
  poll(readUnitLimits, QUESTION_POLL_MS);
  poll(readFailure);
  poll(readStatus);
  poll(readChosen, CHOICE_POLL_MS);
  poll(askQuestions, QUESTION_POLL_MS);
}

export const lastVersion = () => Number(state.schedule?.version ?? 0);
export const shownVersion = () => state.shown ?? lastVersion();
export const comparedVersion = () => state.compared ?? shownVersion() - 1;

/** Undefined while it is being read, and null if the gateway has none. */
export function shownPlan() {
  if (shownVersion() === lastVersion()) return state.schedule ? state.plan || null : undefined;
  return state.earlier?.version === state.shown ? state.earlier.plan : undefined;
}

let [latestAt, planAt] = [stamp(), stamp()];

/** A version's number is shown together with its plan, never ahead of it. */
async function readLatest() {
  const { schedule = {} } = await callGateway("GetSchedule");
  const change = { schedule, cutOff: false, overviewAt: stamp() };
  latestAt = null; // A large plan may take longer than it takes to be cut off.
  try {
    if (schedule.version && (schedule.version !== state.schedule?.version || state.cutOff)) {
      readChanges().catch(failed);
      change.plan = await fetchPlan(schedule);
    }
  } finally {
    latestAt = stamp();
  }
  const isNew = !state.schedule || schedule.version !== state.schedule.version;
  update(change);
  if (isNew) readBulletin().catch(failed);
}

/** An area with a standing vote cannot name the latest version alone, but knows what it must follow. */
async function readInForce() {
  const isCutOff = () => latestAt && ageMs(latestAt) > CUT_OFF_MS && state.status?.standingVotes;
  if (!isCutOff()) return;
  const { schedule } = await callGateway("GetSchedule", { inForce: true });
  const change = { schedule, cutOff: true, overviewAt: stamp() };
  if (!state.cutOff || schedule.version !== state.schedule.version || ageMs(planAt) > REREAD_MS) {
    change.plan = await fetchPlan(schedule, { inForce: true });
    planAt = stamp();
  }
  if (isCutOff()) update(change);
}

/** By version: the horizon, and the version from which it kept its past. Null if the gateway has no such plan. */
const origins = new Map();

/** The gateway does not keep the inputs of an old version, or of a very large area. */
async function fetchPlan(schedule, which = { version: schedule.version }) {
  if (schedule.absent) return null;
  const found =
    (await callGateway("GetPlan", { ...which, withInputs: true })) ??
    (await callGateway("GetPlan", which));
  if (!found) return null;
  if (found.version !== schedule.version) throw new Error("another version has come");
  const plan = readPlan(state.holder.area, schedule, found);
  const { version, periods, periodMs, startMs, fromPeriod, keptFrom } = plan;
  origins.set(version, { version, periods, periodMs, startMs, fromPeriod, keptFrom });
  return plan;
}

async function fetchVersion(version) {
  const found = await callGateway("GetSchedule", { version });
  const plan = found && (await fetchPlan(found.schedule));
  if (!plan) origins.set(version, null);
  return plan;
}

async function readChosen() {
  const version = state.shown;
  if (version && state.schedule && shownPlan() === undefined) {
    update({ earlier: { version, plan: await fetchVersion(version) } });
  }
}

/**
 * The version that last planned a period, and its number there, as {version, period}. It is {unread} while a version
 * on the way has yet to be read, and {} if the gateway no longer has one.
 */
export function plannerOf(plan, shown) {
  let [origin, period] = [plan, shown];
  while (period < origin.fromPeriod) {
    if (origin.keptFrom && !origins.has(origin.keptFrom)) return { unread: origin.keptFrom };
    origin = origins.get(origin.keptFrom);
    if (!origin) return {};
    period = matchingPeriod(plan, origin, shown);
  }
  return period < origin.periods ? { version: origin.version, period } : {};
}

export const dispatchOf = (version, since = version - 1) =>
  JSON.stringify({ topic: "TOPIC_DISPATCH", version, sinceVersion: since });
export const gainOf = (version) => JSON.stringify({ topic: "TOPIC_GAIN", version });

/** {found} or {failure}, or until then {working} if a worker has the question. */
export const answerTo = (question) => state.answers.get(question) ?? {};

/** An operator's own solver may have only the one licence that runs need, so it is not called unasked. */
export const wantsGain = (plan) => plan.units.length > 0 || state.gainWanted === plan.version;

/** A page that nobody sees gives the workers nothing to do. */
async function askQuestions() {
  const plan = shownPlan();
  if (!plan || document.hidden) return;
  await ask(dispatchOf(plan.version, comparedVersion()));
  const planner = () => plannerOf(plan, shownPeriod(plan));
  for (let hop = 0; hop < HOPS_AT_ONCE && planner().unread; hop++)
    await fetchVersion(planner().unread);
  const { version } = planner();
  if (version && version !== plan.version) await ask(dispatchOf(version));
  if (wantsGain(plan)) await ask(gainOf(plan.version));
}

async function ask(question) {
  let answer = answerTo(question);
  const isNew = !answer.found;
  if (isNew) {
    const { json, ...rest } = await callExplanations("GetExplanation", JSON.parse(question));
    answer = { found: json && JSON.parse(json), ...rest };
  }
  state.answers.delete(question); // so that it counts as the newest
  state.answers.set(question, answer);
  if (state.answers.size > ANSWERS_KEPT) state.answers.delete(state.answers.keys().next().value);
  if (isNew) update();
}

/** The question that the plan and the files in force call for, if any. */
function limitsQuestion() {
  const { version, files } = changesOf(lastVersion());
  return files && state.plan && JSON.stringify({ topic: "TOPIC_LIMITS", version, files });
}

/** {found}, {failure} or, until then, {askedAt}. It is empty if the files have not changed. */
export const unitLimits = () =>
  (state.unitLimits?.question === limitsQuestion() && state.unitLimits) || {};

/** Even a hidden page asks this, since its title shows the alarm. */
async function readUnitLimits() {
  const question = limitsQuestion();
  const { found, askedAt = stamp() } = unitLimits();
  if (!question || found) return;
  if (!unitLimits().askedAt) update({ unitLimits: { question, askedAt } });
  const { json, failure } = await callExplanations("GetExplanation", JSON.parse(question));
  update({ unitLimits: { question, askedAt, found: json && JSON.parse(json), failure } });
}

async function readFailure() {
  const run = refusedSince(lastVersion())[0]?.run;
  if (run && run !== state.failure?.run) {
    update({ failure: { run, ...(await callGateway("GetFailure", { run })) } });
  }
}

/** Unlike the replicas' health, this needs a majority. */
const readStatus = async () => update({ status: await callGateway("GetStatus").catch(failed) });
