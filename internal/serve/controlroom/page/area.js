// An area's own page. It is served by the area's gateway, and calls nothing else.

import { callGateway } from "./api.js";
import { changesOf, livePeriods, noticeView, readChanges } from "./changes.js";
import { isStale, stamp } from "./clock.js";
import { firstContact, isSound, readHealth, replicaList } from "./health.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { planView, readPlan, shortageText } from "./plan.js";
import { planNotices } from "./plan-notices.js";
import { failed, poll, staleness, startPage, topBar } from "./shell.js";
import { state, update } from "./state.js";
import { beside, count, few, sentence } from "./words.js";

/** The gateway reads the area's whole file for each answer. */
const CHANGES_POLL_MS = 3000;

const TIE_OUTAGES = html`<p class="muted footnote">A tie’s outage reaches this page only with the next version.
  The control-room page shows it at once.</p>`;

const changes = () => changesOf(state.schedule?.version ?? 0);

const page = () => html`
  <div class="overhead">${topBar(inForce(), summary())} ${staleness("your gateway")} ${planNotices().map(noticeView)}</div>
  <main class=${isStale(state.overviewAt) ? "stale" : ""}>
    <div class="wide">${state.plan ? planView(state.plan, changes().unitOutages ?? []) : html`<section class="card plan empty">${whyNoPlan()}</section>`}</div>
    <aside>${state.plan ? shortages(state.plan) : nothing} ${replicas()} ${state.plan?.ties.length ? TIE_OUTAGES : nothing}</aside>
  </main>`;

const inForce = () =>
  html`<span><b>${state.holder?.area}</b>
    ${state.schedule?.version ? `version ${state.schedule.version}` : ""}
    ${beside("· scenario ", state.plan?.scenario)}</span>`;

function whyNoPlan() {
  if (!state.schedule) return "Loading…";
  if (!state.schedule.version) return "No version has been committed yet.";
  return state.schedule.absent
    ? "Your area has no part in this version."
    : "The gateway no longer has this version’s plan.";
}

const alarmWord = () => (isStale(state.overviewAt) ? "STALE" : planNotices()[0]?.word);

function shortages(plan) {
  const live = livePeriods(plan);
  const past = [...Array(plan.periods - live.length).keys()];
  const line = (name, seriesMw) => {
    const earlier = shortageText(plan, seriesMw, past, 3);
    return html`<p><span class="muted">${name}:</span> ${shortageText(plan, seriesMw, live, 6) || (earlier ? "none ahead" : "none")}
      ${earlier ? html`<br /><span class="muted">Earlier: ${earlier}</span>` : nothing}</p>`;
  };
  return html`<section class="card facts" aria-label="Shortages">
    <header><h3>Shortages</h3></header>
    ${line("Load shed", plan.shedMw)} ${line("Reserve lacking", plan.reserveShortMw)}
    ${plan.overloadMw.some(Boolean) ? line("Lines overloaded", plan.overloadMw) : nothing}
  </section>`;
}

/** What needs attention, the gravest first, as [level, text]. */
function troubles() {
  const { epoch, replicas } = state.health;
  const {
    workers,
    links = [],
    filesUnconfirmed,
    noFile,
    noAcceptedTies,
    mismatches = [],
  } = state.status ?? {};
  const named = (test) =>
    few(
      replicas.filter(test).map(({ name }) => name),
      2,
    );
  const [down, full] = [named((replica) => !isSound(replica)), named(({ store }) => store?.full)];
  const cut = links.some(({ to, cut }) => to === "coordinator" && cut);
  return [
    ["bad", !epoch && "Your gateway has no leader"],
    ["bad", state.status && !workers && "Your area has no worker"],
    [
      "bad",
      filesUnconfirmed && "Restored: enter any later outages, then load or confirm your files",
    ],
    ["bad", noFile && "Your area has loaded no file"],
    ["bad", noAcceptedTies && "Your area has accepted no ties"],
    ["bad", full && `The store of ${full} is full`],
    ...mismatches.map((text) => ["bad", sentence(text)]),
    ["weak", cut && `${state.status.node} cannot reach the coordinator`],
    ["weak", down && `${down} down`],
    ["weak", changes().refusedRuns && "Runs are refused"],
  ].filter(([, text]) => text);
}

function summary() {
  if (!state.health || isStale(state.healthAt)) return { level: "unknown", text: "Health unknown" };
  const [level, text] = troubles()[0] ?? [
    "good",
    `${count(state.health.replicas.length, "replica")} in touch`,
  ];
  return { level, text };
}

function replicas() {
  if (!state.health) return nothing;
  const known = !isStale(state.healthAt);
  const own = (name) => name.replace(`${state.holder.area}-`, "");
  return html`<section class="card health" aria-label="Health">
    <header><h3>Health</h3><span class="muted">${known ? `as ${state.health.node} sees it` : "unknown"}</span></header>
    <div class="scroll">
      ${replicaList(
        state.health.replicas.map((replica) => ({ ...replica, name: own(replica.name) })),
        known,
      )}
      <ul aria-label="Workers">${state.status?.workers?.map((name) => html`<li class="light good">${own(name)}</li>`)}</ul>
      ${(known ? troubles() : []).map(([level, text]) => html`<p class=${level}>${text}</p>`)}
    </div>
  </section>`;
}

/** A version's number is shown together with its plan, never ahead of it. */
async function readSchedule() {
  const { schedule = {} } = await callGateway("GetSchedule");
  const change = { schedule, overviewAt: stamp() };
  if (schedule.version && schedule.version !== state.schedule?.version) {
    readChanges().catch(failed);
    const found = !schedule.absent && (await fetchPlan(schedule.version));
    change.plan = found && readPlan(state.holder.area, schedule, found);
  }
  update(change);
}

/** The gateway does not keep the inputs of a very large area. */
const fetchPlan = async (version) =>
  (await callGateway("GetPlan", { version, withInputs: true })) ??
  callGateway("GetPlan", { version });

async function readFailure() {
  const run = changes().refusedRuns?.[0].run;
  if (run && run !== state.failure?.run) {
    update({ failure: { run, ...(await callGateway("GetFailure", { run })) } });
  }
}

/** Unlike the replicas' health, this needs a majority. */
const readStatus = async () => update({ status: await callGateway("GetStatus").catch(failed) });

startPage(page, alarmWord, "tieline login --dir DIR --gateway");
poll(readHealth);
await firstContact;
poll(readSchedule);
poll(readChanges, CHANGES_POLL_MS);
poll(readFailure);
poll(readStatus);
