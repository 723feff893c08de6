// The map in pixels: a box for each area, a line for each tie, and a label's place for each border.

import { between, distance, distanceToSegment, leave, overlap } from "./geometry.js";
import { layOut } from "./layout.js";

/** With less room than this for each area, in square pixels, there is none for labels. */
const LABELLED_ROOM = 20_000;
/** The layout is made for one shape and stretched, so that areas stay put when a banner opens. */
const ASPECT = 2.3;
const LABEL = { width: 76, height: 30 };
const LABEL_PLACES = [0.5, 0.44, 0.56, 0.38, 0.62, 0.31, 0.69, 0.24, 0.76];
const [GAP, SEPARATING_PASSES, HINT_HEIGHT] = [{ x: 16, y: 12 }, 40, 16];

const ruler = document.createElement("canvas").getContext("2d");
const layouts = new Map();

/** `shape` is the grid that places the areas, and `ties` are those to draw between them. */
export function draw(shape, ties, width, height) {
  const key = JSON.stringify([shape.areas, shape.ties.map((tie) => [tie.fromArea, tie.toArea])]);
  if (!layouts.has(key)) layouts.set(key, layOut(shape.areas, shape.ties, ASPECT));
  const dense = isDense(shape, width, height);
  const boxes = placeAreas(layouts.get(key), dense, width, height);
  if (dense) separate([...boxes.values()], width, height);
  const placed = ties.filter((tie) => boxes.has(tie.fromArea) && boxes.has(tie.toArea));
  const parallels = Map.groupBy(placed, (tie) => JSON.stringify([tie.fromArea, tie.toArea].sort()));
  const borders = [...parallels.values()].map((parallel) => border(parallel, boxes, dense));
  placeLabels(borders, [...boxes.values()]);
  return { dense, boxes, borders, lines: new Map(borders.flatMap(({ lines }) => [...lines])) };
}

export const isDense = ({ areas }, width, height) =>
  (width * height) / areas.length < LABELLED_ROOM;

function placeAreas(places, dense, width, height) {
  ruler.font = `600 ${dense ? 10 : 13}px ${getComputedStyle(document.body).fontFamily}`;
  const sizes = [...places.keys()].map((area) => {
    const text = ruler.measureText(area).width;
    return dense
      ? { width: text + 10, height: 17 }
      : { width: Math.max(text, 96) + 18, height: 40 };
  });
  // A few areas would look lost at the edges of a large map.
  const share = Math.min(1, 0.5 + places.size / 20);
  const spanX = share * (width - Math.max(...sizes.map((size) => size.width)) - 32);
  const spanY = share * (height - (dense ? 44 : 60));
  return new Map(
    [...places].map(([area, { x, y }], i) => [
      area,
      { x: width / 2 + (x - 0.5) * spanX, y: height / 2 + (y - 0.5) * spanY, ...sizes[i] },
    ]),
  );
}

/** Nudges boxes apart, each pair the shorter way, until an arrow fits between any two. */
function separate(boxes, width, height) {
  const within = (value, size, most) => Math.min(most - size / 2, Math.max(size / 2 + 4, value));
  for (let pass = 0; pass < SEPARATING_PASSES; pass++) {
    boxes.forEach((a, i) => {
      for (const b of boxes.slice(0, i)) {
        const acrossX = (a.width + b.width) / 2 + GAP.x - Math.abs(a.x - b.x);
        const acrossY = (a.height + b.height) / 2 + GAP.y - Math.abs(a.y - b.y);
        const axis = acrossX < acrossY ? "x" : "y";
        const step = (Math.max(0, Math.min(acrossX, acrossY)) / 2) * (a[axis] < b[axis] ? -1 : 1);
        a[axis] += step;
        b[axis] -= step;
      }
    });
    for (const box of boxes) {
      box.x = within(box.x, box.width, width - 4);
      box.y = within(box.y, box.height, height - HINT_HEIGHT);
    }
  }
}

/** The ties between two areas run side by side, each from its `fromArea` to its `toArea`. */
function border(parallel, boxes, dense) {
  const { fromArea, toArea } = parallel[0];
  const [a, b] = [boxes.get(fromArea), boxes.get(toArea)];
  const apart = Math.min(dense ? 5 : 11, (1.1 * a.height) / parallel.length);
  const lineAt = (aside) => {
    const [start, end] = [between(a, b, 0, aside), between(a, b, 1, aside)];
    return [leave(a, start, end), leave(b, end, start)];
  };
  const lines = parallel.map((tie, i) => {
    const line = lineAt((i - (parallel.length - 1) / 2) * apart);
    return [tie.name, tie.fromArea === fromArea ? line : line.reverse()];
  });
  return { fromArea, toArea, middle: lineAt(0), lines: new Map(lines), label: null };
}

/** Slides each label along its border to where it hides least. A second pass sees all the others. */
function placeLabels(borders, boxes) {
  for (const own of [...borders, ...borders]) {
    const others = borders.filter((other) => other !== own);
    const taken = [...boxes, ...others.map((other) => other.label).filter(Boolean)];
    const nearness = (label, line) => Math.max(0, 30 - distanceToSegment(label, ...line));
    own.label = LABEL_PLACES.map((share) => {
      const label = { ...between(...own.middle, share), ...LABEL };
      const cost =
        taken.reduce((sum, box) => sum + overlap(label, box), 0) +
        others.reduce((sum, other) => sum + 12 * nearness(label, other.middle), 0) +
        200 * Math.abs(share - 0.5);
      return { label, cost };
    }).reduce((best, next) => (next.cost < best.cost ? next : best)).label;
  }
}

/** A line as two SVG paths: a shaft of the given width, and an arrowhead at its end. */
export function arrow([tail, tip], width) {
  const size = 5.5 + 1.2 * width;
  const neck = 1 - Math.min(0.5, size / distance(tail, tip));
  const barbs = [-1, 1].map((side) => between(tail, tip, neck, 0.48 * side * size));
  return { shaft: path([tail, between(tail, tip, neck + 0.005)]), head: path([tip, ...barbs]) };
}

export const path = (points) =>
  `M${points.map((p) => `${p.x.toFixed(1)},${p.y.toFixed(1)}`).join("L")}`;
