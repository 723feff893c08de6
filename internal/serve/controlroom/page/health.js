// Each replica group, as the coordinator's own connections see it.

import { call, meetReplica } from "./api.js";
import { isStale, now, setClock, stamp } from "./clock.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { obstacles, obstacleView } from "./readiness.js";
import { isSearching, matches } from "./search.js";
import { readHolder } from "./shell.js";
import { latestVersion, state, update } from "./state.js";
import { fullStores, storeWarnings } from "./stores.js";
import { briefVoteText, stands, voteText } from "./votes.js";
import { beside, count, duration, enumWord, few } from "./words.js";

const contact = Promise.withResolvers();
/** Nothing else is read until the holder and the time are known. */
export const firstContact = contact.promise;

export async function readHealth() {
  await readHolder();
  const health = await call("GetHealth");
  for (const replica of health.replicas) meetReplica(replica.pageUrl);
  setClock(health.now);
  update({ health, healthAt: stamp() });
  contact.resolve();
}

export const isSound = ({ state }) => /^STATE_(LEADING|FOLLOWING|ATTENDING)$/.test(state);
const isDisputed = ({ state }) => state === "STATE_CLOCK_DISPUTED";
/** With more areas than this, their list is folded. */
const MOST_NAMED = 15;
/** The coordinator learns the name of an area's replica only when that replica calls. */
const UNNAMED = "Another replica";

const isConnected = (state) => /^STATE_(NO_WORKER|FILES_UNCONFIRMED)$/.test(state);
const knownAreas = () => (isStale(state.healthAt) ? [] : (state.health?.areas ?? []));

/** The areas that are known to be unable to answer. */
export const awayAreas = () =>
  knownAreas()
    .filter((area) => area.state && !isSound(area))
    .map((area) => area.name);

/** An area that has yet to join is needed only by a run that keeps no period. */
const isNeeded = (name) =>
  !latestVersion() ||
  (state.latest?.areas.includes(name) ?? true) ||
  obstacles().some(({ area }) => area === name);

/** The areas whose gateways were restored, and refuse every run that would publish. */
export const restoredAreas = () =>
  knownAreas()
    .filter((area) => area.state === "STATE_FILES_UNCONFIRMED")
    .map((area) => area.name);

/** Why these areas cannot answer, in words that are true of them all. */
export function whyAway(names) {
  const lacksWorker = (area) => area.state === "STATE_NO_WORKER";
  const areas = knownAreas().filter((area) => names.includes(area.name));
  if (areas.every(lacksWorker)) return "without a worker";
  return areas.some((area) => isConnected(area.state)) ? "unable to answer" : "out of reach";
}

/** An area's operator is told of its own replicas, and of no others. */
const unheard = (area) =>
  (area.gateways ?? []).filter(({ heard }) => !heard).map(({ name = UNNAMED }) => name);
const isWeak = (area) =>
  Boolean(area.relayedBy || area.certificateExpiring || area.storeFilling) ||
  unheard(area).length > 0;

/** A sentence for each certificate or authority that has less than a month left. */
function expiryWarnings() {
  const { replicas, areas = [] } = state.health;
  const ofReplica = ({ holder, at, ofAuthority }) =>
    `The ${ofAuthority ? "authority" : "certificate"} of ${holder} expires on ${at.slice(0, 10)}`;
  const ofArea = ({ name }) => `A certificate of ${name} expires within 30 days`;
  const near = replicas.map(({ expiry }) => expiry).filter((expiry) => expiry?.near);
  const warned = areas.filter((area) => area.certificateExpiring);
  return [...new Set(near.map(ofReplica)), ...warned.map(ofArea)];
}

const warnings = () => [...expiryWarnings(), ...storeWarnings()];

/** How grave things are, and why in a few words. */
export function healthSummary() {
  if (!state.health || isStale(state.healthAt)) return { level: "unknown", text: "Health unknown" };
  const { epoch, replicas, areas = [] } = state.health;
  const down = replicas.filter((replica) => !isSound(replica)).map((replica) => replica.name);
  const [away, silent] = [awayAreas(), areas.flatMap(unheard)];
  const relayed = areas.filter((area) => area.relayedBy).map((area) => area.name);
  const disputed = replicas.filter(isDisputed).map((replica) => replica.name);
  const clocks = `The clock of ${few(disputed, 2)} is disputed`;
  if (!epoch && disputed.length) return { level: "bad", text: clocks };
  if (!epoch) return { level: "bad", text: "The coordinator has no leader" };
  const awayText = `${few(away, 1)} ${whyAway(away)}`;
  if (away.some(isNeeded)) return { level: "bad", text: awayText };
  const full = fullStores();
  if (full.length) return { level: "bad", text: `The store of ${few(full, 1)} is full` };
  const [obstacle] = obstacles();
  if (obstacle?.level === "bad")
    return { ...obstacle, text: obstacle.text + beside(": ", obstacle.area) };
  if (disputed.length) return { level: "weak", text: clocks };
  if (away.length) return { level: "weak", text: awayText };
  if (down.length) return { level: "weak", text: `${few(down, 2)} down` };
  if (silent.length) return { level: "weak", text: `${few(silent, 2)} not heard from` };
  if (relayed.length) return { level: "weak", text: `${few(relayed, 1)} reached through a relay` };
  if (obstacle) return obstacle;
  const [warning] = warnings();
  if (warning) return { level: "weak", text: warning };
  return { level: "good", text: `Coordinator and ${count(areas.length, "area")} in touch` };
}

