// An area's own page. It is served by the area's gateway, and calls nothing else.

import { gain, outages, shortages, standingVote } from "./area-facts.js";
import { lastVersion, shownPlan, shownVersion, startFeed } from "./area-feed.js";
import { refusedSince } from "./bulletin.js";
import { changesOf, noticeView } from "./changes.js";
import { isStale } from "./clock.js";
import { isSound, replicaList } from "./health.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { shownPeriod } from "./periods.js";
import { planView, unitTable } from "./plan.js";
import { planNotices } from "./plan-notices.js";
import { obstacles } from "./readiness.js";
import { searchField } from "./search.js";
import { staleness, startPage, topBar } from "./shell.js";
import { state, update } from "./state.js";
import { changeTable, ownAnswer, tieTable, whyView } from "./why.js";
import { beside, count, few, sentence } from "./words.js";

/** A gateway keeps the files of so many. */
const VERSIONS_OFFERED = 200;

const changes = () => changesOf(lastVersion());
const unitOutages = () => changes().version && (changes().unitOutages ?? []);

function page() {
  const plan = shownPlan();
  return html`
    <div class="overhead">${topBar([inForce(), searchField("Search units, buses and lines")], summary())} ${staleness("your gateway")} ${planNotices().map(noticeView)}</div>
    <main class=${isStale(state.overviewAt) ? "stale" : ""}>
      <div class="wide">
        <section class="card plan" aria-label="Plan">
          ${lastVersion() ? heading() : nothing} ${plan ? planView(plan) : html`<p class="muted absence">${whyNoPlan()}</p>`}
        </section>
        ${plan ? periodView(plan, shownPeriod(plan)) : nothing}
      </div>
      <aside>
        ${plan ? [gain(plan), shortages(plan)] : nothing} ${state.plan ? outages(state.plan, unitOutages()) : nothing}
        ${standingVote()} ${replicas()}
      </aside>
    </main>`;
}

const periodView = (plan, t) => html`
  ${whyView(plan, t)}
  ${tieTable(plan, t)}
  <div class="ties">${plan.units.length ? unitTable(plan, t, outagesOf(plan)) : nothing} ${changeTable(plan, t)}</div>`;

/** Those in force for the latest version, and for an older one those that its run had. */
const outagesOf = (plan) =>
  (plan === state.plan ? unitOutages() : ownAnswer(plan).found?.outages) || [];

function heading() {
  const [last, shown] = [lastVersion(), shownVersion()];
  const recent = Array.from({ length: Math.min(last, VERSIONS_OFFERED) }, (_, k) => last - k);
  const choice = (label, usual, versions, chosen, choose) =>
    html`<label class="against">${label} <select @change=${({ target }) => choose(Number(target.value) || null)}>
      <option value="" .selected=${!chosen}>${usual}</option>
      ${versions.map((version) => html`<option value=${version} .selected=${version === chosen}>version ${version}</option>`)}
    </select></label>`;
  return html`<header><h2>Plan</h2>
    ${shown === last ? nothing : html`<span class="tag aside">version ${shown}, superseded</span>`}
    ${choice("Show", "the latest", recent, state.shown, (version) => update({ shown: version, compared: null }))}
    ${choice("Compare with", "the one before", recent, state.compared, (compared) => update({ compared }))}
  </header>`;
}

const inForce = () =>
  html`<span><b>${state.holder?.area}</b>
    ${state.schedule?.version ? `version ${state.schedule.version}` : ""}
    ${beside("· scenario ", state.plan?.scenario)}</span>`;

function whyNoPlan() {
  if (shownPlan() === undefined) return "Loading…";
  if (!lastVersion()) return "No version has been committed yet.";
  if (state.shown) return "The gateway has no plan for this version.";
  return state.schedule.absent
    ? "Your area has no part in this version."
    : "The gateway no longer has this version’s plan.";
}

const alarmWord = () => (isStale(state.overviewAt) ? "STALE" : planNotices()[0]?.word);

/** What needs attention, the gravest first, as [level, text, reason]. */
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
  const ahead = (wanted) =>
    obstacles()
      .filter(({ level }) => level === wanted)
      .map(({ level, text, reason }) => [level, text, reason]);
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
    ["bad", changes().coordinatorUnconfirmed && "The coordinator was restored, and refuses runs"],
    ...ahead("bad"),
    ["weak", cut && `${state.status.node} cannot reach the coordinator`],
    ["weak", state.cutOff && "The latest version is not known"],
    ["weak", down && `${down} down`],
    ["weak", refusedSince(lastVersion()).length && "Runs are refused"],
    ...ahead("weak"),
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
      ${(known ? troubles() : []).map(([level, text, reason]) => html`<p class=${level}>${text}${beside(": ", reason)}</p>`)}
    </div>
  </section>`;
}

startPage(page, alarmWord, "tieline login --dir DIR --gateway");
startFeed();
