// The demo's addition to the status page: a switch for each link and node.

import { html, show } from "../write.js";

const sites = html("div", { class: "sites" });
document.head.append(html("link", { rel: "stylesheet", href: "demo/switches.css" }));
document.querySelector("header").after(html("section", { id: "switches", class: "card" },
  html("h2", {}, "Break something", html("small", {}, "Click to cut a link or kill a node, and again to bring it back.")),
  sites));

function button({ name, site, link, on }) {
  const element = html("button", { class: on ? "well" : "critical", role: "switch", "aria-checked": on, "data-switch": name },
    link ? "link" : name.replace(`${site}-`, ""));
  element.onclick = () => fetch(`demo/${name}/${on ? "off" : "on"}`, { method: "POST" }).then(refresh);
  return element;
}

async function refresh() {
  const switches = await (await fetch("demo/switches")).json();
  show(sites, Object.entries(Object.groupBy(switches, (one) => one.site))
    .map(([site, some]) => html("p", {}, html("span", {}, site), some.map(button))));
}

refresh();
setInterval(refresh, 1000);
