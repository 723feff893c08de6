// Keeps the state up to date.

import { call, describeLogin, LoginEnded, meetReplica } from "./api.js";
import { readDetail } from "./detail.js";
import { changes, latestVersion, state, update } from "./state.js";

const POLL_MS = 1000;

export function startFeed() {
  poll(readOverview);
  poll(readHealth);
  changes.addEventListener("change", readChosen);
}

async function poll(read) {
  while (state.holder !== null) {
    await read().catch(failed);
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}

/** Any other failure shows as stale data, and the next poll tries again. */
function failed(error) {
  if (error instanceof LoginEnded) update({ holder: null });
}

async function readHealth() {
  if (!state.holder) update({ holder: await describeLogin() });
  const health = await call("GetHealth");
  for (const replica of health.replicas) meetReplica(replica.pageUrl);
  update({ health, healthAt: Date.now() });
}

/** A new version's number is shown together with its flows, never ahead of them. */
async function readOverview() {
  const overview = await call("GetOverview");
  const change = { overview, overviewAt: Date.now() };
  const version = Number(overview.latestVersion ?? 0);
  if (!version || version !== latestVersion()) {
    const [latest, { runs = [] }] = await Promise.all([
      call("GetDetail", { version }),
      call("ListVersions", { before: version + 1 }),
    ]);
    if (latest && Number(latest.run?.version ?? 0) !== version) return; // The first has just come.
    change.latest = latest ? readDetail(latest) : state.latest;
    change.versions = joinVersions(runs, state.versions);
  }
  for (const [name, detail] of state.details) {
    if (!chosen().includes(name)) state.details.delete(name);
    else if (detail?.open) await fetchDetail(name);
  }
  update(change);
}

/** Keeps the older versions too, unless some are missing in between. */
function joinVersions(newest, known) {
  const overlap = known.findIndex((run) => run.version === newest.at(-1)?.version);
  return overlap < 0 ? newest : [...newest, ...known.slice(overlap + 1, overlap + 200)];
}

export async function readOlderVersions() {
  const before = state.versions.at(-1).version;
  const older = await call("ListVersions", { before }).catch(failed);
  if (older?.runs && before === state.versions.at(-1).version) {
    update({ versions: [...state.versions, ...older.runs] });
  }
}

const chosen = () => [state.shown, state.compared, state.inspected].filter(Boolean);
const fetching = new Set();

function readChosen() {
  for (const name of chosen()) {
    if (state.holder && !state.details.has(name) && !fetching.has(name)) {
      fetching.add(name);
      fetchDetail(name)
        .then(() => update(), failed)
        .finally(() => fetching.delete(name));
    }
  }
}

async function fetchDetail(name) {
  const [kind, id] = name.split("/");
  const found = await call("GetDetail", { [kind]: id });
  state.details.set(name, found && readDetail(found));
}
