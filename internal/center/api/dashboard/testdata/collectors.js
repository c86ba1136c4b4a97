// Watches the running cluster of docs/grid.md, whose mesh east has the neighborhoods ash and yew of 10 meters each.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { after, describe } from "node:test";
import { browser, testPage, waitForText } from "./page.js";

const { CLUSTER_URL = "" } = process.env;
/** Some states take several intervals to arise. */
const STATE_TIMEOUT_MS = 90_000;

/** @type {(command: string) => unknown} */
const runCommand = (command) => execSync(command, { shell: "bash", stdio: "inherit" });

describe("collectors", () => {
  after(() => browser.close());

  testPage("follows a withheld total, its backlog, a rename and an outage", CLUSTER_URL, async (page) => {
    page.setDefaultTimeout(STATE_TIMEOUT_MS);
    /** @type {Collector[]} */
    const received = [];
    page.on("response", async (response) => {
      if (response.url().includes("/v1/collectors"))
        received.push(...((await response.json().catch(() => ({}))).rows ?? []));
    });
    await waitForText(page, "#collectors tr.on_time", /^east.*20 of 20/);
    runCommand("fogsum-trial stop yew-{1,2}");
    await waitForText(page, "#collectors tr.withheld", /^east.*18 of 20.*withheld in \d of/);
    runCommand("fogsum feeder rename feeder-1 'Elm Street'");
    runCommand("fogsum-trial meters routes/yew.route yew-{1,2}");
    // The total that the two meters complete is late, and that of ash is not.
    await waitForText(page, "#collectors tr.late", /^east.*20 of 20/);

    await page.click('.feeder[data-name="Elm Street"]');
    await waitForText(page, "#history-title", "feeder Elm Street");
    await page.focus("#load-chart");
    await page.keyboard.press("Home");
    const firstOfFeeder = (await page.getAttribute("#load-chart", "aria-valuetext"))?.split("\n")[0];
    await page.click('.cell[data-name="elm"]');
    await waitForText(page, "#history-title", "neighborhood elm");
    await page.focus("#load-chart");
    await page.keyboard.press("Home");
    assert.ok(firstOfFeeder);
    assert.equal((await page.getAttribute("#load-chart", "aria-valuetext"))?.split("\n")[0], firstOfFeeder);

    runCommand("fogsum-trial stop fog-{0..2} center-{0..2} && fogsum-trial start center-{0..2}");
    await waitForText(page, "#collectors tr.late", /^east 0 of 20/);
    await waitForText(page, "#collector-legend", /^3 late$/);
    assert.deepEqual(
      received.filter((row) => row.report_count > row.meter_count),
      [],
    );
  });
});
