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

/** The area that two boxes share. */
export const overlap = (a, b) =>
  Math.max(0, (a.width + b.width) / 2 - Math.abs(a.x - b.x)) *
  Math.max(0, (a.height + b.height) / 2 - Math.abs(a.y - b.y));

export const distance = (a, b) => Math.hypot(b.x - a.x, b.y - a.y);

/** The point a share of the way from a to b, and so far to the side. */
export function between(a, b, share, aside = 0) {
  const [dx, dy] = [b.x - a.x, b.y - a.y];
  const across = aside / (distance(a, b) || 1);
  return { x: a.x + share * dx - across * dy, y: a.y + share * dy + across * dx };
}

/** Where the way from a point inside a box to another point leaves the box. */
export function leave(box, from, to) {
  const share = (middle, size, start, end) =>
    start === end
      ? 1
      : (middle + (Math.sign(end - start) * (size + 4)) / 2 - start) / (end - start);
  const shares = [share(box.x, box.width, from.x, to.x), share(box.y, box.height, from.y, to.y)];
  return between(from, to, Math.min(...shares));
}
