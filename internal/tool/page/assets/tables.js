// The card that says how each table is rounded. A long list scrolls inside it.

import { html, percent } from "./write.js";

const headings = ["Table", "Precision", "Step", "Rounding error", "In lookups"];

export function tablesCard(tables) {
  return html("section", { class: "card" },
    html("h2", {}, "Tables"),
    html("div", { class: "rows" }, html("table", {},
      html("tr", {}, headings.map((heading) => html("th", {}, heading))),
      tables.map((table) => html("tr", { "data-table": table.name },
        [table.name, table.precision, step(table), error(table.roundingError), error(table.lookupRoundingError)]
          .map((cell) => html("td", {}, cell)))))));
}

const power = (step) => `2^${Math.round(Math.log2(step))}`;

function step({ step, finerShare, heldAtLimit }) {
  if (step === undefined) return "unknown";
  if (step === 0) return "none";
  return [
    power(step), " ",
    finerShare > 0 && html("small", {}, `${power(step / 2)} for ${percent(finerShare)} of rows`),
    heldAtLimit && html("small", { class: "warning" }, "at its limit, so rows wait"),
  ];
}

// Errors are in millionths, as `freshet status` writes them.
function error(share) {
  if (share === undefined) return "-";
  const millionths = 1e6 * share;
  if (millionths < 0.005) return "0";
  return `${millionths.toFixed(millionths < 1 ? 2 : millionths < 100 ? 1 : 0)}e-6`;
}
