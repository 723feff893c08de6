// What an area's plan means over the whole horizon: its gain, its shortages, its outages and its standing vote.

import { answerTo, gainOf, lastVersion, wantsGain } from "./area-feed.js";
import { bulletinOf } from "./bulletin.js";
import { livePeriods } from "./changes.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { span, stretches } from "./periods.js";
import { shortageText } from "./plan.js";
import { state, update } from "./state.js";
import { stands, voteText } from "./votes.js";
import { pending } from "./why.js";
import { sentence, whole } from "./words.js";

const card = (title, remark, body) => html`<section class="card facts" aria-label=${title}>
  <header><h3>${title}</h3><span class="muted">${remark}</span></header>
  <div class="scroll">${body}</div>
</section>`;

const NO_GAIN = {
  impossible: "Your area cannot go alone, so there is no gain to calculate.",
  unknown: "No plan for going alone was found, though one may exist.",
};

export function gain(plan) {
  const answer = answerTo(gainOf(plan.version));
  const ask = html`<button @click=${() => update({ gainWanted: plan.version })}>Have your solver plan without the ties</button>`;
  const waiting = html`<p class="muted">${wantsGain(plan) ? pending(answer) : ask}</p>`;
  return card(
    "Gain",
    span(plan, plan.fromPeriod, plan.periods - 1),
    answer.found ? account(answer.found) : waiting,
  );
}

function account({ cost, income, trades, alone, gain, least_gain }) {
  const congestion = trades.reduce((sum, each) => sum + (each.congestion_income ?? Number.NaN), 0);
  const line = (name, money) => html`<dt>${name}</dt><dd>${whole(money)}</dd>`;
  return html`<dl class="account">
      ${line("Cost of the plan", cost)} ${line("Income at the border prices", income)}
      ${line(html`<small>of which from congestion</small>`, congestion / 2)}
      ${line("Cost of going alone", alone.cost)} ${alone.finding === "unknown" ? line("Gain from trading, at least", Math.floor(least_gain ?? Number.NaN)) : line("Gain from trading", gain)}
    </dl>
    ${alone.finding in NO_GAIN ? html`<p>${NO_GAIN[alone.finding]}</p>` : nothing}`;
}

export function shortages(plan) {
  const live = livePeriods(plan);
  const past = [...Array(plan.periods - live.length).keys()];
  const line = (name, seriesMw) => {
    const earlier = shortageText(plan, seriesMw, past, 3);
    const none = seriesMw.some(Number.isNaN) ? "not known" : earlier ? "none ahead" : "none";
    return html`<p><span class="muted">${name}:</span> ${shortageText(plan, seriesMw, live, 6) || none}
      ${earlier ? html`<br /><span class="muted">Earlier: ${earlier}</span>` : nothing}</p>`;
  };
  return card("Shortages", "", [
    line("Load shed", plan.shedMw),
    line("Reserve lacking", plan.reserveShortMw),
    plan.overloadMw.some(Boolean) ? line("Lines overloaded", plan.overloadMw) : nothing,
  ]);
}

/** The periods in which each of the area's ties is closed both ways, by today's limits. */
function closedTies(latest) {
  const changed = bulletinOf(latest.version).changedTies ?? [];
  return latest.briefedTies.map((briefed) => {
    const tie = changed.find(({ name }) => name === briefed.name) ?? briefed;
    const isClosed = (t) => tie.limitMw?.[t] === 0 && tie.reverseLimitMw?.[t] === 0;
    return [tie.name, livePeriods(latest).filter((t) => t >= latest.fromPeriod && isClosed(t))];
  });
}

/** Those of the files in force and of the area's ties, on the latest plan's horizon. */
export function outages(latest, listed) {
  const ofUnit = ({ unit, fromPeriod = 0, untilPeriod }) => [
    unit,
    Array.from({ length: untilPeriod - fromPeriod }, (_, k) => fromPeriod + k),
  ];
  const line = ([name, periods]) =>
    html`<p><b>${name}</b> ${stretches(latest, periods)}${periods.at(-1) + 1 < latest.periods ? "" : ", or longer"}</p>`;
  const all = [...closedTies(latest), ...(listed || []).map(ofUnit)].filter(
    ([, periods]) => periods.length,
  );
  const remark = all.length ? "in the latest horizon" : "none in the latest horizon";
  return card("Outages", listed ? remark : "not known", all.map(line));
}

export function standingVote() {
  const vote = state.status?.standingVotes?.[0];
  if (!vote || !state.schedule) return nothing;
  const stale =
    state.cutOff && stands(vote, lastVersion())
      ? ` That counts from version ${lastVersion()}.`
      : "";
  return card("Standing vote", `given with version ${vote.version}`, [
    html`<p class=${stands(vote, lastVersion()) ? "" : "refused"}>It ${voteText(vote, lastVersion())}.${stale}</p>`,
    vote.trouble ? html`<p class="caution">${sentence(vote.trouble)}</p>` : nothing,
    vote.replanning
      ? html`<p class="caution">Your files have changed, and the plan is being made again at the same flows.</p>`
      : nothing,
  ]);
}
