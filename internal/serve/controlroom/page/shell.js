// What the control room and an area's own page have in common: the login, the top bar and the polling.

import { describeLogin, endLogins, LoginEnded } from "./api.js";
import { ageMs, isStale, now } from "./clock.js";
import { html, nothing, render } from "./lib/lit-html/lit-html.js";
import {
  forgetLogin,
  giveUpLogin,
  isGivenUp,
  noteLeaving,
  takeLogin,
  unendedLogins,
} from "./login.js";
import { state, update, updates } from "./state.js";
import { beside, clock, day, duration, local, when } from "./words.js";

const POLL_MS = 1000;
/** The viewer's choices, which a reload keeps. */
const VIEW = ["shown", "compared", "inspected", "instantMs", "period", "area", "tie", "search"];
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Draws the whole page again from the state whenever that changes. */
export function startPage(page, alarmWord, loginCommand) {
  updates.addEventListener("change", () => {
    state.loggedOut ||= now() >= Date.parse(state.holder?.expires); // even if no replica is there to say so
    state.loggedOut ||= isGivenUp(); // in another tab
    const word = state.loggedOut ? "LOGGED OUT" : alarmWord();
    document.title = [word, "Tieline"].filter(Boolean).join(" · ");
    render(state.loggedOut ? loggedOut(loginCommand) : page(), document.body);
  });
  addEventListener("hashchange", () => location.reload()); // Another link was pasted into this tab.
  // The back/forward cache keeps the page as this leaves it.
  addEventListener("pagehide", () => {
    noteLeaving();
    if (!state.loggedOut) sessionStorage.setItem("view", JSON.stringify(state, VIEW));
    update({ loggedOut: true });
  });
  addEventListener("pageshow", (event) => event.persisted && forgetLogin());
  setInterval(update, 500); // Clocks run, and data go stale, with no news at all.
  const view = location.hash ? null : JSON.parse(sessionStorage.getItem("view")); // A link starts afresh.
  sessionStorage.removeItem("view");
  update({ ...view, loggedOut: !takeLogin() });
  keepEndingLogins();
}

export async function poll(read, everyMs = POLL_MS) {
  while (!state.loggedOut) {
    await read().catch(failed);
    await pause(everyMs);
  }
}

/** Any other failure shows as stale data, and the next poll tries again. */
export function failed(error) {
  if (error instanceof LoginEnded) update({ loggedOut: true });
}

export async function readHolder() {
  if (!state.holder) update({ holder: await describeLogin() });
}

/** The data go at once, whether or not a replica answers. */
function logOut() {
  giveUpLogin();
  update({ loggedOut: true });
  keepEndingLogins();
}

async function keepEndingLogins() {
  while (unendedLogins().length) await endLogins().catch(() => pause(POLL_MS));
  update();
}

export function topBar(facts, { level, text }) {
  const { holder } = state;
  const readOnly = holder?.role === "dispatcher" && !holder.mayAct;
  return html`<header class="top">
    <h1><img src="icon.svg" alt="" />Tieline</h1>
    ${facts}
    <span class="light ${level}" role="status">${text}</span>
    <span class="muted" title=${holder ? `This login ends on ${when(holder.expires)}` : nothing}>
      ${holder?.area || holder?.name}${readOnly ? " (read-only)" : ""} ·
      <button class="link" @click=${logOut}>Log out</button></span>
    ${Number.isNaN(now()) ? nothing : timeView(now())}
  </header>`;
}

const timeView = (ms) =>
  html`<time><span class="muted">${day(ms)}</span> ${clock(ms)} <span class="muted">UTC${beside(" · ", local(ms))}</span></time>`;

/** `group` is who should have answered, such as "the coordinator". */
export function staleness(group) {
  if (!isStale(state.overviewAt)) return nothing;
  const { atMs } = state.overviewAt;
  const cause =
    state.health && !isStale(state.healthAt)
      ? `${state.health.node} answers, but ${group} cannot confirm what is current`
      : `No replica of ${group} answers`;
  return html`<div class="alarm stale" role="alert">
    <b class="word">STALE</b>
    <div><strong>${cause}.</strong>
      <p>${Number.isNaN(atMs) ? nothing : `What you see is from ${when(atMs)}, and a newer version may exist.`} Still trying.</p></div>
    <b class="kept">${duration(ageMs(state.overviewAt))} old</b>
  </div>`;
}

const loggedOut = (command) => html`<section class="card login">
  <h1><img src="icon.svg" alt="" />Tieline</h1>
  <h2>You are not logged in</h2>
  ${
    unendedLogins().length
      ? html`<p class="caution" role="alert">No replica has confirmed the log-out yet, so the link may still work
          in another browser. Keep this tab open: it tries again until one does.</p>`
      : nothing
  }
  <p>A login ends when it expires, when you log out, or when the certificate behind it is revoked.
    A tab also forgets it when it leaves this page. To get a new link, run this where your organisation’s certificate is:</p>
  <pre>${command}</pre>
</section>`;
