// What a dispatcher must not miss: stale data, a version that no longer holds, refused runs and missed slots.

import { gridNotices, hasEnded, noticeView } from "./changes.js";
import { isStale, now } from "./clock.js";
import { restoredAreas } from "./health.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { staleness } from "./shell.js";
import { latestVersion, state, update } from "./state.js";
import { fullStores } from "./stores.js";
import { few, reasonOf, runKind, sentence, slotKind, when } from "./words.js";

/** A setback that a later version has made good is news for one shift. */
const NEWS_MS = 12 * 3_600_000;

export const alarms = () =>
  html`${staleness("the coordinator")} ${restored()} ${restoredGateways()} ${fullStore()} ${gridNotices(state.latest).map(noticeView)} ${setback()}`;

/** For the title of a tab that is not in front. */
export function alarmWord() {
  if (isStale(state.overviewAt)) return "STALE";
  if (state.overview?.filesUnconfirmed || restoredAreas().length) return "RESTORED";
  if (fullStores().length) return "FULL";
  const notices = gridNotices(state.latest);
  const grave = notices.find(({ look }) => look === "standing");
  return (grave ?? setbacks().find((each) => !each.acknowledged) ?? notices[0])?.word;
}

function restored() {
  if (!state.overview?.filesUnconfirmed) return nothing;
  return html`<div class="alarm standing" role="alert">
    <b class="word">RESTORED</b>
    <div><strong>The coordinator was restored from a backup, and publishes nothing.</strong>
      <p>A dispatcher must enter any outages and revisions since the backup again, and then load or confirm its files.</p></div>
  </div>`;
}

function restoredGateways() {
  const areas = restoredAreas();
  if (!areas.length) return nothing;
  return html`<div class="alarm standing" role="alert">
    <b class="word">RESTORED</b>
    <div><strong>The gateway of ${few(areas, 2)} was restored from a backup, and refuses every run that would publish.</strong>
      <p>Its operator must enter any outages and revisions since the backup again, and then load or confirm its files.</p></div>
  </div>`;
}

function fullStore() {
  const full = fullStores();
  if (!full.length) return nothing;
  return html`<div class="alarm standing" role="alert">
    <b class="word">FULL</b>
    <div><strong>The store of ${few(full, 2)} is full, and no run can start.</strong>
      <p>Its administrator must raise the quota, or archive more versions.</p></div>
  </div>`;
}

/** Refusals and missed slots, newest first. One stands until a version is committed after it. */
function setbacks() {
  const { refusals = [], missedSlots = [] } = state.overview ?? {};
  const committedMs = Date.parse(state.latest?.run?.decided) || 0;
  const refused = (run) => ({
    word: "REFUSED",
    atMs: Date.parse(run.decided),
    what: `The ${runKind(run)} run${run.request.scenario ? ` (${run.request.scenario})` : ""} was refused`,
    reason: reasonOf(run),
    kept: Number(run.latestVersion ?? 0),
    stands: Number(run.latestVersion ?? 0) === latestVersion(),
  });
  const missed = (slot) => ({
    word: "MISSED",
    atMs: Date.parse(slot.opens),
    what: `The timetable missed its ${slotKind(slot)} run`,
    reason: slot.reason,
    stands: Date.parse(slot.opens) > committedMs,
  });
  const seen = acknowledged();
  return [
    ...refusals.filter(({ id }) => !cancelledHere().includes(id)).map(refused),
    ...missedSlots.map(missed),
  ]
    .filter((each) => each.stands || now() - each.atMs < NEWS_MS)
    .map((each) => ({ ...each, acknowledged: seen.includes(each.atMs) }))
    .sort((a, b) => b.atMs - a.atMs);
}

/** Whoever has cancelled a run needs no alarm about it. */
const cancelledHere = () => JSON.parse(localStorage.getItem("cancelled") ?? "[]");
export const noteCancelled = (id) =>
  localStorage.setItem("cancelled", JSON.stringify([id, ...cancelledHere()].slice(0, 20)));

const acknowledged = () => JSON.parse(localStorage.getItem("acknowledged") ?? "[]");

function acknowledge(all) {
  localStorage.setItem("acknowledged", JSON.stringify(all.map((each) => each.atMs)));
  update();
}

/** To acknowledge a setback that stands only makes it quieter. */
function setback() {
  const all = setbacks();
  const fresh = all.filter((each) => !each.acknowledged);
  const first = fresh[0] ?? all.find((each) => each.stands);
  if (!first) return nothing;
  const earlier = fresh.length > 1 ? `${fresh.length - 1} more in the history.` : nothing;
  const look = first.acknowledged ? "quiet" : first.stands ? "standing" : "past";
  return html`<div class="alarm ${look}" role="alert">
    <b class="word">${first.word}</b>
    <div><strong>${first.what} on ${when(first.atMs)}.</strong> ${earlier}
      <p>${sentence(first.reason ?? "")}.</p></div>
    <b class="kept">${consequence(first)}</b>
    ${first.acknowledged ? nothing : html`<button @click=${() => acknowledge(all)}>Acknowledge</button>`}
  </div>`;
}

function consequence({ stands, kept }) {
  const latest = latestVersion();
  if (latest && state.latest && hasEnded(state.latest)) return `Version ${latest} has ended`;
  if (stands) return latest ? `Version ${latest} stays in force` : "There is no schedule yet";
  return kept
    ? `Version ${kept} was kept, and ${latest} is now in force`
    : `Version ${latest} is now in force`;
}
