// The stores that are filling, full or damaged. An area says only whether its own is filling or full.

import { isStale } from "./clock.js";
import { state } from "./state.js";

const MIB = 2 ** 20;

const known = () => (isStale(state.healthAt) ? {} : (state.health ?? {}));
const ownStores = () => (known().replicas ?? []).filter(({ store }) => store);

/** The groups in which no run can start. */
export function fullStores() {
  const own = ownStores().some(({ store }) => store.full) ? ["the coordinator"] : [];
  const areas = (known().areas ?? []).filter((area) => area.storeFull);
  return [...own, ...areas.map((area) => area.name)];
}

/** A sentence for each store that needs attention, but still takes runs. */
export function storeWarnings() {
  const own = ownStores().find(({ store }) => store.filling && !store.full);
  const areas = (known().areas ?? []).filter((area) => area.storeFilling && !area.storeFull);
  const damaged = ownStores().filter(({ store }) => store.damage);
  const unarchived = ownStores().filter(({ store }) => store.archiveTrouble);
  return [
    ...damaged.map(({ name }) => `The disk of ${name} is damaged`),
    ...unarchived.map(({ name }) => `The archive needs attention at ${name}`),
    ...(own ? [filling(own.store)] : []),
    ...areas.map(({ name }) => `The store of ${name} is filling`),
  ];
}

function filling({ usedBytes, quotaBytes, daysLeft }) {
  if (daysLeft) return `The coordinator's store will be full in about ${Math.round(daysLeft)} days`;
  const share = Math.round((100 * usedBytes) / quotaBytes);
  return `The coordinator's store has used ${share}% of its ${Math.round(quotaBytes / MIB)} MiB`;
}
