// The card that says what each table holds, and how it is written, sent and read. The server chooses and words the lines.

import { html } from "./write.js";

export function activityCard({ headings, lines, note }) {
  return html("section", { class: "card" },
    html("h2", {}, "Table activity", note && html("small", {}, note)),
    html("div", { class: "rows even" }, html("table", {},
      html("tr", {}, ["Table", ...headings].map((heading) => html("th", {}, heading))),
      lines.map(({ name, cells }) => html("tr", { "data-activity": name }, html("td", {}, name), cells.map(cell))))));
}

// The worst region or fullest link comes first, and the others under it.
function cell({ texts: [highest, ...others] = ["-"] }) {
  return html("td", {}, highest, others.map((text) => html("small", {}, text)));
}