export function health() {
  if (!state.health) return nothing;
  const { node, replicas, areas = [] } = state.health;
  const known = !isStale(state.healthAt);
  const away = awayAreas();
  return html`<section class="card health" aria-label="Health">
    <header><h3>Health</h3><span class="muted">${known ? `as ${node} sees it` : "unknown"}</span></header>
    <div class="scroll">
      ${replicaList(replicas, known)}
      ${replicas.filter((replica) => known && replica.trouble).map(replicaTroubleView)}
      ${areas.filter((area) => area.gateways).map((area) => gatewaysView(area, known))}
      ${state.holder?.area ? html`<p class="muted">Your plan is on your gateway’s own page: <code>tieline login --gateway</code></p>` : nothing}
      ${areas.filter((area) => away.includes(area.name)).map(troubleView)}
      ${obstacles()
        .filter(({ area }) => !away.includes(area))
        .map(obstacleView)}
      ${Object.entries(state.readiness?.unfitVotes ?? {}).map(([area, why]) => html`<p class="weak">Runs cannot go on without ${area}: ${why}</p>`)}
      ${knownAreas()
        .filter((area) => area.relayedBy)
        .map(relayView)}
      ${(known ? warnings() : []).map((warning) => html`<p class="weak">${warning}</p>`)}
      ${known ? votesView(areas) : nothing} ${areaList(areas, known)}
    </div>
  </section>`;
}

const doing = (replica) =>
  isSound(replica) && !state.health.epoch
    ? "without a leader"
    : enumWord(replica.state).replace("_", " ");

export const replicaList = (replicas, known) =>
  html`<ul class="replicas">${replicas.map((replica) => replicaView(replica, known))}</ul>`;

const replicaView = (replica, known) =>
  html`<li class="light ${known ? (isSound(replica) ? "good" : "weak") : "unknown"}"
    >${replica.name}<small>${known ? doing(replica) : "unknown"}</small></li>`;

const replicaTroubleView = ({ name, trouble }) =>
  html`<p class="refused"><b>${name}</b>: ${trouble}</p>`;

const gatewaysView = ({ name, gateways }, known) =>
  html`<ul class="replicas" aria-label="Replicas of ${name}">${gateways.map((gateway) => gatewayView(gateway, name, known))}</ul>`;

/** The area's own name is left out, or the part that tells the replicas apart would not fit. */
const gatewayView = ({ name = UNNAMED, heard }, area, known) =>
  html`<li class="light ${known ? (heard ? "good" : "weak") : "unknown"}"
    >${name.replace(`${area}-`, "")}<small>${known ? (heard ? "in touch" : "not heard from") : "unknown"}</small></li>`;

const relayView = ({ name, relayedBy }) =>
  html`<p class="weak"><b>${name}</b> reaches the leader through ${relayedBy}</p>`;

/** The votes that runs rest on, or soon may, and then the least that all the others last. */
function votesView(areas) {
  const version = latestVersion();
  const restsOnVote = (area) => area.absent || (area.standingVote && area.state && !isSound(area));
  const needed = ({ name, absent, standingVote }) =>
    html`<p class="weak"><b>${name}</b>${absent ? ` is absent from version ${version}.` : ":"}
      ${standingVote ? `Its standing vote ${voteText(standingVote, version)}.` : nothing}</p>`;
  const others = areas
    .filter((area) => !restsOnVote(area))
    .map((area) => area.standingVote)
    .filter((vote) => stands(vote, version));
  const least = {
    lastVersion: Math.min(...others.map((vote) => Number(vote.lastVersion))),
    until: others.map((vote) => vote.until).sort()[0],
  };
  const tally = html`<p class="muted">${others.length} areas have a standing vote in reserve, which at the least ${voteText(least, version)}.</p>`;
  return [areas.filter(restsOnVote).map(needed), others.length > 1 ? tally : nothing];
}

function levelOf(area, known) {
  if (!known || !area.state) return "unknown";
  if (!isSound(area) || area.storeFull) return "bad";
  if (obstacles().some((each) => each.level === "bad" && each.area === area.name)) return "bad";
  return isWeak(area) ? "weak" : "good";
}

function areaList(areas, known) {
  const found = areas.filter(({ name }) => matches(name));
  const list = html`<ul class="areas">${found.map((area) => areaView(area, known))}</ul>`;
  const well = areas.filter((area) => levelOf(area, known) === "good").length;
  return found.length <= MOST_NAMED || isSearching()
    ? list
    : html`<details><summary>${known ? `${well} of ${areas.length} areas are well` : "All areas"}</summary>${list}</details>`;
}

function areaView(area, known) {
  const { name, replica, standingVote } = area;
  const level = levelOf(area, known);
  const vote =
    known &&
    standingVote &&
    html`<small>vote ${briefVoteText(standingVote, latestVersion())}</small>`;
  return html`<li class="light ${level}" title=${level === "good" && replica ? `${name}: led by ${replica}` : name}>${name}${vote || nothing}</li>`;
}

const TROUBLES = {
  STATE_SILENT: "is connected but silent",
  STATE_NO_WORKER: "has no worker, and can answer no task",
  STATE_FILES_UNCONFIRMED: "was restored, and waits for its operator to load or confirm its files",
  STATE_AHEAD: "remembers more than the coordinator, which must be restored",
};

function troubleView({ name, state, lastHeard, mismatch }) {
  if (mismatch) return html`<p class="refused">${mismatch}</p>`;
  const how = TROUBLES[state] ?? "is not connected";
  const quiet = lastHeard && !isConnected(state);
  const since = quiet ? `, last heard ${duration(now() - Date.parse(lastHeard))} ago` : "";
  return html`<p class="refused"><b>${name}</b> ${how}${since}</p>`;
}
