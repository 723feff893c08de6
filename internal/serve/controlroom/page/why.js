// Why an area's plan is as it is in one period. A worker has worked it all out, as `tieline explain` does.

import { answerTo, comparedVersion, dispatchOf, plannerOf } from "./area-feed.js";
import { reachedIn } from "./bulletin.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { matches } from "./search.js";
import { state } from "./state.js";
import { table } from "./table.js";
import { beside, price, sentence, signed, whole } from "./words.js";

const MARGINAL = {
  reserve: "gives up reserve",
  renewable: "curtailed",
  store: "store",
  component: "store, link or budget",
  shedding: "load is shed",
};

/** Why an answer is not there. */
export function pending({ failure, working }) {
  if (failure) return `This cannot be worked out. ${sentence(failure)}`;
  if (working) return "Working it out…";
  return state.status && !state.status.workers ? "This needs a worker." : "Waiting for a worker…";
}

export const ownAnswer = (plan) => answerTo(dispatchOf(plan.version, comparedVersion()));

const named = (name, remark) => html`${name} <span class="muted">${remark}</span>`;

/** A period's facts are those of the version that last planned it. */
function asPlanned(plan, shown) {
  const { version, period, unread } = plannerOf(plan, shown);
  const lost = { failure: "the version that planned this period is no longer kept." };
  const earlier = version ? answerTo(dispatchOf(version)) : unread ? { working: true } : lost;
  const answer = version === plan.version ? ownAnswer(plan) : earlier;
  return { version, answer, facts: answer.found?.periods[period] };
}

export function whyView(plan, shown) {
  if (plan.unscheduled.includes(shown))
    return html`<section class="card empty why" aria-label="Why">Nothing was scheduled in this period, since no version was in force.</section>`;
  const { version, answer, facts } = asPlanned(plan, shown);
  if (!facts)
    return html`<section class="card empty why" aria-label="Why">${pending(answer)}</section>`;
  const shared = reachedIn(plan.version, shown);
  return html`<section class="card why" aria-label="Why">
    <p class="note">${facts.price === null ? nothing : headline(facts)}
      <span class="muted">${version === plan.version ? "" : `This period was last planned by version ${version}.`}
      ${facts.notes.join(" ")} ${plan.ties.length ? sharedNote(shared) : nothing}</span></p>
    <div>${facts.price === null ? nothing : marginalTable(facts)} ${bindingTable(facts, shared?.reached)}
      ${answer.found.buses.length ? busTable(answer.found.buses, facts) : nothing}</div>
  </section>`;
}

const headline = (facts) =>
  html`One more MWh of demand would cost <b class="price">${price(facts.price)}</b>, and a MW of
    reserve for an hour <b class="price">${price(facts.reserve_price)}</b>.`;

const marginalTable = ({ marginal }) =>
  table(
    "Marginal units",
    ["Marginal units", "Bus", "MW", "Cost"],
    marginal.filter(({ name, bus }) => matches(name, bus)),
    ({ name, kind, bus, mw, cost }) => [named(name, MARGINAL[kind]), bus, whole(mw), price(cost)],
  );

const whereabouts = ({ kind, from_bus, to_bus, after_loss_of }) =>
  (from_bus ? `${from_bus} → ${to_bus}` : kind) + beside(", after the loss of ", after_loss_of);

const sharedNote = (shared) =>
  shared
    ? beside(
        "Shared limits that may hold your ties, but weigh others’ too and so are hidden: ",
        shared.hidden,
        ".",
      )
    : "The coordinator has not said whether a shared limit holds your ties.";

const asBinding = ({ limit, limitMw = 0, shadowPerMwh = 0 }) => ({
  name: limit,
  kind: "shared",
  limit_mw: limitMw,
  shadow_price: Number(shadowPerMwh),
});

const bindingTable = ({ binding }, shared = []) =>
  table(
    "Binding limits",
    ["Binding limits", "Limit", "Shadow price"],
    [...binding, ...shared.map(asBinding)].filter((limit) =>
      matches(limit.name, whereabouts(limit)),
    ),
    (limit) => [
      named(limit.name, whereabouts(limit)),
      whole(limit.limit_mw),
      price(limit.shadow_price),
    ],
    "None is known inside your area.",
  );

function busTable(buses, facts) {
  const rows = buses.map((bus, i) => ({ bus, perMwh: facts.bus_prices[i] }));
  const distance = ({ perMwh }) => Math.abs(perMwh - facts.price);
  return table(
    "Bus prices",
    ["Buses, extremes first", "Price"],
    rows.filter(({ bus }) => matches(bus)).sort((a, b) => distance(b) - distance(a)),
    ({ bus, perMwh }) => [bus, price(perMwh)],
  );
}

/** Flows, limits and prices need no worker. */
export function tieTable(plan, t) {
  const explained = ownAnswer(plan).found?.periods[t].ties;
  const planned = asPlanned(plan, t).facts?.ties;
  const cells = (tie) => {
    const { held_by } = planned?.find((each) => each.tie === tie.name) ?? {};
    const { congestion_income } = explained?.find((each) => each.tie === tie.name) ?? {};
    return [
      named(tie.name, beside("with ", tie.neighbour)),
      whole(tie.exportMw[t]),
      whole(tie.limitMw(t)),
      html`<b class="caution">${held_by}</b>`,
      ...tie.prices(t).map(price),
      whole(congestion_income),
    ];
  };
  return table(
    "Ties",
    ["Ties", "Export MW", "Limit", "Held by", "Your price", "Theirs", "Congestion income"],
    plan.ties.filter(({ name, neighbour }) => matches(name, neighbour)),
    cells,
  );
}

export function changeTable(plan, t) {
  const [answer, other] = [ownAnswer(plan), comparedVersion()];
  if (!other) return nothing;
  const changes = answer.found?.periods[t].changes;
  const otherwise = changes
    ? "Nothing has changed."
    : `Your area has no plan for this period in version ${other}.`;
  return table(
    "Changes",
    [`Changes from version ${other}`, "Was", "Is", "Change"],
    changes?.filter(({ name, kind }) => matches(name, kind)) ?? [],
    changeCells,
    answer.found ? otherwise : pending(answer),
  );
}

function changeCells({ kind, name, before, after, note }) {
  if (kind === "outage") {
    return [html`${name} <b class="refused">${after ? "out of service" : "back in service"}</b>`];
  }
  const [format, difference] = kind === "price" ? [price, price] : [whole, signed];
  const plus = kind === "price" && after > before ? "+" : "";
  const change = html`<b class="changed">${plus}${difference(after - before)}</b>`;
  return [named(name, note ?? kind), format(before), format(after), change];
}
