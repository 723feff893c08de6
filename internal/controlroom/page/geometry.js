// Points are {x, y}. A box is a point, its centre, with a width and a height.

const turn = (a, b, c) => (b.x - a.x) * (c.y - a.y) - (b.y - a.y) * (c.x - a.x);

/** Whether two segments cross. To share an end is not to cross. */
export const crosses = (a, b, c, d) =>
  turn(a, b, c) * turn(a, b, d) < 0 && turn(c, d, a) * turn(c, d, b) < 0;

export function distanceToSegment(p, a, b) {
  const dx = b.x - a.x;
  const dy = b.y - a.y;
  const along = ((p.x - a.x) * dx + (p.y - a.y) * dy) / (dx * dx + dy * dy || 1);
  const share = Math.min(1, Math.max(0, along));
  return Math.sqrt((p.x - a.x - share * dx) ** 2 + (p.y - a.y - share * dy) ** 2);
}

export const inside = (p, box, margin = 0) =>
  Math.abs(p.x - box.x) < box.width / 2 + margin && Math.abs(p.y - box.y) < box.height / 2 + margin;

/** The area that two boxes share. */
export const overlap = (a, b) =>
  Math.max(0, (a.width + b.width) / 2 - Math.abs(a.x - b.x)) *
  Math.max(0, (a.height + b.height) / 2 - Math.abs(a.y - b.y));

/** Points about `step` apart on an arc from a to b, whose middle is `bow` to one side. */
export function arc(a, b, bow, step) {
  const length = Math.hypot(b.x - a.x, b.y - a.y) || 1;
  const steps = Math.ceil(length / step);
  return Array.from({ length: steps + 1 }, (_, i) => {
    const t = i / steps;
    const aside = (4 * t * (1 - t) * bow) / length;
    return {
      x: a.x + t * (b.x - a.x) - aside * (b.y - a.y),
      y: a.y + t * (b.y - a.y) + aside * (b.x - a.x),
    };
  });
}
