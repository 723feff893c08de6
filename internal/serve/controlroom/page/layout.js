// Where to draw the areas. A grid has no coordinates, so the map is a schematic: distances on it
// follow the number of ties between two areas (Kamada and Kawai 1989).
//
// It uses no random numbers but d3's own fixed sequence, so every viewer gets the same map.

import { crosses, distanceToSegment } from "./geometry.js";

const { forceLink, forceSimulation } = globalThis.d3;

const TICKS = 120;
/** A small grid gets more starts and more polish, for the same work. */
const EFFORT = 4000;

/** Returns each area's place in a box of the given shape, with both sides running from 0 to 1. */
export function layOut(areas, ties, aspect) {
  const index = new Map(areas.map((area, i) => [area, i]));
  const pairs = ties.map((tie) => [index.get(tie.fromArea), index.get(tie.toArea)].sort());
  const borders = [...Map.groupBy(pairs, String).values()];
  const edges = borders.map(([[from, to], ...parallel]) => ({
    from,
    to,
    parallel: parallel.length,
  }));
  const hops = countHops(areas.length, edges);
  const starts = Math.max(1, Math.min(24, Math.round(EFFORT / areas.length ** 1.7)));
  const tried = Array.from({ length: starts }, (_, start) => {
    const places = fill(relax(hops, start), aspect);
    polish(places, edges, aspect);
    return {
      places,
      clutter: places.reduce((sum, _, i) => sum + clutter(i, places, edges, aspect), 0),
    };
  });
  const { places } = tried.reduce((best, next) => (next.clutter < best.clutter ? next : best));
  return new Map(places.map(({ x, y }, i) => [areas[i], { x: x / aspect, y }]));
}

/** Floyd and Warshall. Areas that no path joins count as a little further apart than any others. */
function countHops(size, edges) {
  const hops = Array.from({ length: size }, () => new Array(size).fill(Infinity));
  for (const { from, to } of edges) hops[from][to] = hops[to][from] = 1;
  for (let via = 0; via < size; via++) {
    for (const row of hops) {
      for (let j = 0; j < size; j++) row[j] = Math.min(row[j], row[via] + hops[via][j]);
    }
  }
  const furthest = hops.flat().reduce((most, n) => (n < Infinity ? Math.max(most, n) : most), 1);
  return hops.map((row) => row.map((n) => Math.min(n, furthest + 1)));
}

function relax(hops, start) {
  const nodes = hops.map((_, i) => {
    const angle = (i + 1) * (start + 1) * 2.4;
    return { x: Math.cos(angle) * Math.sqrt(i + 1), y: Math.sin(angle) * Math.sqrt(i + 1) };
  });
  const springs = hops.flatMap((row, source) =>
    row.slice(0, source).map((length, target) => ({ source, target, length })),
  );
  const force = forceLink(springs)
    .distance((spring) => spring.length)
    .strength((spring) => spring.length ** -1.5);
  forceSimulation(nodes)
    .force("springs", force)
    .alphaDecay(4 / TICKS)
    .stop()
    .tick(TICKS);
  return nodes;
}

/** Lays the longest axis level, and stretches the whole to a box that is 1 high. */
function fill(nodes, aspect) {
  const mean = (of) => nodes.reduce((sum, node) => sum + of(node), 0) / nodes.length;
  const [midX, midY] = [mean((n) => n.x), mean((n) => n.y)];
  const skew = mean((n) => (n.x - midX) * (n.y - midY));
  const angle =
    Math.atan2(
      2 * skew,
      mean((n) => (n.x - midX) ** 2 - (n.y - midY) ** 2),
    ) / 2;
  const [cos, sin] = [Math.cos(angle), Math.sin(angle)];
  const xs = stretch(nodes.map(({ x, y }) => x * cos + y * sin));
  const ys = stretch(nodes.map(({ x, y }) => y * cos - x * sin));
  return xs.map((x, i) => ({ x: x * aspect, y: ys[i] }));
}

/** Each value goes halfway to where its rank would put it, which thins out the crowded parts. */
function stretch(values) {
  const sorted = values.toSorted((a, b) => a - b);
  const [low, range] = [sorted[0], sorted.at(-1) - sorted[0]];
  const rank = (value) => sorted.indexOf(value) / (sorted.length - 1);
  return values.map((value) => (range < 0.2 ? 0.5 : ((value - low) / range + rank(value)) / 2));
}

/** Moves one area at a time, by ever smaller steps, to wherever it is least in the way. */
function polish(places, edges, aspect) {
  if (places.length < 3) return;
  const steps =
    places.length > 30 ? [0.6, 0.4, 0.4, 0.2, 0.2] : [0.8, 0.5, 0.5, 0.3, 0.3, 0.15, 0.15, 0.07];
  for (const step of steps.map((share) => share * room(places, aspect))) {
    places.forEach((start, i) => {
      let best = { place: start, clutter: clutter(i, places, edges, aspect) };
      for (let turn = 0; turn < 8; turn++) {
        places[i] = {
          x: Math.min(aspect, Math.max(0, start.x + step * Math.cos((turn * Math.PI) / 4))),
          y: Math.min(1, Math.max(0, start.y + step * Math.sin((turn * Math.PI) / 4))),
        };
        const found = clutter(i, places, edges, aspect);
        if (found < best.clutter) best = { place: places[i], clutter: found };
      }
      places[i] = best.place;
    });
  }
}

/** The side of the square that each area has to itself. */
const room = (places, aspect) => Math.sqrt(aspect / places.length);

/** What one area adds to the cost of Davidson and Harel (1996): crowding, crossings, long ties. */
function clutter(i, places, edges, aspect) {
  const side = room(places, aspect);
  // A name is wider than it is high, so a level distance counts for less.
  const seen = places.map(({ x, y }) => ({ x: (0.6 * x) / side, y: y / side }));
  const grazing = (area, { from, to, parallel }) => {
    if (area === from || area === to) return 0;
    const clearance = 0.4 + 0.06 * parallel;
    return 30 * Math.max(0, clearance - distanceToSegment(seen[area], seen[from], seen[to])) ** 2;
  };
  let cost = 0;
  seen.forEach(({ x, y }, j) => {
    if (j !== i) cost += 0.25 / ((x - seen[i].x) ** 2 + (y - seen[i].y) ** 2 + 0.01) ** 2;
  });
  for (const edge of edges) {
    cost += grazing(i, edge);
    if (edge.from !== i && edge.to !== i) continue;
    const [a, b] = [seen[edge.from], seen[edge.to]];
    cost += 0.05 * ((a.x - b.x) ** 2 + (a.y - b.y) ** 2);
    for (let j = 0; j < seen.length; j++) cost += grazing(j, edge);
    for (const { from, to } of edges) cost += crosses(a, b, seen[from], seen[to]);
  }
  return cost;
}
