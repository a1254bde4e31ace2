// The card of the writers that most need a look, such as a rank that has stopped. The server chooses and words them.

import { html } from "./write.js";

export function writersCard({ lines, summary }) {
  return html("section", { class: "card" },
    html("h2", {}, "Writers", html("span", { class: `pill ${lines.some((line) => line.troubled) ? "warning" : "well"}` }, summary)),
    html("div", { class: "rows even" }, html("table", {},
      html("tr", {}, ["Writer", "State", "Last publish", "Mirror"].map((heading) => html("th", {}, heading))),
      lines.map(({ name, state, published, mirror, troubled }) => html("tr", { "data-writer": name },
        [name, html("span", troubled ? { class: "warning" } : {}, state), published, mirror].map((cell) => html("td", {}, cell)))))));
}
