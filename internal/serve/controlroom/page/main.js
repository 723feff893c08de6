// The control room. feed.js fills the state, and each change draws the whole page from it again.

import { alarms, alarmWord } from "./alarms.js";
import { logOut, takeLogin } from "./api.js";
import { startFeed } from "./feed.js";
import { health, healthSummary } from "./health.js";
import { history } from "./history.js";
import { html, nothing, render } from "./lib/lit-html/lit-html.js";
import { runs } from "./runs.js";
import { schedule } from "./schedule.js";
import { changes, isStale, latestVersion, now, state, update } from "./state.js";
import { clock, duration, moment, shortClock, slotKind } from "./words.js";

const page = () => html`
  <div class="overhead">${topBar()} ${alarms()}</div>
  <main class=${isStale(state.overviewAt) ? "stale" : ""}>
    <div class="wide">${schedule()}</div>
    <aside>${runs()} ${history()} ${health()}</aside>
  </main>`;

function topBar() {
  const { level, text } = healthSummary();
  const { holder } = state;
  return html`<header class="top">
    <h1><img src="icon.svg" alt="" />Tieline</h1>
    ${inForce()} ${nextSlot()}
    <span class="light ${level}" role="status">${text}</span>
    <span class="muted" title=${holder ? `This login ends ${moment(holder.expires, 0)} UTC` : nothing}>
      ${holder?.area || holder?.role} · <button class="link" @click=${logOut}>Log out</button></span>
    <time>${clock(now())} <span class="muted">UTC</span></time>
  </header>`;
}

function inForce() {
  const decided = state.latest?.run?.decided;
  if (!latestVersion()) return nothing;
  return html`<span><b>Version ${latestVersion()}</b>
    <span class="muted">${decided ? `since ${moment(decided, now())}` : ""}</span></span>`;
}

function nextSlot() {
  const slot = state.overview?.nextSlot;
  if (!slot) return nothing;
  return html`<span class="next"><span class="muted">Next</span> ${slotKind(slot)} run at ${shortClock(slot.opens)}
    <span class="muted">in ${duration(Date.parse(slot.opens) - now())}</span></span>`;
}

const loggedOut = () => html`<section class="card login">
  <h1><img src="icon.svg" alt="" />Tieline</h1>
  <h2>You are not logged in</h2>
  <p>A login ends when it expires, when you log out, or when the certificate behind it is revoked.
    To get a new link, run this where your organisation’s certificate is:</p>
  <pre>tieline login --dir DIR</pre>
</section>`;

function draw() {
  const out = state.holder === null;
  document.title = [out ? "LOGGED OUT" : alarmWord(), "Tieline"].filter(Boolean).join(" · ");
  render(out ? loggedOut() : page(), document.body);
}

changes.addEventListener("change", draw);
addEventListener("hashchange", () => location.reload()); // Another link was pasted into this tab.
setInterval(update, 500); // Clocks run, and data go stale, with no news at all.
update(takeLogin() ? {} : { holder: null });
startFeed();
