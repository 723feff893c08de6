// The choice of a period, over a bar for each: how many ties are congested, or how much differs.

import { periodAt, touches } from "./detail.js";
import { axis, colour } from "./elements.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { now, state, update } from "./state.js";
import { beside, day, local, shortClock, when } from "./words.js";

export function periods({ shown, other, horizon, period }) {
  const weigh = other ? ({ mw }) => Math.abs(mw) || 0 : ({ congested }) => Number(congested);
  const counts = ({ tie }) => !state.area || touches(tie, state.area);
  const sizes = horizon.map((ties) => ties.filter(counts).reduce((sum, t) => sum + weigh(t), 0));
  return periodBars(shown, period, sizes, other ? "changed" : "congested");
}

export function periodBars(shown, period, sizes, look) {
  const tallest = Math.max(1, ...sizes);
  const current = periodAt(shown, now());
  const bar = (size, t) =>
    html`<div class="${t === period ? "chosen" : ""} ${t === current ? "current" : ""}">
      <i .style=${`height: ${(100 * size) / tallest}%`}></i>
      <span class=${t % (3 * tickEvery(shown.periods)) ? "minor" : ""}>${t % tickEvery(shown.periods) ? nothing : tick(shown, t)}</span>
    </div>`;
  return html`<div class="periods ${look}">
    <div class="when">
      <strong>${span(shown, period)} ${shown.startMs === null ? nothing : inZones(startOf(shown, period))}</strong>
      <span class="muted">${whereabouts(shown, period, current)}</span>
    </div>
    <div class="bars" .style=${`--periods: ${shown.periods}`}>
      ${sizes.map(bar)}
      <input type="range" aria-label="Period" max=${shown.periods - 1} .value=${String(period)}
        @input=${(event) => update({ period: event.target.valueAsNumber })} />
    </div>
  </div>`;
}

const inZones = (start) => html`<small class="muted">UTC${beside(" · ", local(start))}</small>`;

/** Each period with its name, for a choice in a dialog. */
export const periodChoices = (shown) =>
  Array.from({ length: shown.periods }, (_, t) => [
    t,
    shown.startMs === null ? `period ${t}` : when(startOf(shown, t), 0),
  ]);

/** A chart's axis of periods. */
export const periodAxis = (shown) =>
  axis({
    size: 22,
    space: 1,
    incrs: [2 * tickEvery(shown.periods)],
    values: (_, all) => all.map((t) => tick(shown, t)),
  });

/** Shades the chosen period in a chart. */
export const periodMark = (period) => (plot) => {
  const [from, to] = [period, period + 1].map((t) => plot.valToPos(t, "x", true));
  plot.ctx.fillStyle = colour("chosen");
  plot.ctx.fillRect(from, plot.bbox.top, to - from, plot.bbox.height);
};

export const startOf = (shown, period) => shown.startMs + period * shown.periodMs;

const tickEvery = (periods) => [1, 2, 3, 6, 12, 24].find((n) => periods / n <= 12) ?? 48;

function tick(shown, period) {
  if (shown.startMs === null) return String(period);
  const start = startOf(shown, period);
  return shortClock(start) === "00:00" ? day(start) : shortClock(start);
}

export function span(shown, period) {
  if (shown.startMs === null) return `Period ${period}`;
  return [period, period + 1].map((t) => shortClock(startOf(shown, t))).join("–");
}

function whereabouts(shown, period, current) {
  if (shown.startMs === null) return `of ${shown.periods}, each ${shown.periodMs / 60_000} min`;
  const back = html`<button class="link" @click=${() => update({ period: state.compared ? current : null })}>go to now</button>`;
  const within = current >= 0 && current < shown.periods;
  return html`${day(startOf(shown, period))} · ${period === current ? "now" : within ? back : `period ${period}`}`;
}
