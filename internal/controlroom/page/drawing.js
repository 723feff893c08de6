// The map in pixels: a box for each area, and for each tie a route and a place for its label.

import { arc, inside, overlap } from "./geometry.js";
import { layOut } from "./layout.js";

/** With less room than this for each tie, in square pixels, only the chosen ties are labelled. */
const LABELLED_ROOM = 8000;
/** The layout is made for one shape and stretched, so that areas stay put when a banner opens. */
const ASPECT = 2.3;
export const LABEL = { width: 62, height: 30 };
const STEP = 3;

const ruler = document.createElement("canvas").getContext("2d");
let layout = { key: null, places: null };

/** `shape` is the grid that places the areas, and `ties` are those to draw between them. */
export function draw(shape, ties, width, height) {
  const key = JSON.stringify([shape.areas, shape.ties.map((tie) => [tie.fromArea, tie.toArea])]);
  if (key !== layout.key) layout = { key, places: layOut(shape.areas, shape.ties, ASPECT) };
  const dense = (width * height) / Math.max(ties.length, 2 * shape.areas.length) < LABELLED_ROOM;
  const boxes = placeAreas(layout.places, dense, width, height);
  const routes = routeTies(ties, boxes, dense);
  placeLabels([...routes.values()], [...boxes.values()]);
  return { dense, boxes, routes };
}

function placeAreas(places, dense, width, height) {
  ruler.font = `600 ${dense ? 10 : 13}px ${getComputedStyle(document.body).fontFamily}`;
  const sizes = [...places.keys()].map((area) => {
    const text = ruler.measureText(area).width;
    return dense
      ? { width: text + 10, height: 17 }
      : { width: Math.max(text, 96) + 18, height: 40 };
  });
  // A few areas would look lost at the edges of a large map.
  const share = Math.min(1, 0.35 + places.size / 12);
  const spanX = share * (width - Math.max(...sizes.map((size) => size.width)) - 48);
  const spanY = share * (height - (dense ? 30 : 72));
  return new Map(
    [...places].map(([area, { x, y }], i) => [
      area,
      { x: width / 2 + (x - 0.5) * spanX, y: height / 2 + (y - 0.5) * spanY, ...sizes[i] },
    ]),
  );
}

/** A route runs from the edge of `fromArea` to that of `toArea`. Parallel ties bow apart. */
function routeTies(ties, boxes, dense) {
  const routes = new Map();
  const placed = ties.filter((tie) => boxes.has(tie.fromArea) && boxes.has(tie.toArea));
  const borders = Map.groupBy(placed, (tie) => JSON.stringify([tie.fromArea, tie.toArea].sort()));
  for (const parallel of borders.values()) {
    parallel.forEach((tie, i) => {
      const [from, to] = [boxes.get(tie.fromArea), boxes.get(tie.toArea)];
      const side = tie.fromArea < tie.toArea ? 1 : -1;
      const apart = Math.min(dense ? 10 : 44, 120 / parallel.length);
      const whole = arc(from, to, side * (i - (parallel.length - 1) / 2) * apart, STEP);
      const points = whole.filter((p) => !inside(p, from, 1) && !inside(p, to, 1));
      routes.set(tie.name, { points: points.length > 1 ? points : whole, label: null });
    });
  }
  return routes;
}

/** Slides each label along its tie to where it hides least. A second pass sees all the others. */
function placeLabels(routes, boxes) {
  for (const route of [...routes, ...routes]) {
    const middle = route.points[route.points.length >> 1];
    const reach = (route.points.length * STEP) / 2 + LABEL.width;
    const others = routes.filter((other) => other !== route);
    const taken = [...boxes, ...others.map((other) => other.label).filter(Boolean)];
    const near = { ...middle, width: 2 * reach, height: 2 * reach };
    const lines = others.flatMap((other) => other.points.filter((p) => inside(p, near)));
    const hidden = (label, share) =>
      taken.reduce((sum, box) => sum + overlap(label, box), 0) +
      12 * lines.filter((p) => inside(p, label)).length +
      200 * Math.abs(share - 0.5);
    route.label = [0.5, 0.44, 0.56, 0.38, 0.62, 0.31, 0.69, 0.24, 0.76]
      .map((share) => {
        const label = { ...route.points[Math.floor(share * route.points.length)], ...LABEL };
        return { label, cost: hidden(label, share) };
      })
      .reduce((best, next) => (next.cost < best.cost ? next : best)).label;
  }
}

/** A route as an SVG path and an arrowhead at its end, for a line of the given width. */
export function arrow(points, width) {
  const size = Math.min(5 + 1.5 * width, points.length * STEP * 0.5);
  const shaft = points.slice(0, Math.max(1, points.length - Math.round(size / STEP)));
  const [base, tip] = [shaft.at(-1), points.at(-1)];
  const [dx, dy] = [0.5 * (tip.x - base.x), 0.5 * (tip.y - base.y)];
  const head = [tip, { x: base.x - dy, y: base.y + dx }, { x: base.x + dy, y: base.y - dx }];
  return { shaft: path(shaft), head: `${path(head)}Z` };
}

export const path = (points) =>
  `M${points.map((p) => `${p.x.toFixed(1)},${p.y.toFixed(1)}`).join("L")}`;
