// The control room. feed.js fills the state, and each change draws the whole page from it again.

import { alarms, alarmWord } from "./alarms.js";
import { isStale, now } from "./clock.js";
import { dialog } from "./dialog.js";
import { startFeed } from "./feed.js";
import { health, healthSummary } from "./health.js";
import { history } from "./history.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { outages } from "./outages.js";
import { runs } from "./runs.js";
import { schedule } from "./schedule.js";
import { searchField } from "./search.js";
import { startPage, topBar } from "./shell.js";
import { latestVersion, state } from "./state.js";
import { duration, slotKind, when } from "./words.js";

const page = () => html`
  <div class="overhead">${topBar([inForce(), nextSlot(), searchField("Search areas, ties and limits", state.latest?.areas)], healthSummary())} ${alarms()}</div>
  <main class=${isStale(state.overviewAt) ? "stale" : ""}>
    <div class="wide">${schedule()}</div>
    <aside>${runs()} ${history()} ${outages()} ${health()}</aside>
  </main>
  ${dialog()}`;

function inForce() {
  const decided = state.latest?.run?.decided;
  if (!latestVersion()) return nothing;
  return html`<span><b>Version ${latestVersion()}</b>
    <span class="muted">${decided ? `since ${when(decided)}` : ""}</span></span>`;
}

function nextSlot() {
  const slot = state.overview?.nextSlot;
  if (!slot) return nothing;
  return html`<span class="next"><span class="muted">Next</span> ${slotKind(slot)} run: ${when(slot.opens)}
    <span class="muted">in ${duration(Date.parse(slot.opens) - now())}</span></span>`;
}

startPage(page, alarmWord, "tieline login --dir DIR");
startFeed();
