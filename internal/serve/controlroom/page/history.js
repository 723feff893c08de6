// What has happened, newest first: versions, refusals, missed slots and what-ifs.

import { now } from "./clock.js";
import { readOlderVersions } from "./feed.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { latestVersion, state, update } from "./state.js";
import { frozenAreas } from "./votes.js";
import {
  beside,
  clock,
  day,
  localClock,
  nameOf,
  runKind,
  slotKind,
  withScenario,
} from "./words.js";

export function history() {
  const { refusals = [], whatIfs = [], missedSlots = [] } = state.overview ?? {};
  const entries = [
    ...state.versions.map(versionEntry),
    ...[...refusals, ...whatIfs].map(spentEntry),
    ...missedSlots.map(missedEntry),
  ].sort((a, b) => Date.parse(b.at ?? 0) - Date.parse(a.at ?? 0));
  const older = html`<li><button class="link" @click=${readOlderVersions}>Older versions</button></li>`;
  return html`<section class="card history" aria-label="History">
    <header><h3>History</h3><span class="muted">${entries.length ? `UTC${localClock(now()) && " · local time"}` : "nothing yet"}</span></header>
    <ul class="rows scroll">${[...Map.groupBy(entries, ({ at }) => (at ? day(at) : "Day not known"))].map(dayView)} ${state.versions.at(-1)?.version > 1 ? older : nothing}</ul>
  </section>`;
}

const dayView = ([title, entries]) => [html`<li class="day">${title}</li>`, entries.map(row)];

function row({ name, title, look, text, hint, at, choice }) {
  const chosen = name === (state.inspected ?? `version/${latestVersion()}`);
  return html`<li><button class=${chosen ? "chosen" : ""} title=${hint ?? text ?? nothing}
      ?disabled=${!choice} @click=${() => update(choice)}>
    <b class=${look ?? ""}>${title}</b><span class="muted">${text}</span>
    <time>${at ? clock(at) + beside(" · ", localClock(at)) : ""}</time>
  </button></li>`;
}

function versionEntry(run) {
  const name = nameOf(run);
  const shown = Number(run.version) === latestVersion() ? null : name;
  return {
    name,
    title: `Version ${run.version}`,
    text: [withScenario(runKind(run), run), ...frozenAreas(run, 2)].join(" · "),
    at: run.decided,
    choice: { shown, inspected: shown, compared: null },
  };
}

/** A what-if opens against the version that was in force when it ended. */
function spentEntry(run) {
  const name = nameOf(run);
  const entry = { name, at: run.decided, hint: run.reason, choice: { inspected: name } };
  if (!run.request.whatIf) {
    const title = run.refusal === "REFUSAL_CANCELLED" ? "Cancelled" : "Refused";
    return { ...entry, title, look: "refused", text: withScenario(runKind(run), run) };
  }
  if (run.outcome === "OUTCOME_REFUSED") {
    return { ...entry, title: "What-if", look: "muted", text: withScenario("refused", run) };
  }
  const compared = run.latestVersion ? `version/${run.latestVersion}` : null;
  const choice = { shown: name, inspected: name, compared };
  return { ...entry, title: "What-if", look: "changed", text: run.request.scenario, choice };
}

const missedEntry = (slot) => ({
  title: "Missed",
  look: "refused",
  text: `${slotKind(slot)} · ${slot.reason}`,
  hint: slot.reason,
  at: slot.opens,
});
