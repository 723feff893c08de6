// The choice of a period, over a bar for each: how many ties are congested, or how much differs.

import { periodAt, touches } from "./detail.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { now, state, update } from "./state.js";
import { day, shortClock } from "./words.js";

export function periods({ shown, other, horizon, period }) {
  const weigh = other ? ({ mw }) => Math.abs(mw) || 0 : ({ congested }) => Number(congested);
  const counts = ({ tie }) => !state.area || touches(tie, state.area);
  const sizes = horizon.map((ties) => ties.filter(counts).reduce((sum, t) => sum + weigh(t), 0));
  const tallest = Math.max(1, ...sizes);
  const current = periodAt(shown, now());
  const bar = (size, t) =>
    html`<div class="${t === period ? "chosen" : ""} ${t === current ? "current" : ""}">
      <i .style=${`height: ${(100 * size) / tallest}%`}></i>
      <span>${t % tickEvery(shown.periods) ? nothing : tick(shown, t)}</span>
    </div>`;
  return html`<div class="periods ${other ? "changed" : "congested"}">
    <div class="when">
      <strong>${span(shown, period)}</strong>
      <span class="muted">${whereabouts(shown, period, current)}</span>
    </div>
    <div class="bars" .style=${`--periods: ${shown.periods}`}>
      ${sizes.map(bar)}
      <input type="range" aria-label="Period" max=${shown.periods - 1} .value=${String(period)}
        @input=${(event) => update({ period: event.target.valueAsNumber })} />
    </div>
  </div>`;
}

const startOf = (shown, period) => shown.startMs + period * shown.periodMs;

export const tickEvery = (periods) => [1, 2, 3, 6, 12, 24].find((n) => periods / n <= 12) ?? 48;

export function tick(shown, period) {
  if (shown.startMs === null) return String(period);
  const start = startOf(shown, period);
  return shortClock(start) === "00:00" ? day(start) : shortClock(start);
}

function span(shown, period) {
  if (shown.startMs === null) return `Period ${period}`;
  return [period, period + 1].map((t) => shortClock(startOf(shown, t))).join("–");
}

function whereabouts(shown, period, current) {
  if (shown.startMs === null) return `of ${shown.periods}, each ${shown.periodMs / 60_000} min`;
  const back = html`<button class="link" @click=${() => update({ period: state.compared ? current : null })}>go to now</button>`;
  const within = current >= 0 && current < shown.periods;
  return html`${day(startOf(shown, period))} · ${period === current ? "now" : within ? back : `period ${period}`}`;
}
