// An area's own page. It is served by the area's gateway, and calls nothing else.

import { callGateway } from "./api.js";
import { isSound, readHealth, replicaList } from "./health.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { planView, readPlan, shortageText } from "./plan.js";
import { failed, poll, staleness, startPage, topBar } from "./shell.js";
import { isStale, state, update } from "./state.js";
import { count, few, sentence } from "./words.js";

const page = () => html`
  <div class="overhead">${topBar(inForce(), summary())} ${staleness("your gateway")} ${alarms()}</div>
  <main class=${isStale(state.overviewAt) ? "stale" : ""}>
    <div class="wide">${state.plan ? planView(state.plan) : html`<section class="card plan empty">${whyNoPlan()}</section>`}</div>
    <aside>${state.plan ? shortages(state.plan) : nothing} ${replicas()}</aside>
  </main>`;

const inForce = () =>
  html`<span><b>${state.holder?.area}</b>
    ${state.schedule?.version ? `version ${state.schedule.version}` : ""}</span>`;

function whyNoPlan() {
  if (!state.schedule) return "Loading…";
  if (!state.schedule.version) return "No version has been committed yet.";
  return state.schedule.absent
    ? "Your area has no part in this version."
    : "The gateway no longer has this version’s plan.";
}

const shed = () => state.plan && shortageText(state.plan, state.plan.shedMw);
const isHeld = () => state.schedule?.held?.includes(state.holder?.area);
const alarmWord = () =>
  isStale(state.overviewAt) ? "STALE" : shed() ? "SHED" : isHeld() && "HELD";

const alarm = (look, word, text) =>
  html`<div class="alarm ${look}" role="alert"><b class="word">${word}</b><div><strong>${text}</strong></div></div>`;

const alarms = () => [
  shed() ? alarm("standing", "SHED", `This plan sheds load: ${shed()}.`) : nothing,
  isHeld()
    ? alarm(
        "past",
        "HELD",
        "Your solver did not answer, so this version keeps your earlier plan and flows.",
      )
    : nothing,
];

const shortages = (plan) => html`<section class="card facts" aria-label="Shortages">
  <header><h3>Shortages</h3></header>
  <p><span class="muted">Load shed:</span> ${shed() || "none"}</p>
  <p><span class="muted">Reserve lacking:</span> ${shortageText(plan, plan.reserveShortMw) || "none"}</p>
</section>`;

/** What needs attention, the gravest first, as [level, text]. */
function troubles() {
  const { epoch, replicas } = state.health;
  const { workers, links = [], filesUnconfirmed, mismatches = [] } = state.status ?? {};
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
    ["bad", filesUnconfirmed && "Your files must be loaded or confirmed after the restore"],
    ["bad", full && `The store of ${full} is full`],
    ...mismatches.map((text) => ["bad", sentence(text)]),
    ["weak", cut && `${state.status.node} cannot reach the coordinator`],
    ["weak", down && `${down} down`],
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
  if (!state.holder) return;
  const { schedule = {} } = await callGateway("GetSchedule");
  const change = { schedule, overviewAt: Date.now() };
  if (schedule.version && schedule.version !== state.schedule?.version) {
    const found = !schedule.absent && (await fetchPlan(schedule.version));
    change.plan = found && readPlan(state.holder.area, schedule, found);
  }
  update(change);
}

/** The gateway does not keep the inputs of a very large area. */
const fetchPlan = async (version) =>
  (await callGateway("GetPlan", { version, withInputs: true })) ??
  callGateway("GetPlan", { version });

/** Unlike the replicas' health, this needs a majority. */
const readStatus = async () => update({ status: await callGateway("GetStatus").catch(failed) });

startPage(page, alarmWord, "tieline login --dir DIR --gateway");
poll(readHealth);
poll(readSchedule);
poll(readStatus);
