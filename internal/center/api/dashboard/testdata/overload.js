// Watches the simulation of overloaded-mesh.sh, whose fog nodes and center are real processes.

import assert from "node:assert/strict";
import { after, describe } from "node:test";
import { browser, PHONE, saveScreenshot, testPage, waitForText } from "./page.js";

const { CLUSTER_URL = "" } = process.env;
/** Some states take several intervals to arise. */
const STATE_TIMEOUT_MS = 90_000;

describe("overload", () => {
  after(() => browser.close());

  for (const [name, device] of Object.entries({ desktop: {}, phone: PHONE })) {
    testPage(
      `shows a full link and an unreachable mesh on a ${name}`,
      CLUSTER_URL,
      async (page) => {
        page.setDefaultTimeout(STATE_TIMEOUT_MS);
        const readRate = async (/** @type {string} */ selector, /** @type {RegExp} */ hasText) =>
          Number.parseFloat((await page.locator(selector, { hasText }).locator("td").nth(2).textContent()) ?? "");
        const fullRate = await readRate("#collectors tr.late", /of 600.*link full/);
        const idleRate = await readRate("#collectors tr", /20 of 20[\d.]+ link not full/);
        // A sample lasts a third of the burst of 2 s, so 20 reports give at most 30 a second.
        assert.ok(idleRate > 0 && idleRate <= 30 && fullRate > 30, `the rates are ${idleRate} and ${fullRate}`);
        await waitForText(page, "#collectors tr.withheld", /0 of 30–.*withheld in [2-4] of/);
        await waitForText(page, ".notice.backlog", /\d totals? since/);
        await waitForText(page, "#findings", /Slow mesh.*600 meters/);
        await page.locator("#collectors-card").scrollIntoViewIfNeeded();
        await saveScreenshot(page, `overload-${name}`);
      },
      device,
    );
  }
});
