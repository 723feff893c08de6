// Keeps the state up to date.

import { call } from "./api.js";
import { readChanges } from "./changes.js";
import { stamp } from "./clock.js";
import { readDetail } from "./detail.js";
import { firstContact, readHealth } from "./health.js";
import { readOutages } from "./outages.js";
import { readReadiness } from "./readiness.js";
import { failed, poll } from "./shell.js";
import { latestVersion, state, update, updates } from "./state.js";
import { readTrace } from "./trace.js";

/** For what changes seldom or is long. All the pages at a replica share its 20 reads a second. */
const SLOW_POLL_MS = 5000;

export async function startFeed() {
  poll(readHealth);
  await firstContact;
  poll(readOverview);
  poll(readChanges, SLOW_POLL_MS);
  poll(readOutages, SLOW_POLL_MS);
  poll(readReadiness);
  poll(readTrace, SLOW_POLL_MS);
  updates.addEventListener("change", readChosen);
}

/** A new version's number is shown together with its flows, never ahead of them. */
async function readOverview() {
  const overview = await call("GetOverview");
  const change = { overview, overviewAt: stamp() };
  const version = Number(overview.latestVersion ?? 0);
  if (!version || version !== latestVersion()) {
    const [latest, { runs = [] }] = await Promise.all([
      call("GetDetail", { version }),
      call("ListVersions", { before: version + 1 }),
    ]);
    if (latest && Number(latest.run?.version ?? 0) !== version) return; // The first has just come.
    if (version) readChanges().catch(failed);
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
