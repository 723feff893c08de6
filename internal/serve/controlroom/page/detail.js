// A version or a what-if as the page reckons with it. Nothing here touches the document.

/** The flows of a settled run lie a little inside a limit that binds. `explain` has the same rule. */
const CONGESTED_LOADING = 0.99;
/** The two ends of a tie may differ by this much, so less is no flow and no change. */
export const TOLERANCE_MW = 0.5;

/** A series with NaN in the periods that passed with no version in force. */
export const scheduled = (mw, unscheduled) =>
  unscheduled ? mw.map((each, t) => (unscheduled.includes(t) ? Number.NaN : each)) : mw;

/** Reads a GetDetailResponse. Protobuf's JSON leaves out zeros, and writes NaN as a string. */
export function readDetail({ run, grid, flows = [], prices = [], physicalFlows = [] }) {
  const flowsByTie = new Map(flows.map((flow) => [flow.tie, scheduled(flow.mw, run?.unscheduled)]));
  const physicalByTie = new Map(physicalFlows.map((flow) => [flow.tie, flow.mw.map(Number)]));
  const pricesByTie = new Map(prices.map((price) => [price.tie, price]));
  const shadowPrices = new Map(run?.shadowPrices?.map(({ limit, perMwh }) => [limit, perMwh]));
  return {
    run,
    open: Boolean(run?.id && !run.outcome),
    areas: grid?.areas ?? [],
    periods: grid?.periods ?? 0,
    periodMs: (grid?.periodMinutes ?? 0) * 60_000,
    gateClosureMs: (grid?.gateClosureMinutes ?? 0) * 60_000,
    startMs: grid?.start ? Date.parse(grid.start) : null,
    fromPeriod: run?.request?.fromPeriod ?? 0,
    ties: (grid?.ties ?? []).map((tie) => ({
      ...tie,
      // An area is shown its own ties only.
      hidden: Boolean(run) && !flowsByTie.has(tie.name),
      flowMw: flowsByTie.get(tie.name) ?? [],
      physicalMw: physicalByTie.get(tie.name) ?? [],
      ...readPrices(pricesByTie.get(tie.name) ?? {}),
    })),
    limits: (grid?.limits ?? []).map((limit) => ({
      ...limit,
      perMwh: shadowPrices.get(limit.name)?.map(Number) ?? [],
    })),
  };
}

const readPrices = ({ perMwh = [], spreadPerMwh = [], fromPerMwh, toPerMwh, agreed = [] }) => ({
  price: perMwh.map(Number),
  spread: spreadPerMwh.map(Number),
  // A version that was stored without end prices has only the two series above.
  endPrices: fromPerMwh && [fromPerMwh.map(Number), toPerMwh.map(Number)],
  agreed,
});

export const hasEndPrices = ({ ties }) => ties.some((tie) => tie.endPrices);

/** The period that holds a time, which may lie outside the horizon. Null without times. */
export const periodAt = (detail, ms) =>
  detail.startMs === null ? null : Math.floor((ms - detail.startMs) / detail.periodMs);

/** The first period that has yet to end. Without times, that is the first that the run planned. */
export const firstLivePeriod = (detail, ms) =>
  Math.max(0, periodAt(detail, ms) ?? detail.fromPeriod);

/** The other's period for the same time. Horizons roll, so its number may differ. */
export function matchingPeriod(shown, other, period) {
  const timed = shown.startMs !== null && other.startMs !== null;
  return timed ? period + Math.round((shown.startMs - other.startMs) / shown.periodMs) : period;
}

/**
 * Every tie of either schedule in one period. `mw` is what to draw: the flow or, against another
 * schedule, its change. It is NaN where there is none.
 */
export function tiesIn(shown, other, period) {
  const mine = new Map(shown.ties.map((tie) => [tie.name, tie]));
  const theirs = new Map(other?.ties.map((tie) => [tie.name, tie]));
  return [...new Map([...theirs, ...mine]).values()].map((tie) => {
    const now = standing(shown, mine.get(tie.name), period);
    if (!other) return { tie, ...now, mw: now.flowMw };
    const earlier = theirs.get(tie.name);
    const stood = standing(other, earlier, matchingPeriod(shown, other, period));
    const was = earlier && endsSwapped(earlier, tie) ? reversed(stood) : stood;
    return { tie, ...now, was, mw: now.flowMw - was.flowMw };
  });
}

const endsSwapped = (one, other) =>
  one.fromArea !== other.fromArea &&
  (one.fromArea === other.toArea || one.toArea === other.fromArea);

const reversed = (stood) => ({
  ...stood,
  flowMw: -stood.flowMw,
  physicalMw: -stood.physicalMw,
  prices: stood.prices.toReversed(),
  spread: -stood.spread,
});

