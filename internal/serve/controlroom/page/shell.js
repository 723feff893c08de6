// What the control room and an area's own page have in common: the login, the top bar and the polling.

import { describeLogin, LoginEnded, logOut, takeLogin } from "./api.js";
import { html, nothing, render } from "./lib/lit-html/lit-html.js";
import { changes, isStale, now, state, update } from "./state.js";
import { beside, clock, duration, local, moment } from "./words.js";

const POLL_MS = 1000;

/** Draws the whole page again from the state whenever that changes. */
export function startPage(page, alarmWord, loginCommand) {
  changes.addEventListener("change", () => {
    const out = state.holder === null;
    document.title = [out ? "LOGGED OUT" : alarmWord(), "Tieline"].filter(Boolean).join(" · ");
    render(out ? loggedOut(loginCommand) : page(), document.body);
  });
  addEventListener("hashchange", () => location.reload()); // Another link was pasted into this tab.
  setInterval(update, 500); // Clocks run, and data go stale, with no news at all.
  update(takeLogin() ? {} : { holder: null });
}

export async function poll(read, everyMs = POLL_MS) {
  while (state.holder !== null) {
    await read().catch(failed);
    await new Promise((resolve) => setTimeout(resolve, everyMs));
  }
}

/** Any other failure shows as stale data, and the next poll tries again. */
export function failed(error) {
  if (error instanceof LoginEnded) update({ holder: null });
}

export async function readHolder() {
  if (!state.holder) update({ holder: await describeLogin() });
}

function tryToLogOut() {
  update({ logOutFailed: false });
  logOut().catch(() => update({ logOutFailed: true }));
}

export function topBar(facts, { level, text }) {
  const { holder } = state;
  const readOnly = holder?.role === "dispatcher" && !holder.mayAct;
  return html`<header class="top">
    <h1><img src="icon.svg" alt="" />Tieline</h1>
    ${facts}
    <span class="light ${level}" role="status">${text}</span>
    <span class="muted" title=${holder ? `This login ends ${moment(holder.expires, 0)} UTC` : nothing}>
      ${holder?.area || holder?.name}${readOnly ? " (read-only)" : ""} ·
      <button class="link" @click=${tryToLogOut}>Log out</button></span>
    ${state.logOutFailed ? html`<span class="light bad" role="alert">Log out failed, and this login may still be valid. Try again.</span>` : nothing}
    <time>${clock(now())} <span class="muted">UTC${beside(" · ", local(now()))}</span></time>
  </header>`;
}

/** `group` is who should have answered, such as "the coordinator". */
export function staleness(group) {
  if (!isStale(state.overviewAt)) return nothing;
  const ageMs = Date.now() - state.overviewAt;
  const cause =
    state.health && !isStale(state.healthAt)
      ? `${state.health.node} answers, but ${group} cannot confirm what is current`
      : `No replica of ${group} answers`;
  return html`<div class="alarm stale" role="alert">
    <b class="word">STALE</b>
    <div><strong>${cause}.</strong>
      <p>What you see is from ${clock(now() - ageMs)} UTC, and a newer version may exist. Still trying.</p></div>
    <b class="kept">${duration(ageMs)} old</b>
  </div>`;
}

const loggedOut = (command) => html`<section class="card login">
  <h1><img src="icon.svg" alt="" />Tieline</h1>
  <h2>You are not logged in</h2>
  <p>A login ends when it expires, when you log out, or when the certificate behind it is revoked.
    To get a new link, run this where your organisation’s certificate is:</p>
  <pre>${command}</pre>
</section>`;
