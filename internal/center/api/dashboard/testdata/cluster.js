// Watches a running cluster, the trial of docs/grid.md after the changes of the test's dashboard.sh.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { after, describe } from "node:test";
import { browser, PHONE, saveScreenshot, searchName, testPage, waitForText } from "./page.js";

const { CLUSTER_URL = "" } = process.env;
/** Some states take several intervals to arise. */
const STATE_TIMEOUT_MS = 60_000;

/** @type {(command: string) => string} */
const runCommand = (command) => execSync(command, { shell: "bash", encoding: "utf8" });

/** @type {(name: string, runSteps: (page: import("playwright-core").Page) => Promise<void>, device?: object) => void} */
const testCluster = (name, runSteps, device) =>
  testPage(
    name,
    CLUSTER_URL,
    (page) => {
      page.setDefaultTimeout(STATE_TIMEOUT_MS);
      return runSteps(page);
    },
    device,
  );

describe("cluster", () => {
  after(() => browser.close());

  testCluster("shows a neighborhood's own limit, deadline and closure", async (page) => {
    await searchName(page, "oak");
    await waitForText(page, "#missing-title", "the limit of 0%");
    await waitForText(page, "#history-readout", /A total needs 10\.\s.*Its deadline is 5\.5 s/);
    await searchName(page, "yew");
    await waitForText(page, "#history-title", "neighborhood yew closed since");
    await waitForText(page, "#history-readout", "No meter is enrolled in this interval");
    await saveScreenshot(page, "cluster-closed");
  });

  testCluster("finds meters, and agrees with meter show", async (page) => {
    await waitForText(page, "#findings h3", "Silent meters 3 meters in 1 neighborhood");
    for (const [id, state] of Object.entries({ "yew-1": "retired", "elm-1": "reporting", "elm-40": "silent" })) {
      await searchName(page, id);
      await waitForText(page, "#meter-title", `Meter ${id} ${state}`);
      assert.match(runCommand(`fogsum meter show ${id}`), new RegExp(`State: +${state}\n.* included +published`, "s"));
    }
    await waitForText(page, "#meter .legend", /In the total: \d+.*Not counted: \d+/);
    await saveScreenshot(page, "cluster-meter");
  });

  testCluster(
    "shows the exact energy of a tapped interval of a feeder",
    async (page) => {
      await searchName(page, "feeder-1");
      await waitForText(page, "#history-title", "feeder feeder-1");
      await page.tap("#load-chart .u-over");
      const time = Number(await page.getAttribute("#history-readout button", "data-time"));
      const end = new Date(time + 1000).toISOString();
      const total = JSON.parse(runCommand(`fogsum totals --neighborhood elm --to ${end} --format jsonl`));
      await waitForText(page, "#history-readout", `(${total.total_wh.toLocaleString("en-US")} Wh)`);
      assert.equal(new URL(page.url()).searchParams.has("time"), false);
      await saveScreenshot(page, "cluster-phone");
    },
    PHONE,
  );

  testCluster("shows what each mesh has measured", async (page) => {
    await waitForText(page, "#collectors tr", /^north 127\.[\d.]+\/16\d+ of \d+.* of 5 s/);
    await waitForText(page, "#collectors tr", /^south .* of 5\.5 s/);
  });

  testCluster("shows a withheld total becoming published", async (page) => {
    runCommand("fogsum-trial stop ash-{1..3}");
    // The open interval is the first or the second that lacks them.
    await waitForText(page, "#summary", "Net load");
    await page.goto(new URL(`?neighborhood=ash&time=${new Date().toISOString()}`, page.url()).href);
    await waitForText(page, "#findings", /Below floor.*provisionally: [2-9]\..*ash-1, ash-2, ash-3/);
    await waitForText(page, "#history-readout", /Withheld, provisional\..*\s7 of 10 meters/);
    await waitForText(page, "#summary", "1 provisional, 0 final");
    await saveScreenshot(page, "cluster-provisional");
    runCommand("fogsum-trial meters routes/ash.route ash-{1..3}");
    await waitForText(page, "#history-readout", /Wh\)\.\s(9|10) of 10 meters.*\sPublished after/);
    await waitForText(page, "#summary", "0 provisional, 0 final");
    await saveScreenshot(page, "cluster-late");
  });

  testCluster("names the replicas when two of three are down", async (page) => {
    runCommand("fogsum-trial stop fog-1 fog-2");
    await waitForText(page, "#warning", /Fog nodes down: 2 of 3.*without a majority of their replicas.*: 3/);
    await waitForText(page, "#fog-failures", "elm 1 of 3 replicas left");
    await waitForText(page, "#findings", /Degraded group 3 neighborhoods\s*Start or reconnect the absent replicas/);
    await saveScreenshot(page, "cluster-minority");
    assert.doesNotMatch((await page.textContent("#dashboard")) ?? "", /meter link/);
  });
});
