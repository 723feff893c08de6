// The choice of a period, over a bar for each: how many ties are congested, or how much differs.

import { now } from "./clock.js";
import { periodAt, touches } from "./detail.js";
import { axis, colour, remembering } from "./elements.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { state, update } from "./state.js";
import { beside, day, local, moment, shortClock, weekday, when } from "./words.js";

export function periods({ shown, other, horizon, period }) {
  const weigh = other ? ({ mw }) => Math.abs(mw) || 0 : ({ congested }) => Number(congested);
  const counts = ({ tie }) => !state.area || touches(tie, state.area);
  const sizes = horizon.map((ties) => ties.filter(counts).reduce((sum, t) => sum + weigh(t), 0));
  return periodBars(shown, period, sizes, other ? "changed" : "congested");
}

export const FOLLOW_THE_CLOCK = { instantMs: null, period: null };

export const choiceOf = (shown, period) =>
  shown.startMs === null ? { period } : { instantMs: startOf(shown, period) };

/** The period that the viewer has chosen, which may lie outside this horizon, or null. */
const asked = (shown) =>
  shown.startMs === null
    ? state.period
    : state.instantMs === null
      ? null
      : periodAt(shown, state.instantMs);

/** The period to show: the chosen one, or else the usual one, or the nearest that the horizon has. */
export const shownPeriod = (shown, usual = periodAt(shown, now())) =>
  Math.min(shown.periods - 1, Math.max(0, asked(shown) ?? usual ?? shown.fromPeriod));

export function periodBars(shown, period, sizes, look) {
  const tallest = Math.max(1, ...sizes);
  const current = periodAt(shown, now());
  const bar = (size, t) =>
    html`<div class="${t === period ? "chosen" : ""} ${t === current ? "current" : ""}">
      <i .style=${`height: ${(100 * size) / tallest}%`}></i>
      <span class=${t % (2 * tickEvery(shown.periods)) ? "minor" : ""}>${t % tickEvery(shown.periods) ? nothing : tick(shown, t)}</span>
    </div>`;
  return html`<div class="periods ${look}">
    <div class="when">
      <strong>${span(shown, period)} ${shown.startMs === null ? nothing : html`<small class="muted">UTC</small>`}</strong>
      <span class="muted">${whereabouts(shown, period, current)}</span>
    </div>
    <div class="bars" .style=${`--periods: ${shown.periods}`}>
      ${sizes.map(bar)}
      <input type="range" aria-label="Period" max=${shown.periods - 1} .value=${String(period)}
        @input=${(event) => update(choiceOf(shown, event.target.valueAsNumber))} />
    </div>
    ${goTo(shown)}
  </div>`;
}

const goTo = remembering((shown) => {
  const choose = ({ target }) => {
    update(choiceOf(shown, Number(target.value)));
    target.value = "";
  };
  return html`<select aria-label="Go to" @change=${choose}>
    <option value="" hidden>Go to…</option>
    ${periodChoices(shown).map(([t, name]) => html`<option value=${t}>${name}</option>`)}
  </select>`;
});

/** Each period with its name, for a choice in a dialog. */
export const periodChoices = (shown) =>
  Array.from({ length: shown.periods }, (_, t) => [
    t,
    shown.startMs === null ? `period ${t}` : when(startOf(shown, t)),
  ]);

/** A chart's axis of periods. */
export const periodAxis = (shown) =>
  axis({
    size: 22,
    space: shown.startMs === null ? 30 : 64,
    incrs: [1, 2, 3, 4, 6, 12].map((n) => n * tickEvery(shown.periods)),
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

export function tick(shown, period) {
  if (shown.startMs === null) return String(period);
  const start = startOf(shown, period);
  return `${weekday(start)} ${shortClock(start)}`;
}

/** Such as "Fri 8 Jan 18:00–19:00". An end on another day has that day too, unless it is the next midnight. */
export function span(shown, first, last = first) {
  if (shown.startMs === null) return first < last ? `Periods ${first}–${last}` : `Period ${first}`;
  const [from, until] = [startOf(shown, first), startOf(shown, last + 1)];
  if (day(from) !== day(until - 1)) return `${moment(from)} – ${moment(until)}`;
  return `${moment(from)}–${shortClock(until).replace(/^00:00$/, "24:00")}`;
}

/** Some periods, in order, as the first few spans of consecutive ones. It is for the middle of a sentence. */
export function stretches(shown, periods, most = 2) {
  const firsts = periods.filter((t, i) => periods[i - 1] !== t - 1);
  const lasts = periods.filter((t, i) => periods[i + 1] !== t + 1);
  const spans = firsts.slice(0, most).map((first, i) => span(shown, first, lasts[i]));
  const named = spans.map((text) => (shown.startMs === null ? text.toLowerCase() : `${text} UTC`));
  const rest = firsts.length > most ? ["later"] : [];
  return new Intl.ListFormat("en-GB").format([...named, ...rest]);
}

function whereabouts(shown, period, current) {
  if (shown.startMs === null) return `of ${shown.periods}, each ${shown.periodMs / 60_000} min`;
  const toNow = () => update(state.compared ? choiceOf(shown, current) : FOLLOW_THE_CLOCK);
  const back = html`<button class="link" @click=${toNow}>go to now</button>`;
  const within = current >= 0 && current < shown.periods;
  const standing = period === current ? "now" : period < current ? "past" : "ahead";
  const missing = html`<b class="caution">${moment(state.instantMs)} is not in this schedule</b><br />`;
  return html`${(asked(shown) ?? period) === period ? nothing : missing}
    ${beside("", local(startOf(shown, period)), " · ")}${standing}${within && period !== current ? [" · ", back] : nothing}`;
}
