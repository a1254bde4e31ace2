// Pictures: staleness over time, and bars.

import { duration, html, svg } from "./write.js";

// Heights are in pixels. Widths are in hundredths, since the card stretches.
const height = 124, floor = 106;

// Draws a region's staleness against the target and the bound. While it is silent, the line is dashed.
export function chart(name, history, { span, target, bound }) {
  const top = 1.22 * (bound || 1.5 * target);
  const x = (ago) => (100 * (1 - ago / span)).toFixed(2);
  const y = (age) => Math.max(1, floor * (1 - age / top)).toFixed(1);

  const stretches = runs(history, name).flatMap(({ silent, points }) => {
    const line = points.map(([ago, age]) => `${x(ago)},${y(age)}`).join(" ");
    if (silent) return svg("polyline", { class: "line silent", points: line });
    const under = `${x(points[0][0])},${floor} ${line} ${x(points.at(-1)[0])},${floor}`;
    return [svg("polygon", { class: "area", points: under }), svg("polyline", { class: "line", points: line })];
  });
  const limit = (kind, word, age) => svg("g", { class: `limit ${kind}` },
    svg("line", { x2: "100%", y1: y(age), y2: y(age) }),
    svg("text", { y: y(age) - 4 }, `${word} ${duration(age)}`));

  return svg("svg", { class: "chart", height, role: "img", "aria-label": `Staleness over the last ${duration(span)}` },
    svg("svg", { viewBox: `0 0 100 ${height}`, preserveAspectRatio: "none" }, stretches),
    limit("warning", "target", target),
    bound && limit("critical", "bound", bound),
    svg("line", { class: "axis", x2: "100%", y1: floor, y2: floor }),
    svg("text", { y: height - 3 }, `${duration(span)} ago`),
    svg("text", { x: "100%", y: height - 3, "text-anchor": "end" }, "now"));
}

// Splits a history wherever nothing was known, and wherever the region fell silent or came back.
function runs(history, name) {
  const all = [];
  let run;
  for (const { ago, regions } of history) {
    const point = regions[name];
    if (!point || point.silent !== run?.silent) run = undefined;
    if (point && !run) all.push(run = { silent: point.silent, points: [] });
    run?.points.push([ago, point.age]);
  }
  return all;
}

// Draws parts of a whole, given as [class, amount]. One host among thousands still gets a sliver.
export function bar(parts) {
  return html("div", { class: "bar" }, parts.filter(([, amount]) => amount > 0).map(([kind, amount]) => {
    const part = html("i", { class: kind });
    part.style.flexGrow = amount;
    return part;
  }));
}