function standing(detail, tie, period) {
  if (!tie) {
    const flowMw = period >= 0 && period < detail.periods ? 0 : Number.NaN;
    return { flowMw, prices: [], limitMw: 0, loading: 0, congested: false, out: true };
  }
  const flowMw = tie.flowMw[period] ?? Number.NaN;
  const [forwardMw, reverseMw] = limitsOf(detail, tie, period);
  const limitMw = limitOf(detail, tie, period);
  const out = forwardMw === 0 && reverseMw === 0;
  const reachedMw = Math.min(CONGESTED_LOADING * limitMw, limitMw - TOLERANCE_MW);
  const congested = !out && Math.abs(flowMw) >= reachedMw;
  const loading = limitMw <= 0 ? Number(congested) : Math.abs(flowMw) / limitMw;
  const physicalMw = tie.physicalMw[period];
  return { flowMw, physicalMw, ...pricesOf(tie, period), limitMw, loading, congested, out };
}

/** The limit in the flow's direction. A tie that is idle and closed one way is at that limit. */
export function limitOf(detail, tie, period) {
  const [mw, [forwardMw, reverseMw]] = [tie.flowMw[period], limitsOf(detail, tie, period)];
  if (Math.abs(mw) <= TOLERANCE_MW && Math.min(forwardMw, reverseMw) === 0) return 0;
  return mw < 0 ? reverseMw : forwardMw;
}

/** A run ignores its limits in the periods that it keeps. If they exclude the flow, they came later. */
function limitsOf({ fromPeriod }, tie, period) {
  const [forwardMw, reverseMw] = [tie.limitMw[period], tie.reverseLimitMw[period]];
  const excessMw = Math.max(tie.flowMw[period] - forwardMw, -tie.flowMw[period] - reverseMw);
  const cameLater = period < fromPeriod && excessMw > TOLERANCE_MW;
  return cameLater ? [Number.NaN, Number.NaN] : [forwardMw, reverseMw];
}

/** The stored figures as they are. `prices` are those in `fromArea` and in `toArea`, or else the one between them. */
function pricesOf({ endPrices, price, spread, agreed }, t) {
  const prices = endPrices?.map((series) => series[t]) ?? [price[t]];
  const known = prices.some(Number.isFinite);
  return { prices: known ? prices : [], middle: price[t], spread: spread[t], agreed: agreed[t] };
}

/** Parallel ties as one: their net flow, under the name and prices of the one that carries most. */
export function acrossBorder(parallel) {
  const main = parallel.reduce((a, b) => (Math.abs(b.flowMw) > Math.abs(a.flowMw) ? b : a));
  const net = (read) => netExportMw(main.tie.fromArea, parallel, read);
  const working = parallel.filter((each) => !each.out);
  const breach = parallel.find((each) => each.breach)?.breach;
  const alike = parallel.filter((each) => each.breach === breach).length;
  return {
    ...main,
    mw: net(({ mw }) => mw),
    flowMw: net(({ flowMw }) => flowMw),
    was: main.was && { flowMw: net(({ was }) => was.flowMw) },
    congested: working.length > 0 && working.every((each) => each.congested),
    out: working.length === 0,
    breach,
    share: alike < parallel.length ? `${alike} of ${parallel.length} ` : "",
  };
}

/** An area's net export, or by default what is drawn of it. */
export function netExportMw(area, ties, read = ({ mw }) => mw) {
  const sign = ({ fromArea, toArea }) => (fromArea === area) - (toArea === area);
  return ties.reduce((sum, each) => (sign(each.tie) ? sum + sign(each.tie) * read(each) : sum), 0);
}

/** A shared limit's series is one number, or one for each period. */
const at = (series, t) => series[series.length > 1 ? t : 0];

/**
 * {mw, limitMw} of a shared limit in one period. `mw` is NaN if it depends on a tie that the viewer is not shown, and
 * `limitMw` is infinite if the limit has been removed.
 */
export function sharedIn({ ties }, { ties: onTies = [], netExports = [], limitMw }, t) {
  const [byTie, byArea] = [onTies, netExports].map(
    (weights) => new Map(weights.map(({ name, series }) => [name, at(series, t)])),
  );
  const mw = ties.reduce((sum, { name, fromArea, toArea, flowMw }) => {
    const weight = (byTie.get(name) ?? 0) + (byArea.get(fromArea) ?? 0) - (byArea.get(toArea) ?? 0);
    return weight ? sum + weight * flowMw[t] : sum;
  }, 0);
  return { mw, limitMw: limitMw ? Number(at(limitMw, t)) : Number.POSITIVE_INFINITY };
}

export const touches = (tie, area) => tie.fromArea === area || tie.toArea === area;

/** The way that a tie is read: 1 or -1, along its flow or else along the one that it had. */
export const signOf = ({ flowMw, was }) =>
  (Math.abs(flowMw) >= TOLERANCE_MW ? flowMw : was?.flowMw) < 0 ? -1 : 1;

/** A pair that belongs to `fromArea` and `toArea`, in the order in which the tie is read. */
export const along = (sign, pair) => (sign < 0 ? pair.toReversed() : pair);

export const routeOf = (each) =>
  along(signOf(each), [each.tie.fromArea, each.tie.toArea]).join(" → ");
